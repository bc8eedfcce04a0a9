# A client's chain mixed the links of both branches of a recovery

**Found by** a review of the recovery's limits (K7), and then shown in unit tests.

**Cause.** The recovered branch uses the [numbers of dropped epochs](../../truncation-at-a-recovery.md#the-number-of-a-dropped-epoch) again, with mostly the same keys.
A link does not name its predecessor, and released clients fix that format, so `Chain.Extend` cannot refuse either case.

| Symptom | Fix | Test |
|---|---|---|
| A liar gave a new client the recovery's link and then a dropped one. It could verify no later head. | If the link after the recovery's is dated before the recovery, a client fetches the links again, and prefers one that is dated after it. The record's endorsing keys must be in force. | `verify.SwitchBranchReplacesADroppedLinkOfALaterEpoch`, `client.ClientRepairsAChainWithLinksOfBothBranches` |
| A client with a dropped link took later links of the recovered log from a party that withheld the record. Those retired the endorsing keys, so the record never applied, and the client kept what was lost. | The record needs no key in force if the repaired chain keeps the client's latest link. Nothing of the latest epoch then counts as lost. | `verify.SwitchBranchAppliesAWithheldRecord`, and the same client test |

The first version let the record of a recovery that a second one had dropped replace the second one's link. A link that is dated after
a recovery now stays (`verify.SwitchBranchRefusesASupersededRecord`).

| Option that lost | Reason |
|---|---|
| Refuse a link that is dated before the recovery | After a clock correction no client could follow the chain. |
| Refuse a link that reinstates a retired key | A liar can rotate to the same key on both branches. |
| Let `ApplyRecovery` keep the later links | Auditors use it, and retired keys could then excuse a fork as a loss. |

**Cost.** A quorum of leaked retired keys, which exceeds the fault model, can replace a client's earlier links. It cannot change the latest epoch.

Replicas had [the same fault](dropped-link-blocks-empty-replica.md).
