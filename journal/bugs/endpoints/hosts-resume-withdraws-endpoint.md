# An agent that resumed with an expired certificate withdrew a healthy endpoint

**Found by.** An independent tester of the fixes to the agent. [An earlier fix](../agent/hosts-clock-ahead-disables-health-check.md) caused it.

**How it showed.** After a suspension, an HTTPS probe presented the expired certificate, and the endpoint left DNS until the next probe succeeded.

**Cause.** A failure counted whenever the last update had succeeded, which is also true while the next renewal is in flight.

**Fix.** A failure is excused while the identity's renewal is due. For a new certificate that depends on the boot clock and the cluster's
time, so a wrong local clock does not prolong it.

**Options that lost.** Counting failures only if the certificate looked expired when it was issued. A clock that is ahead by most of the
lifetime would then disable the check for hours.

**Cost.** None.

**Test.** `TestExpiredCredentialExcusesFailuresOnlyWhileItsRenewalIsPending`.
