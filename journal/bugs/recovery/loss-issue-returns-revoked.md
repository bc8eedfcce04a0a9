# `cert issue` succeeded with a certificate that a recovery had revoked

**Found by** an independent tester of signed losses. It began with b3b8300.

**Symptom.** A call outlasted a recovery that carried its batch over inside the signed range. It exited with 0, and its certificate had been on the CRL for 6 s.

**Cause.** The state answers a repeated request with its entry, and the client did not compare that index with the recoveries that it had verified.

**Fix.** `Client.Issue` fails with an `*OutcomeUnknownError` that names the cause, as it does when a committed request has expired before its certificate arrived.
A refusal lost, since it says that the request has not committed. Signing another request lost, since that could undo a later registration.

**Cost.** The caller repeats the call. A client learns of a recovery only once its epoch has ended, so it does not check a reply that arrives before that.

**Test.** `client.IssueReturnsNoCertificateThatARecoveryHasRevoked`.
