# A second reload_signal ends a server that is still restarting

**Found by** an independent tester of the agent's reloads.

**How it showed.** Puma 5.6.5, whose application loads in 2 s, exited after one `cert revoke --keep-instance` in two of two runs. With 17dd522 it served the new certificate.

**Cause.** A new certificate is written a second after the CRL that revokes its predecessor, so the second `reload_signal` reaches a server that is still loading.

**Fix.** Every write waits for the pause after any reload, as at 17dd522. Each of three narrower rules had broken a real server, so the exemptions are deleted.

**Cost.** nginx serves a certificate that is revoked with `--keep-instance` for about 6 s instead of 2 s. The successor of an absent or expiring CRL can wait 5 s too.

**Test.** `agent.TestReloadPauseDelaysACertificateToo`.
