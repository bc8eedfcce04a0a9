# `doctor` passed an expired RSA root and a service that was not loaded

**Found by** an independent tester. Scripts: `grants-doctor-passes-expired-rsa-root`, `user-doctor-ignores-unloaded-service`.

**How it showed.** It printed `ok` for an expired root once a later key was added, and for an agent that had not been reloaded after a service was
added.

**Cause.** Any later key suppressed the warning, and nothing failed at the expiry. The agent's instances were not compared with the configuration.

**Fix.** The active root fails once it has less than a certificate's lifetime left, and a successor suppresses nothing, since it may never activate.
Each configured service must be among the agent's instances.

**Cost.** The warning stays while the successor is pending.

**Test.** `TestExpiryOfAnRSARootIsReportedDespiteALaterKey` and `TestServiceThatTheAgentHasNotLoadedIsReported` in `internal/cli/doctor`.
