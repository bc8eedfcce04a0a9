# A skip restored a branch that an earlier recovery had dropped

Found by an independent tester of the recovery across key rotations.

**Cause.** Both branches have the keys of the recovered epoch, so the chain verifies the dropped head. The record was lost with the data directories.

**Fix.** A member copies its records to the key directory with the chain, and refuses a skip from a head that they give up.

**Cost.** One file in the key directory. After a recovery that kept its survivors' batches, the record cannot tell the branches apart, and nothing is refused.

**Test.** `sim.BackupOfADroppedBranchSkipsNoEpoch`
