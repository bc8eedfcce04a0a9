# A checkpoint that was first read on a full disk shrank after a restart

**Found by** an independent tester of the fixes to storage.

**Symptom.** A replica whose `/checkpoint` nobody had read before its disk filled served size 59, and 57 after a restart.

**Cause.** The first read created [`served-head`](core-checkpoint-reverts-after-restart.md), which needs space. The head was served despite the failed write, which was never repeated.

**Fix.** A start allocates the file. If the write still fails for lack of space, as on a file system that copies on write, the reader gets the last stored checkpoint. Each read repeats a failed write.
After any other error the current checkpoint is served, since a voting replica would otherwise serve an old one without end.

**Cost.** On a full disk that copies on write, the checkpoint may be as old as the previous read or the start.

**Test.** `sim.FullDiskServesTheStoredCheckpoint`.
