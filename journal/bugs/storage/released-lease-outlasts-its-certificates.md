# A released instance takes memory for the whole certificate lifetime

Fixed in state version 5. I found it when I listed [what one host can add](../../churn-state.md#what-one-host-can-add) to a replica's memory.

**How it showed.** With a lifetime of 24 hours, 500 jobs without a certificate or with one of 30 minutes still had their records two hours after their release.
The manual says an hour, or the end of the certificates. The allowance counts only unexpired certificates, so a host with the default rate could keep 4,300,000 tombstones, or about 2 GB, and more with a longer lifetime.

**Cause.** A tombstone kept the end of its lease, which stood for the end of its certificates before those could be shorter. And a timer stays in the heap until it is due, also when its record has gone.

**Fix.** The tombstone lasts until its last certificate ends, and a new lease no longer inherits that end. A timer is due within two hours, and is then renewed if its record exists. That part changes no rule.
Each key has its own phase: with a fixed delay its duplicates would never meet, and on the full hour all timers would fall into one batch.

Deleting the tombstone after an hour, with its certificates in a page, would save more. But the page lacks the index of the release, so revoking a later holder would revoke them too.

**Cost.** One read an hour for each record with a later deadline. A release looks for the instance's pages once more: 23.3 to 26.6 µs of the executor against 22.6 to 23.2, in three alternating runs.

**Tests.** `TestStateFollowsTheLiveFleetWhateverTheLifetime` and `TestReleasedCertificateStaysRevocableAfterAShorterLease` in `internal/state`.
