# A volume that was mounted after the start stopped other instances' files

**Found by** an independent tester of the agent and its interfaces (script `clients5-late-volume-blocks-other-files`).

**How it showed.** When it hung, the certificate of an instance on the root file system expired.

**Cause.** Its 16 instances had the queue of the mount point's device, and took all its workers.

**Fix.** The runs of a stalled queue no longer count towards its limit. See [hung volumes](../../hung-volumes.md).

**Cost.** A hung volume can keep 1,024 more threads.

**Test.** `agent.TestBlockedInstancesStopNoOtherOnTheirDevice`, `workqueue.TestStalledTasksDelayNoOtherWithinTheirLimit`.
