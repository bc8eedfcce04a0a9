# A resolver that had left its relays refused lookups although they worked again

**Found by.** Asking what a fleet does after its relays were slow for a second. It was never released.

**How it showed.** The replicas had answered one sync, and were then slow or saturated. The resolver refused lookups for up to 9 s, while its relay was healthy.

**Cause.** The fallback had one direction. During the backoff of up to 45 s a sync called only the replicas, and those cannot serve all the hosts that have fallen back together.

**Fix.** Whichever tier a sync starts at, the other gets it 1.5 s before the deadline.

**Test.** `TestResolverReturnsToItsRelaysWhenTheReplicasFailIt` in `internal/names`.
