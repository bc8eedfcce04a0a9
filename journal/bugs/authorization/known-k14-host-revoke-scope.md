# `host revoke` revoked a released certificate outside the operator's scope

Found by a reader of the state machine, and then a tester on real processes.

## Symptom

After a group was narrowed from web and billing to web, an operator with the scope `web` revoked a host and with it a released billing certificate.

## Cause

The scope was checked against the grant and the leases, but a host's pages of released certificates did not name their service.

## Fix

Under state version 3 a page names its service, and the scope must cover each page of [the latest enrolment](authority-expired-certificate-blocks-revoke.md).

Pages from before the upgrade name no service. Requiring the scope `*` for them would keep an operator from revoking a compromised host for a lifetime after the upgrade, which is worse than the bug.

## Cost

Up to 64 bytes in each page.

## Tests

`state.RevokeHostKeepsReleasedCertificatesOutsideTheOperatorScope`
