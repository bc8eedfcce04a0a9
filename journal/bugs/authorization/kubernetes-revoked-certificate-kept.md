# cert-manager kept revoked certificates for hours

**Found by** an independent tester of the controller, with `kube-revoked-certificate-kept`.

**Symptom.** After the manual's steps for a stolen controller key, a new pod mounted a revoked certificate. Its Certificate was `Ready`, and would renew 4 hours after its issuance.

**Cause.** The certificate is in a Secret, which a new pod reuses, and cert-manager reads no CRL. The same held for every other revocation, and for a retired root.

**Fix.** The leader compares the certificate of each answered CertificateRequest with the CRL and the roots. If it has ended, and is the latest revision of its Certificate, the leader sets that
Certificate's condition `Issuing`, as `cmctl renew` does. cert-manager keeps the latest request, so the controller needs no access to Secrets. A step in the manual would have covered only the one runbook.

**Cost.** The controller may read Certificates and patch their status. A revocation no longer stops a Certificate until its next renewal, and with `rotationPolicy: Never` the replacement has the same key, as that
renewal had. If somebody has deleted the latest request, the Certificate waits for its renewal.

**Tests.** `TestManual/CertManager`, and `TestPodsFollowARootRotationAndWaitForAQuorum/RootRotation`.
