# After a loss, one member that served the dropped branch stopped every auditor

**Found by** an independent tester of the operator's tools, with the script `operator-abandoned-member-fails-audits`.

**Symptom.** While an abandoned member ran, each auditor of the recovered log exited with 6, and went on doing so after it had stopped. A liar could replay such a head forever.

**Cause.** The auditor treated the head of a member, which it asks by itself, like one that its operator had supplied, and stored `loss.json`.

**Fix.** A member's head within the loss that the link declares gives a warning. It shows nothing that the link does not, and the replay checks
the admins of the link. Requiring verified admins first was considered: an auditor that starts from a later snapshot cannot verify them, so a liar would still stop it.

**Cost.** A new auditor no longer exits with 6 because a member has a dropped head. The heads of `--log` sources, of `--head` and of earlier passes still have that effect.

**Test.** `audit.TestMemberOnTheDroppedBranchStopsTheAuditOnlyBeyondTheSignedLoss`.
