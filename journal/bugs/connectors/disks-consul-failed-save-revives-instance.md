# A Consul check that failed on a full disk passed again after a restart

**Found by** an independent tester of disk faults (`disks-consul-failed-save-revives-instance`).

**How it showed.** The instance returned to DNS, although ten further `check/fail` calls had succeeded after the disk had space.

**Cause.** The flag for an unsaved result was cleared before the write, and a failure was only logged.

**Fix.** A failed write sets the flag again, appears in `consul_problems`, and gives its caller 503. The endpoint leaves DNS all the same. The script required status 200 from the call on the full disk. A copy without that requirement holds, and still shows the bug at 717bba9d.

**Cost.** Updates return 503 while the disk is full. An agent that restarts before any write has succeeded has only the last confirmed status, until the deadline of that.

**Test.** `TestFailedSaveIsReportedAndRepeated` in `internal/agent/consul`.
