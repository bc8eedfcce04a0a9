# An ACME certificate ignored its instance's lifetime

**Found by** an independent tester of the connectors, with `disks-acme-ignores-lifetime`.

**Symptom.** With `lifetime = "600s"`, lego's certificate lasted six hours.

**Cause.** The agent copied only the issuer from the instance's settings into an ACME request.

**Fix.** It copies the lifetime too. Of the other settings that reach a certificate, the order supplies the aliases and extra names, from the instance's own, and the client the key. An order whose instance a reload had removed was issued with the default issuer and lifetime; it now fails.

**Test.** `workloads.ACMECertificateHasTheLifetimeOfItsInstance`
