# A certificate of an earlier host kept an operator from revoking its own

Found by an independent tester of the fixes to authority.

## Symptom

`host revoke` was refused for a service of an earlier host of that name, whose certificate had been revoked and had expired.

## Cause

[A fix of this release](known-k14-host-revoke-scope.md) skipped pages whose certificates were all in the CRL, but an expired one leaves the CRL. An absent host's pages blocked the operator in the same way.

## Fix

The CRL was the wrong test. Only pages of the latest enrolment can refuse a revocation; earlier ones are revoked if the scope covers them, and are otherwise left alone.

## Cost

None.

## Tests

`state.CertificateOfAnEarlierHostDoesNotBlockARevocation`
