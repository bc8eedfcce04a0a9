# A starting or busy replica left dial probes unanswered

**Found by.** A second reading of the [dial probe](../../sync-overload.md). It was never released.

**Cause.** A host dials a replica that has not answered within 200 ms. A replica answered no dial probe while it loaded its state, and no probe at all while 16,384 heartbeat datagrams waited for its loop.
Both happen when relays fail, in a cold restart or once 100,000 hosts send 25,000 datagrams a second. Anyone who reaches the port could also cause the latter.

**Fix.** A starting replica answers 0, after which the host may ask again in a second. A decline would have kept it away for 8 to 16 s. A heartbeat datagram that finds the queue full is dropped.

**Since then.** A late answer was ignored, a decline lasted 8 to 16 s, and all hosts behind one address shared a grant. [The present design](../../fallback-design.md) ends all three.

**Tests.** `TestStartingReplicaAnswersBothProbes` and `TestSocketIsReadWhileRowsWaitForTheLoop` in `internal/replica`, and `TestSyncsDialAReplicaOnlyOnceItHasStarted` in `internal/testing/sim`.
