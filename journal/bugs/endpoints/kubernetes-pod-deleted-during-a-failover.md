# A pod that was deleted while a leader started stayed in lookups

**Found by** an independent tester of the controller, with `kube-failover-keeps-deleted-pod`.

**Symptom.** With 4,000 pods and 50 deletions a second, 1 to 5 deleted pods still resolved a minute after a handover.

**Cause.** The leader declared every pod, and then subscribed to the store. A subscription replays the objects that exist, so nothing reconciled a pod that was deleted in between.

**Fix.** After both subscriptions the controller queues every key that it has declared. The other subscribers keep no state from before their subscription.

The same tester saw a deleted pod resolve for 7 s after a graceful handover. That was the reconciler's grace period, in which the original of a cloned host can register again. A former leader stops
instead, and the successor's list follows the adoption, so the controller skips it.

**Cost.** None: the queue holds a key once.

**Test.** `TestEndpointsFollowTheModelThroughFailoversAndFaults` fails in 8 of its 40 runs without it.
