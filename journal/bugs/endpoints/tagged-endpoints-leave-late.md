# The tagged endpoints of a large dead process left DNS late

Only unreleased code of state version 5 had this bug.

**Found by** an independent tester of the [bounded work per batch](../../work-per-batch.md), with the script `fix7-tagged-endpoints-leave-late`.

**How it showed.** With seven replicas on four cores, the last of 12,000 dead endpoints with 64 tags left DNS after 34 or 35 s. The manual promises 30 s, and 717bba9d took 26 s.

**Wrong guess:** that the leader's spacing delayed the 279 batches. It already proposes them without a pause, and the replicas were busy.

**Cause.** A batch withdraws 43 such endpoints where it withdrew 1,792. They were scattered over each of the service's 130 sections, so each leaf had about nine
nodes of its own to hash, in place of three.

**Fix.** Every section sorts its leaves by the hash of the instance. A marked incarnation now takes its turns in that order, so the leaves of a batch are neighbours. The budget is unchanged. The script gives 25 and 26 s.

| One replica withdraws those endpoints | Batches | Processor time |
|---|---|---|
| State version 4 | 8 | 3.0 and 3.3 s |
| Version 5, in the order of the registrations | 279 | 5.4 s |
| Version 5, in the order of the leaves | 279 | 2.1 s |

A larger budget would bring back the stall. Withdrawing members before tags would leave the names of the tags as late.

**Cost.** The first turn reads and sorts all registrations of the incarnation, and keeps 64 bytes for each until the last. A deferred turn does not sort, since a batch can have 1,792 of those.
With every incarnation sorted, `BenchmarkRegionLoss` took 10% longer, so those with up to 48 registrations keep their order. That has not been shown to help:
on a noisy machine it was still slower in 9 of 11 pairs of runs, by about as much.
The gain falls with the dead process's share of the service: many small processes still withdraw scattered leaves. A return from a mark, and a transition, keep theirs too.

**Test.** `TestMarkedEndpointsLeaveInTheOrderOfTheirLeaves` in `internal/state`.
