# A corrected rejection let a later revocation change the default SVID

**Found by** an independent tester of [the fix for revoked certificates](../endpoints/standby-revocation-changes-default-svid.md).

**How it showed.** A reload gave a caller's first instance an address outside its grant, and another corrected it.
A revocation with `--keep-instance` then made the second SVID the default until the renewal.

**Cause.** Only the next certificate cleared `wasRejected`.

**Fix.** `observeRejection` also clears it when the certificate is usable and the `Identity` has no error.

**Test.** `TestCorrectedRejectionDoesNotApplyToALaterRevocation` in `internal/agent`.

**Later.** This mechanism and its tests were removed, when [the agent stopped guessing](../../agent-refusals.md).
