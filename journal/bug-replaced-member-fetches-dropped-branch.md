# A partitioned member fetched the branch that a completed recovery had dropped

**Found by** an independent tester of replaced recoveries. It began with 393d27f.

**Symptom.** A member accepted a recovery and was partitioned before its first batch. The abandoned member started on its side and supplied the dropped entries.
After the partition the member exited at every start.

**Cause.** It concluded from its own log that the recovery had stalled, although it heard no participant.

**Fix.** A member fetches from an abandoned one only if no quorum remains without it and the responsive participants that announce no later batch.
The abandoned members count towards that quorum, since they may lie and vote.

**Cost.** The fetch needs three connected participants of seven members, as the replacement does. A participant that announces a false slot can still cause it.

**Test.** `sim.PartitionedMemberFetchesNoDroppedBranch`.
