# Concurrent `root add` commands could restore an older CRL

**Found by** a developer who checked a lead.

**How it showed.** After five concurrent commands for one CA, the bundle had an earlier CRL than the newest, whose command had succeeded.

**Cause.** The [check of the CRL's order](reports-extra-root-crl-rollback.md) was not bound to the request. It read a bundle that
could be 5 seconds old, and a superseded request was signed again without it.

**Fix.** The command reads a bundle that is as recent as its head, and signs for that head, so any later change of the roots supersedes
the request. It then repeats the check before it signs again.

**Options that lost.** Failing when superseded would also fail concurrent commands for different CAs. The state machine cannot check the order, since it parses no X.509.

**Cost.** The command may wait for one more name sync.

**Test.** `TestConcurrentRootAddKeepsTheNewestCRLOfEachRoot` in `test`.
