# After a crash of all replicas, `/checkpoint` omitted a confirmed revocation

**Found by** an independent tester of earlier fixes, with the script `followup-checkpoint-omits-reply-after-crash`.

**Symptom.** All replicas were killed directly after `instance revoke` had succeeded, and four restarted. Every checkpoint ended before the revocation, so a backup lacked it.

**Cause.** The signed head was in memory until the next maintenance run, and four members cannot sign it again.

**Fix.** The reply waits until [a quorum has stored the head](../../checkpoint-publication.md#a-confirmed-registration-or-revocation-is-stored-by-a-quorum). That page has the
options and the cost. Before state version 5 only the entry replica stores it.

**Test.** `sim.CheckpointCoversAConfirmedRevocationAfterACrashOfAllReplicas`.
