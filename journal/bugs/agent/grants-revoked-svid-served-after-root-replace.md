# The Workload API served an SVID of a retired root, also to a revoked instance

**Found by** an independent tester of grants (`grants-revoked-svid-served-after-root-replace`).

**How it showed.** `FetchX509SVID` refused a revoked instance until `root replace` emptied the CRL, and then served its certificate and key again.

**Cause.** Three places decided whether a certificate may be used, each with other conditions. The Workload API and its JWTs ignored retired
roots. A Go program's handshake and the ACME listener ignored those and the expiry.

**Fix.** All call `revocation.CheckCertificate`, as `WaitForCredential` and therefore `septet run` do. A certificate of a retired root gives
`Unavailable`, or `PermissionDenied` once its renewal is refused as unauthorized.

**Cost.** A `root replace` ends each open SVID stream until the new certificate has arrived. A Go program with an expired certificate fails its
own handshake, which its peer did before.

**Test.** `TestCallerGetsOnlyItsUsableCertificates` in `internal/agent/workloadapi`.
