# A new Kubernetes leader withdrew ready pods, and registered an unready one

**Found by** a second reading of the controller's election.

**Symptom.** The standby's watch of the pods was delayed, and the leader stopped. The successor withdrew a pod that had become ready at once, one that had been created after 6 s, and put an unready one back.
After an outage of the API server a watch can be in its backoff for up to a minute, while the calls for the Lease already succeed.

**Cause.** The leader waited for `HasSynced`, which stays true after the first list, and then declared its cache as the complete truth.

**First fix, since deleted.** A second watch at the cache's version ran for 1 s, and the leader waited for what it replayed. That took silence for proof: an API server that needed over a second
to start the replay defeated it. And when the replay got a 410, the leader waited for the version of a list, which an idle watch without a watch cache never reaches. An independent tester of the
controller showed that as `kube-successor-waits-for-idle-watch`: 120 s after a handover no request was answered.

**Fix.** `Store.Relist` replaces the reflector, whose first list is consistent, whether paged or streamed. It follows the adoption, so the list has every change on which the predecessor has acted.
The stored objects are reused where their versions match, so the memory does not double.

| Option | Why not |
|---|---|
| Wait for the resource version of a consistent list | That counts all kinds, so an idle watch reaches it only with its bookmark, once a minute or never. |
| Compete only while the watches are connected | It misses a slow one, and leaves the endpoints without heartbeats meanwhile. |
| Answer requests from the old cache during the list | A certificate needs its pod's instance, and declaring that from an old cache is the bug. |

**Cost.** A failover waits for one list of the pods instead of the 1 s of the replay. Heartbeats do not wait. In one run of `TestLoad` with 20,000 pods, paged lists and 4 cores for everything,
the next certificate came 9.8 s after the leader was killed. It has not been measured with 50,000.

**Tests.** `TestEndpointsFollowTheModelThroughFailoversAndFaults` fails in 4 of its 40 runs without the list. `TestSuccessorWithOutdatedWatchesWithdrawsNoEndpoint`.
