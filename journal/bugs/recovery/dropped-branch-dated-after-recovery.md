# Members accepted a dropped branch that was dated after its recovery

**Found by** the simulator's recovery histories, in seeds 900176, 900332 and 900712 at 4c0f6ac5.

**Symptoms.**
- A member with a pending recovery accepted the dropped link of the recovered epoch. It entered the dropped epoch, or exited as if its own log were dropped.
- Any other dropped head stalled the recovery, since the members waited for its entries.
- After the recovery, a head from an abandoned member produced evidence against a correct one.

**Cause.** Members identified a dropped head by a time at or before the recovery's, which is the median of the clocks. A leader's clock may be ahead of that
by `max_clock_skew`. In these seeds the admins signed 2 s after the outage.

**Fix.** Two rules also use the signed range of lost sizes.
- From state version 3 on, the recovered branch pads that range, so a boundary of the recovered epoch within it counts as lost if the log lacks it.
- A head within that range and below the record's boundary is no evidence. Such a tree was already exempt with a seal of the recovered epoch.

`septet recover` also chooses a date that separates the branches, if the recovery may lose entries.
- The size mark of the log holds the latest time of any seal. It is synced before the member signs, so more than f correct members report the time of each committed head.
- If that time is ahead of the median clock, the command waits for it, and builds the recovery again.
- It then waits until the slowest clock within `max_clock_skew` has passed the date, so that a correct leader dates the recovered branch after it.

| Option that was not built | Reason |
|---|---|
| Ignore every head in the lost range | The padding commits heads in that range. After a truncation, a learner could not fetch one from f or fewer holders. |
| Date the recovery `max_clock_skew` ahead | Its truncation would cover batches that commit after it. |
| Always wait for `max_clock_skew` in `septet recover` | It adds 30 s to each recovery, since the command does not know when the outage began. |

**Left open then.** The command allows for a lead of twice `max_clock_skew`, since clocks that were a year ahead would otherwise block a recovery for a year.
It counts [at most 30 s](recover-waits-for-corrected-clock.md) as that parameter, here and below. A dropped head with a larger lead still stalls the recovery.

**Cost.** Eight more bytes in a write that each append already made. With synchronized clocks the command waits for milliseconds.
A liar that reports a slow clock can add `max_clock_skew` to each wait. The stored time never decreases, so after the clocks were set back,
each recovery with a loss waits for up to twice `max_clock_skew` until they have reached it.

**Tests.** `audit.RecoveryIsDatedAfterTheBatchesOfALeaderWhoseClockWasAhead` on real processes, where the date was 14 s early without the fix, and
`cli.RecoveryTimeSeparatesTheBranches`. In `sim`: `PendingRecoveryIgnoresADroppedLinkThatIsDatedAfterIt`, `DroppedHeadThatIsDatedAfterTheRecoveryIsNoEvidence`,
`DroppedHeadDoesNotStallARecoveryThatFollowsThePeakSealTime` and `KnownBugDroppedHeadThatIsDatedAfterTheRecoveryStallsIt`.

**Closed** by [recovery links](../../recovery-as-a-link.md). A head names its generation, so its date decides nothing. The tests above were deleted with the mechanism.
