# A server keeps a revoked certificate if reload_command returns before the reload ends

**Found by** an independent tester of [the pause after a reload](reload-revocations-keep-server-down.md).

**How it showed.** A real HAProxy that needs 2 s to load, reloaded by a command that sends USR2, kept its revoked certificate after two of two revocations.
With 17dd522, with `reload_signal`, or with a load time of 0.8 s, it got the new one after both.

**Cause.** A new certificate is written a second after the CRL that revokes its predecessor, and HAProxy ignores USR2 while it reloads.

**Fix.** After a `reload_command`, a new certificate waits for the pause too, as at 17dd522. That a signal needs none, since the agent repeats one that is ignored, was [a wrong guess](reload-second-signal-ends-server.md).

**Cost.** Such a workload keeps a certificate that is revoked with `--keep-instance` for 5 s longer than its files have the CRL. With certificates of 10 s, a command of 2 s
and a revocation each second, a tester saw an expired certificate for 0.9 s under this rule, and for 0.5 s at 17dd522.

**Test.** `agent.TestReloadPauseDelaysACertificateToo`.
