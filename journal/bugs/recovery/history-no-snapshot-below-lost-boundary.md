# Empty learners fetched no snapshot below a lost epoch boundary

**Found by** an independent tester of recorded histories, once.

**Symptom.** Three members were restored from a mirror of a pruned log. Two empty learners refused the recovery for 40 s with `has 0 entries`.

**Cause.** A snapshot had to reach the chain's last boundary, unless at most f peers announced the catch-up's goal. The learners had chosen
a goal that the restored members held, and then learned a lost link, which no source reached.

**Fix.** That minimum also lapses if at most f peers announce the minimum itself.

**Test.** `statesync.TestSnapshotIsRequestedBelowALostBoundary`.
