# A server keeps a revoked certificate if reload_command returns before the reload ends

**Found by** an independent tester of [the pause after a reload](bug-reload-revocations-keep-server-down.md).

**How it showed.** A real HAProxy that needs 2 s to load, reloaded by a command that sends USR2, kept its revoked certificate after two of two revocations.
With 17dd522, with `reload_signal`, or with a load time of 0.8 s, it got the new one after both.

**Cause.** A new certificate is written a second after the CRL that revokes its predecessor, and HAProxy ignores USR2 while it reloads.

**Fix.** None yet. With `nextWriteTime` raised to `reloadPauseEnd` after a command, HAProxy got the new certificate, and the script held.

**Test.** `test/knownbugs/reload-command-misses-new-certificate.py`.
