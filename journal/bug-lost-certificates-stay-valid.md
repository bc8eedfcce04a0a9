# Three cases in which a lost certificate stays valid

**Found by** a review of [the padding after a loss](padding-after-a-loss.md). All three are **open**. Retiring the root ends each.

## A long loss

Only the last 131,072 dropped indexes are revoked (`state.KnownBugLongLossLeavesItsFirstSerialsUnrevoked`).

A draft removed the bound, and revoked every index in that test. But 324,000 lost entries, which is one lifetime at 15 certificates a second,
gave a CRL of 7.1 MB. The Workload API omits that, so its workloads would get no revocation at all. 800,000 gave 17.6 MB, which exceeds a replica's
largest reply. A fix needs another issuer or a partitioned CRL.

## A certificate before the RecordLoss

After a recovery that truncates no log, the state takes a certificate at a dropped index for one that was carried over
(`state.KnownBugCertificateBeforeRecordLossKeepsALostSerialValid`).

A draft revoked every dropped index if the log was below `LostSize` at the `RecordLoss`, as after a truncation. It failed in three ways:

- A leader whose batch reaches `LostSize` evades it. The test now has that case too.
- It revokes a certificate that was carried over (`state.RecordLossPadsTheLogAndVoidsTheDroppedBranch`).
- Such a recovery names no state version. After one under version 2, the upgrade revoked a certificate that had been issued since.

To tell the two kinds of certificate apart, the state needs the hashes of the dropped branch. The key directories and the terms hold only its size.

## Replaced signers

The state refuses a `RecordLoss` unless enough of its signers are still admins (`state.KnownBugAdminChangeKeepsALossUnrecorded`).
By a reading of the code, this also happens under state version 3 if a `SetAdmins` is carried over the recovery.

The case in which [enough signers remain](bug-removed-signer-keeps-loss-unrecorded.md) is fixed. These designs for the rest were not built:

| Design | Reason |
|---|---|
| Check against the admins at the kept size | A state of version 2 does not hold them, and retired keys could sign a new loss. |
| Need no admin if the log is past `LostSize` | One member could fill the CRL, and supersede every later loss with a future date. |
| Votes of more than f members, as for `RestoreSharing` | The best lead. It needs a new operation and state field, and a member must admit requests while its vote is in the minority. |
