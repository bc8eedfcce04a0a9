# A revocation changed the default SVID of an instance that a reload had added

**Found by** an independent tester of [the fix for revoked certificates](../endpoints/standby-revocation-changes-default-svid.md).

**How it showed.** A reload added a caller's first instance, whose files had a valid certificate.
A revocation with `--keep-instance` then made the second SVID the default until the renewal.

**Cause.** The 3 s timeout of an added instance applied until its first renewal, although its stored certificate had become the default.

**Fix.** The timeout applies only until the instance has had a usable certificate.

**Failed attempt.** Checking that once, at the start of the instance, accepted a revoked certificate if the reload preceded the first CRL.

**Test.** `TestStoredSVIDThatAReloadAddsIsPendingAfterItsRevocation` in `internal/agent`.
