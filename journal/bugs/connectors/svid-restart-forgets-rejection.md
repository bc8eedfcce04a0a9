# After a restart without a quorum, a revoked first instance blocked the caller's other SVIDs

**Found by** an independent tester of [the fix that caused it](../endpoints/standby-revocation-changes-default-svid.md).

**How it showed.** A caller's first instance was revoked, so its second was the default. After a restart of the agent without a quorum,
the caller got `PermissionDenied` for the whole outage. 17dd522 served the second SVID.

**Cause.** The rejection that ends the pending state was only in memory.

**Fix.** `skipped-instances.json` in the state directory lists the rejected or newly added instances that have no usable certificate.
A start treats them like instances that a reload adds: callers wait 3 s for them.

**Options that lost.** Without those 3 s, a restart after a corrected grant would first serve the second SVID as the default.
Listing certificates that expire in an outage would let the order of the renewals choose the default after a restart.

**Cost.** A listed instance whose certificate takes over 3 s after the start becomes the default only then.
The first version of the list could be [stale](skipped-stale-entry-changes-default.md) and [too long](skipped-rejoin-changes-default.md).

**Test.** `TestRejectionSurvivesRestartsUntilTheNextCertificate` in `internal/agent`.

**Later.** This mechanism and its tests were removed, when [the agent stopped guessing](../../agent-refusals.md).
