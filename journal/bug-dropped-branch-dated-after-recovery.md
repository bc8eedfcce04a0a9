# Members accepted a dropped branch that was dated after its recovery

**Found by** the simulator's recovery histories, in seeds 900176, 900332 and 900712 at 4c0f6ac5.

**Symptoms.**
- A member with a pending recovery accepted the dropped link of the recovered epoch. It entered the dropped epoch, or exited as if its own log were dropped.
- After the recovery, a head from an abandoned member produced evidence against a correct one.

**Cause.** Members identified a dropped head by a time at or before the recovery's, which is the median of the clocks. A leader's clock may be ahead of that
by `max_clock_skew`. In these seeds the admins signed 2 s after the outage.

**Fix.** Two rules also use the signed range of lost sizes.
- From state version 3 on, the recovered branch pads that range, so a boundary of the recovered epoch within it counts as lost if the log lacks it.
- A head within that range and below the record's boundary is no evidence. Such a tree was already exempt with a seal of the recovered epoch.

**Still open.** Any other dropped head that is dated after the recovery stalls it, since the members wait for its entries. Before state version 3 that includes links.
A recovery that is created at least `max_clock_skew` after the last commit has no such head.

| Option that was not built | Reason |
|---|---|
| Ignore every head in the lost range | The padding commits heads in that range. After a truncation, a learner could not fetch one from f or fewer holders. |
| Date the recovery `max_clock_skew` ahead | Its truncation would cover batches that commit after it. |
| Wait for `max_clock_skew` in `septet recover` | It adds 30 s to each recovery, since the command does not know when the outage began. It would close the bug. |

**Cost.** None in the request path.

**Tests.** `PendingRecoveryIgnoresADroppedLinkThatIsDatedAfterIt`, `DroppedHeadThatIsDatedAfterTheRecoveryIsNoEvidence` and
`KnownBugDroppedHeadThatIsDatedAfterTheRecoveryStallsIt` in `sim`.
