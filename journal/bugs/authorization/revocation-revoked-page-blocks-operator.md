# A revoked certificate kept an operator from revoking its host

Found by an independent tester of the repairs.

## Symptom

`host revoke` was refused for a released certificate outside the scope that the admins had revoked already.

## Cause

[The previous repair](authority-expired-certificate-blocks-revoke.md) replaced the test for an unrevoked certificate with one for the latest enrolment. Both are needed.

## Fix

A revocation is refused only for a certificate of the latest enrolment that is neither expired nor revoked.

## Cost

None.

## Tests

`state.RevokedCertificateDoesNotBlockARevocation`
