# A lagging replica's CRL replaced a command's newer one

**Found by** an independent tester of fixes, with `fix7-run-gets-older-crl`. [An unreleased fix](run-refused-claim-keeps-stale-crl.md) caused it.

**Symptom.** The agent restarted without a quorum, and reached a replica that had missed a revocation. After 5 s a command of `septet run` accepted the revoked peer again.

**Cause.** `POST /v1/trust` sent any replica's CRL once the wait for a quorum had timed out. A configured instance is safe then, since the agent reads its stored CRL, but the agent cannot read a command's files.

**Fix.** The response waits until a quorum has confirmed a CRL, which includes the poll of a revoked host. After the timeout its Workload API gives `Unavailable`.
Comparing CRL numbers in `septet run` would have covered neither the roots nor the Workload API.

**Cost.** After a restart without a quorum, a command keeps its CRL even if a reachable replica has a newer one.

**Test.** `TestTrustStreamSendsNoCRLThatAQuorumHasNotConfirmed`.
