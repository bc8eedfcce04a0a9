# After a partition a new call failed at once with an unknown outcome

**Found by** an independent tester of [the fix that searches the log after an expiry](client-resign-committed.md), which had caused it.

**How it showed.** A client's datacenter was cut off for longer than `Config.Validity`, and one call failed meanwhile. After the partition,
with seven replicas serving, the next `Register` returned after a second: "the request expired before its result arrived, and may have committed".

**Cause.** The check for a later head counted as done even if it had timed out. For a quarter of the validity the client then signed with a
head that it knew to be too old, so its requests were expired when sent, and the log was too long to search.

**Fix.** The client signs nothing with an old head until f+1 members have had no later one. It keeps asking under the call's context, and otherwise
returns an `*UnavailableError`, so the call has a known outcome. A client that reaches fewer members also accepts a head that has
advanced, in step with its boot clock, since an unanswered check.

**Option that lost.** Always waiting for f+1 members. A client that reaches only one replica could then make no request after a long outage.

**Cost.** Such a client waits once for the next seal, up to about 12 s, where it waited for 2 s in each quarter of the validity.

**Tests.** `TestClientSignsNothingWhileItsOldHeadIsUnconfirmed` and `TestClientWithAWrongClockNeedsOnlyOneReplicaWhoseLogAdvances` in `client`.
