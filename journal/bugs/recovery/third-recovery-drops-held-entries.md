# A recovery dropped entries that a restored replica held

**Found by** an independent tester of the operator's tools, with `tools5-third-recovery-drops-held-entries`.

**Symptom.** After a loss and a second recovery, a mirror with dropped entries was restored to one replica. It truncated its log to the 63 entries that the first recovery had kept. The next plan kept 2 or 41.

**Cause.** The truncation discards the mirror's head, and the planner knew only heads and execution reports as proofs of a tree.

**Fix.** The kept tree of each recovery in the chain is a proof, unless a later one has dropped it. That alone turned the loss into "claimed only by r1": the empty members asked only for the tree of the latest recovery, which nobody held. They now fetch a smaller tree that the planner has proven first, since it is a prefix of that one. The same order probably explains a run in which four members never fetched the log from three.

**Test.** `sim.OneBackupOfADroppedBranchRestoresTheKeptEntries`
