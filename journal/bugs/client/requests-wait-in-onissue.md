# WaitForCredential deadlocked in OnIssue

**Found by** an independent tester of the Go client.

**How it showed.** An `OnIssue` that called `WaitForCredential` on its own identity blocked until its context ended, although its comment
allows every method. The identity had no credential and made no request meanwhile.

**Cause.** The credential was published only after `OnIssue` had returned.

**Fix.** It is published when `OnIssue` returns, or after 2 s, which is also how long `Close` waits. So a callback that hangs on a disk no longer keeps TLS on the old certificate either.
Publishing first lost: a program that exits after `WaitForCredential` would no longer have stored its credential.

**Cost.** A credential can be used before an `OnIssue` that takes over 2 s has stored it.

**Test.** `client.TestWaitForCredentialReturnsInOnIssue`.
