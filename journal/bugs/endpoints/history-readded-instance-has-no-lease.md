# An instance that was added again had a certificate and no lease

**Found by** an independent tester who checked recorded histories (`history-readded-instance-has-no-lease`).

**How it showed.** After a removal and an addition, an instance without an address got no JWT for hours, and another host could take it. With an address,
a move did not revoke its certificate (`hosts-move-keeps-certificate-valid`).

**Cause.** The instance used its stored certificate. Without an address nothing differed from the log, and with one a `Register` took a new lease under the certificate of the old.

**Fix.** A process that has no registration of an instance, or may have released it, renews the certificate at once. It uses the stored one until then. See [desired-state.md](../../desired-state.md).

**Cost.** A certificate in place of a `Register`: after a command has replaced the endpoint, and at the start of a Go program with `Stored` and without `Process`.

**Test.** `TestRenewerTakesALeaseThatTheProcessLacks` in `internal/host/reconcile`.
