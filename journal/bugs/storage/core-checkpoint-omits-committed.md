# A confirmed revocation stayed above every checkpoint once the quorum was lost

**Found by** a review of the code, and shown on real processes by an independent tester of the core.

**Symptom.** Three replicas were killed as soon as `cert revoke` returned. No survivor's `/checkpoint` included the revocation, so auditors could not read it.

**Cause.** Only the reply to a certificate waited for the origin signature and [its broadcast](../../checkpoint-publication.md). Other entries were published by a poll, which needs a quorum.

**Fix.** Every reply to a client now waits for that signature, which is requested together with the cosignatures. The receipt is unchanged. The wait ends after 500 ms, and the
request then succeeds anyway: admins must be able to repair a cluster that cannot sign, and the entry has committed.

**Cost.** One threshold signature for each batch and entry replica, also for batches without a certificate. While too few members can sign, each such request takes up to 500 ms longer.
That timeout was [a bug of its own](followup-reply-precedes-checkpoint.md), and registrations and revocations no longer have it.

**Test.** `sim.CheckpointCoversAConfirmedRevocationWithoutAQuorum`.
