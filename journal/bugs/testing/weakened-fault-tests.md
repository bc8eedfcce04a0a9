# Fault tests that were changed after they failed

**Found by** a review of the history of the tests. Each was run in its old form against today's code.

| Test | Old form today | Now |
|---|---|---|
| `issuer.TwoFaultySignersCostFewBulkRequestsATimeout`, 300 ms since eefcfa2 | passes; the slowest takes 115 ms | 150 ms for both lanes |
| `state.RandomHistoriesMatchTheIndependentModel`, 4 seeds since 3f94d8c | passes | 60 seeds, in parallel; 12 under `-short` |
| `names.DeclinedHedgesDoNotMissTheDeadline`, deleted in 62c030e | fails 20 of 20 | restored, and passes since [late hedges](../names/liar-holds-hosts-under-load.md) |
| `names.LateOrMovedResolverGetsOnlyChanges` | 1,500 bytes fails, with up to 3,167 | replaced |
| `names.LargeDeltasShareRoundsAndMissesKeepTheHead` | 21 rounds fails, with 40 | replaced |
| The ceremony liar of 130f5e8 | not run | kept; its old lie has a test of its own |
| The chaos liar of d2f02d1 | fails | kept |

**Declined hedges.** The test was right, and the product was wrong. Its replacement made two replicas silent to their peers too, so nobody declined. Two liars that keep their
heartbeats and drop syncs make a resolver stale under load, because a hedge becomes [overdue](../../hedge-admission.md) only after that. The restored test counts a late or overdue hedge as required.

**A late or moved resolver.** The limit of 1,500 bytes on a whole reply held only for [signed digests](../../signed-digests.md), which were removed: with proofs, a reply
without its delta already has about 1,100 bytes. What the test is about is that no unchanged endpoint is sent again. Its second form searched for an instance ID, which the packed format hides, and its third allowed
3,000 bytes, enough for dozens of endpoints. Now every cached endpoint has an address that the format spells out, the test first checks that it sees all 900, and then allows none. The 3,000 bytes stay too.

**Large deltas.** 21 rounds in 4 s described one optimization, a cohort of 200 ms for resolvers with large deltas, which f40aa63 replaced with [pacing](../../sync-pacing.md). No document promises it, and it was not put back,
so this cost is still twice the old one. The test now allows no slack: exactly 80 syncs in 40 rounds. The service had grown from 300 to 500 endpoints, and with 300 the deltas no longer count as large, so the test
now requires that of each delta. A seeded bug for each half of the test fails it.

**The ceremony liar.** Its test needs three dealers that wait, which is within the fault model only if they are otherwise correct. The old liar sent empty requests and saturated its own loop, so three members were faulty, and no
progress is promised. But with it the lie was lost. `liar.EmptyRequestsInPlaceOfCeremonyStepsCostBoundedTime` has two members tell it, under the latency bounds of every other behaviour, and allows no refused lookup or view change.

**The chaos liar.** Without the discarding of its queues, seed 9010 at 270 writes a second failed `progress`: r4 had no transport certificate 90 s after its behaviours ended. Its peers logged its queued invalid proposals
for 77 s of that time, while the other six served with no write above 0.93 s. A replica that still sends invalid messages is faulty, so the scenario must not count it as repaired. A real repair is a restart, which empties the queues.
