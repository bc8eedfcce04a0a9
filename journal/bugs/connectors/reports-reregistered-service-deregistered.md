# A Consul service was deregistered just after it had registered again

**Found by** an independent tester who replayed the bug reports of similar products (`reports-reregistered-service-deregistered`).

**How it showed.** A service returned 53 s after its failure, got status 200, and was removed 7 s later by `DeregisterCriticalServiceAfter`.

**Cause.** An equal check was kept with its timers, and was not probed.

**Fix.** A registration keeps the status and restarts the timers, as in Consul, and a failed probe runs again at once. An equal probe that has not failed keeps running: frequent registrations would otherwise cancel every probe of a hung service before its timeout.

**Cost.** None.

**Test.** `TestRegistrationRestartsTheTimersOfItsChecks` and `TestRegistrationRestartsOnlyAProbeThatHasFailed` in `internal/agent/consul`.
