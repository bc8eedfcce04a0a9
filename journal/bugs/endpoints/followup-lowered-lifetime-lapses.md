# After the lifetime was lowered, a restored endpoint lapsed once per lifetime

**Found by** an independent tester who followed up on known bugs (`followup-lowered-lifetime-lapses`).

**How it showed.** DNS lacked the endpoint for about 0.9 s of every 21 s.

**Cause.** A `Register` had created the registration with the new lifetime, and only the renewal of the old, longer certificate would have extended it.

**Fix.** A new registration comes with a new certificate. While that is refused, the reconciler extends the lease.

**Cost.** That of [history-readded-instance-has-no-lease.md](history-readded-instance-has-no-lease.md).

**Test.** `TestRenewerTakesALeaseThatTheProcessLacks` and `TestRefusedRenewalDelaysOnlyAnEndpointWithoutAValidCertificate` in `internal/host/reconcile`.
