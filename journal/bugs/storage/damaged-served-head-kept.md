# An idle replica kept a damaged `served-head`

**Found by** `TestFlippedBitInEachStoredFileIsRepaired`, once it covered [that file](core-checkpoint-reverts-after-restart.md). No release had it.

**How it showed.** After a restart the file stayed damaged, against docs/storage.md.

**Cause.** A read of `/checkpoint` skipped the write if its head was the one that the replica had loaded, also from another file.
That was the first guess, and its fix left the test failing: an audit does not read `/checkpoint` at all. The test now reads it, and would
still have failed whenever the log had not grown since the start.

**Fix.** A read skips only a head that the same process has written. The cost is one write without a sync after each start.

**Test.** `sim.TestFirstCheckpointReadReplacesADamagedServedHead`.
