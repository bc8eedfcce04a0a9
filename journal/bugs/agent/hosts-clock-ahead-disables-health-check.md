# A host clock that was hours ahead disabled an HTTPS health check

**Found by.** A reader of [the earlier fix](../connectors/connectors-restart-withdraws-endpoint.md). A unit test showed it; no process test was run.

**How it showed.** With a server that asks for a client certificate, no failed probe counted, so a dead workload stayed in its service.

**Cause.** A failure is excused while the instance has no valid certificate. By a clock that is ahead by more than the lifetime, every
certificate has expired.

**Fix.** The excuse ends once a renewal and the last update have succeeded, since no better certificate will come.

**Failed attempt.** Testing only the last update's error also ended the excuse for an expired certificate from the files, before its first renewal.

**Test.** `TestExpiredCredentialExcusesFailuresOnlyWhileItsRenewalIsPending`.
