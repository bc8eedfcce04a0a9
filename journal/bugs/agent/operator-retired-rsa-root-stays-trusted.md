# An instance without a usable certificate kept retired roots and an old CRL

**Found by** an independent tester of the operator's tools (`operator-retired-rsa-root-stays-trusted`).

**How it showed.** After `rsa retire` of the only RSA root, the `bundle.pem` and `crl.pem` of an instance with `issuer = "rsa"` never changed.
They accepted the retired root, a certificate that was revoked later, and those that `root replace` had ended.

**Cause.** Each write loaded and verified the instance's own credential, and wrote nothing without it. The same held for a credential that a
recovery had lost, a damaged key or receipt, and a changed key type, as long as the renewal was refused. After a restart the instance had no
certificate at all, which the delivery took for nothing to do.

**Fix.** Without a credential, a write copies the certificate's files unverified into the new generation, beside the current roots and CRL.
It first waits for the successor, as it did for an expired certificate, but now only until the cluster refuses that, and only once.

Removing the dead certificate lost on paper: a server that cannot load its certificate refuses the reload, and keeps the old CRL in memory.
The copy is made only in a directory whose certificate names the instance, since it gives the key to the configured owner. It refuses a
restricted file under a public name, which could be a link to the key.

**Cost.** A delivery that waits for a successor wakes once a second.

**Test.** `TestRevocationsReachFilesWhoseCredentialDoesNotVerify` in `internal/agent`.
