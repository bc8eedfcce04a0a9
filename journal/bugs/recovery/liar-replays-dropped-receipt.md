# A liar replayed a receipt or a CRL of a dropped branch

**Found by** a review of the recovery's limits, and shown with the Go client and mock replicas.

**Symptom.** After a recovery with a loss, a call that spanned it or resubmitted a lost request succeeded with the dropped receipt, although the log
lacked the change. Under state version 2, `GetRevocationList` returned a dropped CRL that lacked a later revocation.

**Cause.** A dropped head that is smaller than the recovery's boundary still verifies. Lookups and `GetReceipt` checked for that, and submissions and CRLs did not.

**Fix.** The client treats these replies as temporary refusals, and asks other replicas:

- a receipt that a known recovery may have dropped;
- a receipt from within an epoch whose end the client knew before the call. This needs no recovery record, which a state file lacks and a liar can withhold;
- a CRL with a higher index than the announced one, from an earlier epoch than the announcement.

Refusing every receipt of an ended epoch was not built, since it would repeat the calls in flight at each key rotation. A correct replica keeps
the receipt of its CRL across epochs, so the first two rules do not suit CRLs.

**Cost.** A replica that has missed an epoch cannot confirm a resubmitted request until it catches up.

**The remainder.** Where no sync announces the CRL, under state version 1 or without a key, only [padding](../../padding-after-a-loss.md) ranks the recovered CRL above the dropped ones.
Every recovery now pads and is [a link](../../hosts-after-a-recovery.md), so a dropped CRL no longer verifies (`client.DroppedRevocationListIsNotTheLatestWithoutAnAnnouncement`). Two earlier fixes were reviewed and not built.
Refusing a CRL that is dated before the recovery could refuse the recovered one, since a leader's clock may be behind.
A consistency proof for each CRL of an ended epoch would add a call to the poll, the fetch and the background refresh.

A client that has heard of no later epoch cannot tell a replayed receipt from a delayed one, as the [trust model](../../../docs/trust-model.md#limits) states.

**Tests.** `client.ResubmissionIgnoresAReceiptOfADroppedBranch`, `client.CallAcrossARecoveryIgnoresAReceiptOfTheDroppedBranch`,
`client.DroppedRevocationListDoesNotReplaceTheAnnouncedOne`.
