# A new Kubernetes leader withdrew ready pods, and registered an unready one

**Found by** a second reading of the controller's election.

**Symptom.** The standby's watch of the pods was delayed, and the leader stopped. The successor withdrew a pod that had become ready at once, one that had been created after 6 s, and put an unready one back.
After an outage of the API server a watch can be in its backoff for up to a minute, while the calls for the Lease already succeed.

**Cause.** The leader waited for `HasSynced`, which stays true after the first list, and then declared its cache as the complete truth.

**Fix.** `Store.WaitUntilCurrent`, beside the adoption, so heartbeats do not wait for it. It adds up to a second to each failover.

| Option | Why not |
|---|---|
| Wait for the resource version of a consistent list | That counts all kinds, so an idle watch reaches it only with its bookmark, once a minute. |
| List again | Seconds for 50,000 pods, in which no request is answered. |
| Compete only while the watches are connected | It misses a slow one, and leaves the endpoints without heartbeats meanwhile. |
| **Open a second watch at the cache's version for 1 s, and wait for what it replays** | Chosen. An API server that needs over a second to start the replay defeats it. |

**Test.** `TestSuccessorWithOutdatedWatchesWithdrawsNoEndpoint`.
