# A loss silently removed an extra root that the lost entries had added

**Found by** an independent tester of the operator's tools, with the script `operator-loss-drops-extra-root`.

**Symptom.** The root left every `bundle.pem`, and neither the request nor the runbook said so. A newer CRL of a kept extra root was lost too.

**Cause.** The control record had only the hashes of the certificates.

**Fix.** From state version 5 on it has the extra roots with their CRLs, as far as they fit. The request names every other by its hash. See
[the design](../../control-record-coverage.md).

**Cost.** A larger record, within the same limit.

**Test.** `state.TestEveryAdminOperationSurvivesALossOrIsNamedAsLost`.
