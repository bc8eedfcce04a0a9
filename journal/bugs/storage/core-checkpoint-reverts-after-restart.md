# `/checkpoint` shrank after a restart

**Found by** an independent tester of the core.

**Symptom.** After a restart on a full disk or without a quorum, a replica served a smaller checkpoint than before, without a certificate that it had included.

**Cause.** The heads were saved once a second, by a new file that needs free space, and not at a clean stop.

**Fix.** A clean stop saves the heads. A head is also written to `served-head` before an HTTP reader gets it, in place and without a sync, so that a kill or a full disk keeps it. The
start takes that head only if it verifies and the log contains its tree, which excludes a torn file and a head that a recovery has dropped.

A sync before each reply lost: any reader could then make the replica sync once for each batch, and a stalled disk would block reads.

**Cost.** One write to the page cache for each head that is read. A power loss can still lose the last second, and so can a full disk that copies on write, until a quorum is back.

**Test.** `sim.RestartServesNoSmallerCheckpoint`.
