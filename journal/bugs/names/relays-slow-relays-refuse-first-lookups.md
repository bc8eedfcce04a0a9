# Slow relays made agents refuse first lookups

**Found by.** An independent tester of the relays, with the script `relays-slow-relays-refuse-first-lookups`.

**How it showed.** With relays that delayed each reply by up to 6 s, 6 of 1,052 lookups of uncached names gave SERVFAIL after 4.5 s.

**Cause.** A sync left the relays only before the resolver's own deadline. A lookup could wait for the sync in progress, and then for its own.

**Fix.** A sync also goes to the replicas once the oldest lookup has waited for 2 s.

**Cost.** Correct relays that take over 2 s cause requests for [grants](../../fallback-design.md).

**Test.** `names.TestSlowRelaysDelayNoFirstLookupBeyondAQuerysTimeout`.
