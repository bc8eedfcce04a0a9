# Silent relays kept a resolver from the replicas after an outage

**Found by.** Reading each branch of the choice between relays and replicas for one that starts no timer. It was never released.

**How it showed.** A resolver stayed stale after the quorum had returned, for as long as the calls to its relays lasted. In a process that is about 20 s for each of three attempts.

**Cause.** Once the replicas have confirmed an outage, a sync waits for the relays' refusal. Nothing ended that wait if they sent none.

**Fix.** The sync goes to the replicas when the backoff ends. Only a sync with a nonce confirms an outage, since one without can fail for a name that is too large.

**Test.** `TestSilentRelaysDoNotProlongAnOutage` in `internal/names`.
