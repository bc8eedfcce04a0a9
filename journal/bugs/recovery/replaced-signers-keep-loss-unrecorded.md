# A change of the admins kept a loss unrecorded

**Found by** a review of [the padding after a loss](../../padding-after-a-loss.md), and shown in a unit test.

**Symptom.** The admins signed a loss under state version 2, and were then replaced. The upgrade to version 3 revoked no lost certificate.
A `SetAdmins` that is carried over a recovery has the same effect.

**Cause.** The state checked a `RecordLoss` against the current admins, and does not hold the earlier threshold.

**Fix.** A `RecordLoss` that current or former admins have signed, but too few current ones, is its author's vote. More than f votes open the loss,
since a correct member has checked the recovery against the admins of its time. A vote alone supersedes nothing, and a member has at most 16 undecided ones.
A member admits requests again once its vote has committed. It keeps them out of batches for longer only if a quorum has accepted the recovery.

| Option that lost | Reason |
|---|---|
| Check against the admins at the kept size | A state of version 2 does not hold them, and retired keys could sign a new loss. |
| Need no admin if the log is past `LostSize` | One member could fill the CRL, and supersede every later loss with a future date. |

**Cost.** Such a loss takes f more entries. For it, an auditor can check only that the signers have been admins, and not their threshold.

**Tests.** `state.VotesRecordALossWhoseSignersWereReplaced`, `state.LossVotesOfAFaultyMemberAreBoundedAndSupersedeNothing`,
`state.LaterLossDoesNotEndTheVoteOnAnEarlierOne`, `sim.UpgradeRecordsALossWhoseSignersWereReplaced`.
