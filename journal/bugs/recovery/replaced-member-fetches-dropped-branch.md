# A partitioned member fetched the branch that a completed recovery had dropped

**Found by** an independent tester of replaced recoveries. It began with 393d27f.

**Symptom.** A member accepted a recovery and was partitioned before its first batch. The abandoned member started on its side and supplied the dropped entries.
After the partition the member exited at every start.

**Cause.** It concluded from its own log that the recovery had stalled, although it heard no participant.

**Fix.** A member fetches from an abandoned one only if a quorum, itself included, announces no later batch or a head that the recovery has given up.

**Mistake.** The first fix required only that the others are no quorum. Two participants that completed the recovery and announced a false slot still caused the fetch.

**Cost.** The fetch needs five connected members of seven, as the replacement does.

**Test.** `sim.PartitionedMemberFetchesNoDroppedBranch`.
