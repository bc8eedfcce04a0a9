# A read-only replica served a branch that a recovery had dropped

**Found by** reading the fix of full disks, and shown on processes by an independent tester of the operator's tools.

**How it showed.** One replica's disk was full while the others restored a mirror and signed a loss. It went on serving the checkpoint and the entries of the dropped
branch until it had space, although the runbook says that an abandoned member exits.

**Cause.** A failed node hears no peer, and cannot store a link. Its survey for pruning followed the chain, but only to bound what it removed.

**Fix.** A later generation in that survey restarts the node on [an overlay](../../full-disk.md#starting) with the surveyed chain. The ordinary start then exits, or truncates the log in memory.

**Cost.** One restart for each recovery. The replica serves the dropped branch until its next survey, which runs every 5 s.

**Test.** `TestReadOnlyReplicaStopsServingADroppedBranch` in `test/dataloss`.
