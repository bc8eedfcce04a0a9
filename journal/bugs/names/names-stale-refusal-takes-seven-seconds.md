# A stale DNS query was refused only after the client had given up

**Found by.** An independent tester of the fixes to the name service.

**How it showed.** With `serve_stale_until` and a last replica that hung, 37 of 100 queries for uncached names had no response within 5 s.

**Cause.** A stale lookup outlasts a failed sync with a nonce, one without, and those of the fallback. That took up to 10.6 s in a unit test.
A query can also need several lookups, and nothing bounded their sum.

**Fix.** The DNS server gives all the lookups of a query 4.5 s together, and then answers SERVFAIL with the resolver's last error.
The resolver goes on fetching the name.

**Failed attempt.** A deadline for each waiter in the resolver did not bound a query with two lookups. Applied from the start of an outage,
it also refused Go callers that a slow replica would have answered.

**Cost.** One timer for each lookup over TCP, and for each uncached one over UDP. An answer that would have come after 4.5 s is a SERVFAIL.

**Test.** `TestQueryEndsWithinTheTimeoutOfAStubResolver`.
