# One removed signer kept a loss unrecorded

**Found by** a review of the [open bugs after a loss](lost-certificates-stay-valid.md), and shown in a unit test.

**Symptom.** Three admins signed a recovery with a loss under state version 2, with a threshold of two. One was then removed.
The upgrade to state version 3 revoked no lost certificate, although two current admins had signed.

**Cause.** A `RecordLoss` was checked like a new request, which is refused if any signer is no admin. Its approvals are older than that.

**Fix.** The other signers are ignored if the current admins among them reach the threshold. A removed key still counts for nothing.

**Cost.** None. A member could already log the same recovery without the surplus approvals.

**Test.** `state.UpgradeRecordsALossThatEnoughRemainingAdminsHaveSigned`.
