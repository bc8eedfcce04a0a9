# Renew was ignored while OnIssue ran

**Found by** an independent tester of the Go client.

**How it showed.** A program that failed to store a credential called `Renew` in `OnIssue`, and got no new one.

**Cause.** The next renewal was scheduled after the callback, which overwrote the request. An admin recovery during the callback was also compared with the previous certificate.

**Fix.** The identity records the new certificate and schedules its renewal before the callback. `Credential` still returns it only afterwards.

**Cost.** None.

**Test.** `TestRenewInOnIssueReplacesTheCredential` in `client`.
