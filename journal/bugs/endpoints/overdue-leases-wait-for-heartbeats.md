# Overdue leases with many leaves waited for idle batches

Only unreleased code of state version 5 had this bug.

**Found by** a second reader of [expiry's budget of leaves](../../work-per-batch.md#expiry).

**How it showed.** On real processes with a lifetime of 60 s, a host registered 3,000 endpoints of 64 tags without heartbeats. The last left DNS 25 s after its lease had ended,
against 3 s at 717bba9d and 4 s with the fix, in one run each. With 1,000 on a busier machine it did not show.

**Cause.** A batch ends about 130 leases with 64 tags, where it ended 2,048. An idle leader proposes only one batch in each heartbeat interval, which is 10 s by default.
All later expiries of other hosts waited behind them.

**Fix.** A batch that uses up that budget counts as having queued endpoints, so the leader proposes the next at once, within its window of slots, and no member blames it for the empty batch.
That is no part of the state: a replica that has just restored a snapshot learns it from its next batch.

**Test.** `TestOverdueLeasesCountAsQueuedEndpoints` in `internal/state`.
