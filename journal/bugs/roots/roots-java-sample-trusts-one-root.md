# The manual's Java client trusted only the first root

Found by an independent tester of root rotation and the connectors.

## Symptom

During a rotation it failed with "PKIX path building failed". Unlike the samples beside it, it also accepted a revoked server.

## Cause

`generateCertificate` reads one certificate, and nothing read `crl.pem`. The test ran it only under one root.

## Fix

It trusts every root of `bundle.pem`, and checks the CRLs.

## Cost

None.

## Tests

`workloads.JavaSampleTrustsEveryRootAndChecksTheCRL`
