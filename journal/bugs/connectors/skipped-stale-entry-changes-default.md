# A stale entry in skipped-instances.json changed a caller's default SVID

**Found by** an independent tester of [the fix that caused it](svid-restart-forgets-rejection.md).

**How it showed.** A rejected first instance without files got its certificate, and the agent stopped within a second.
After a start without a quorum, the caller's default was its second SVID. Conversely, an agent that stopped within a second of a rejection forgot it.

**Cause.** The file was updated once a second, independently of the responses of the Workload API, and not at shutdown.

**Fix.** A response waits until the file reflects the status of each of the caller's instances, and a shutdown saves once more.
If the write fails, a file with a stale entry is removed.

**Options that lost.** A write at shutdown alone misses SIGKILL. Removing the entry in `acceptCredential` misses rejections.

**Cost.** If the disk hangs, the callers of an instance wait for up to 2 s after it enters or leaves the list, and so does a shutdown.

**What remained.** The file was stale if the agent then ended, or if its directory was read-only.
Withholding the response until the write succeeds was not built, since a failed disk would then stop the Workload API.

**Final fix.** The file is gone: [the first instance is always the default](../../agent-refusals.md).

**Test.** `TestRejectedFirstInstanceNeverYieldsTheDefaultSVID` in `internal/agent`.
