# A healthy instance did not rejoin its service while its renewal was refused

**Found by** an independent tester of hosts (`hosts-refused-renewal-blocks-endpoint`).

**How it showed.** With an extra name that the grant lacked, a passing health check registered nothing.

**Cause.** A registration waited for the due `Issue` to carry it, and only a refusal for the quota ended that wait.

**Fix.** Any failed `Issue` ends it if the certificate is still valid, or if another address of the instance resolves. An instance without a valid certificate still joins no service.

**Cost.** The endpoint can outlast the certificate by one lease.

**Test.** `TestRefusedRenewalDelaysOnlyAnEndpointWithoutAValidCertificate` in `internal/host/reconcile`.
