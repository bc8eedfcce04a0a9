# `/checkpoint` blocked and then failed when the disk filled

**Found by** an independent tester of the core.

**Symptom.** A read that was in progress when a write failed took 5 s, and then said that the log had no checkpoint.

**Cause.** The read waited for an origin signature. A node that has failed drops every callback, the timeout of that wait included.

**Fix.** The node lists the waiting reads, and answers them with the head that it holds when it fails.

**Cost.** None.

**Test.** `sim.WaitingCheckpointReadEndsWhenTheDiskFills`.
