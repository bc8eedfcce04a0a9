# After an upgrade of the controller, a Certificate with a subject was not renewed

**Found by** an independent tester of the controller's fixes, with `kube-subject`. It upgrades the controller of 717bba9d under a real cert-manager. No release had the bug.

**Symptom.** Certificates with `subject.organizations`, or with the `commonName` `cart-server` beside `dnsNames`, were issued and renewed by the old controller.
The new one refused each renewal. The Certificates stayed `Ready` with their old certificates, which expire within one lifetime of the upgrade.

**Cause.** The [fix of the further names](kubernetes-node-gets-further-names.md) also refused every subject that the certificate would not have. The manual had listed
what fails, and those fields were not in the list. Tenants own the Certificates, often through a chart, so the admin who upgrades cannot remove the fields first.

**Fix.** That part is undone. A dropped subject gives no authority, and ACME drops it too. The manual now says where the subject comes from.
Refusing only a Certificate's first revision was rejected: the same chart would then fail in a new namespace, or after a restore.

**Cost.** A Certificate's `subject` has no effect, as in 717bba9d.

**Tests.** `TestCertManagerRequest`, and `TestManual/CertManager`, which checks the subject of the certificate.
