# A correct successor was deposed

**Found by** an independent tester of the view change, with the liar `overrun-window`, and by a trace of the monitor's inputs at the full size.

**Symptom.** The first successor has one deadline and no budget, and two liars need one false complaint. With sites 70 ms apart, `overrun-window` cost two or three views in place of one.
In the trace, two members complained about the successor without any fault.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The leader had a member prepare all 32 slots. Its reservation left the successor one batch for two round trips. | A backup prepares at most 16 slots above its last decision or the carried-over ones. A correct leader is never further ahead. That only delays votes, so it cannot affect safety. |
| A member that had left the view discarded the old leader's proposal in flight. The new view carried it over, and all fresh proposals waited a round trip for its fetch. | During a view change it keeps and fetches the proposals of the replaced leader. |
| Near the leader, a proposal overtook the deferred `Watch` of its request, which then counted as unproposed until its decision. | The member looks for the request in the batches that it has prepared. |

I first considered excusing a successor whose view starts with a full pipeline. A lying successor would choose its accomplice's reservation, and gain two round trips.

With all three, 16 simulated runs had one view change each, and a p99 of 386 to 440 ms.

**Cost.** A view change holds up to two more payloads for each slot.

**Tests.** `sim.TestLeaderThatOverrunsItsWindowDeposesNoSuccessor`, `pbft.TestBackupPreparesOneWindowAboveItsLastDecision`, `pbft.TestLateProposalOfAReplacedLeaderNeedsNoFetch` and `ordering.TestWatchThatItsProposalHasOvertakenAwaitsNoOther`.

## The first leader

The trace covered six healthy phases of churn, in which one leader was replaced. Its machine lost 10 to 15% of its time, and its event loop was 75% busy, against 37 to 54% on the others.
Each period of lateness coincided with a write of 17 to 63 ms and a stall of the loop of 23 to 72 ms at that leader. The complaining members' own steps took 2 to 4 ms. The two phases that it led had a p99 of 304 and 308 ms, and the next four 265, 279, 240 and 317.

So the monitor replaced a slow leader, which is its job, and I left the deadline alone. The faster view change had no part in it. The second fsync lengthens each of those writes, and was not measured apart.
