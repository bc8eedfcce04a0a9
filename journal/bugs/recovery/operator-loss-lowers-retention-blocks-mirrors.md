# After a loss that included a lower retention, no new mirror or auditor could start

**Found by** an independent tester of the operator's tools, with the script `operator-loss-lowers-retention-blocks-mirrors`.

**Symptom.** Once the replicas had pruned behind a snapshot from before the recovery, `log mirror` and `audit --accept-gap` exited with 4: "but the retention is 1h".

**Cause.** The recovery takes the retention from the control record. The log client, and a replica's proof that missing entries have expired, looked only for a `SetParameters`.

**Fix.** Both call `state.FindNewParameters`, which also knows the recovery entry. It costs nothing, and holds in every state version.

**Test.** `audit.TestPruningMayFollowTheRetentionOfALostEntry`. The replica's use has no test of its own.
