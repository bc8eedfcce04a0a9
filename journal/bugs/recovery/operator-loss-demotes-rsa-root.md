# A loss kept an RSA root's retirement and undid its successor's activation

**Found by** an independent tester of the operator's tools, with the script `operator-loss-demotes-rsa-root`.

**Symptom.** After `--accept-loss`, the old root was retired and the new one was pending again, so no RSA certificate was issued. JWT keys did the same.

**Cause.** The control record had the IDs of the RSA keys, and the recovery took their statuses from the kept log.

**Fix.** From state version 5 on the record lists the active and retiring keys, and `adoptRSAStatuses` repeats the activations. Under version 4 the
request names them as lost. See [the design](../../control-record-coverage.md), which also covers required rotations and `--accept-log-loss`.

**Cost.** Up to 34 bytes in the record.

**Tests.** `state.TestLossKeepsTheRSAStatusesUnlessItDropsTheSuccessor`, `state.TestEveryAdminOperationSurvivesALossOrIsNamedAsLost`.
