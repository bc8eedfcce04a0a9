# `host report` showed a certificate of a retired root as not revoked

**Found by** the developer who made the report show revocations by moves.

**Symptom.** After `root replace` or `rsa retire`, the column REVOKED had "no" for the certificates that had ended with the root.

**Cause.** No CRL lists them, and the index had neither a certificate's issuer nor the retirement.

**Fix.** The auditor indexes the issuer, and each batch that ends the trust in a root, whatever its cause. For earlier entries, audit into a new directory.

**Cost.** About 7 bytes for each certificate in the index, which a program of 717bba9d cannot read.

**Test.** `audit.TestHostReportShowsTheRetirementOfACertificatesRoot`.
