# A throttled job delayed the stop of a replica, and its appends

**Found by** a second reading of the throttle of [compression and snapshots](../../overload.md).

**Symptom.** A replica that stopped under a backlog finished a running snapshot at a tenth of its speed. With 128 MiB of uncompressed entries, execution waited for a compression at that speed.

**Cause.** Only the event loop turned the throttle off, and a stopped loop waits for its jobs. The log's throttle ends at 200,000 uncompressed entries, but `Append` waits for `Maintain` at a number of bytes,
which entries of over about 570 bytes reach first. The log then cannot grow to that count.

**Fix.** A throttle expires after 2 s unless the loop sets it again. `Maintain` does not pause while `Append` would wait for it.

**Tests.** `sched.ThrottleExpiresWithoutFurtherCallsOfSet`, in which a job of 10 s paused for 90 s, and `logstore.ThrottleSlowsMaintainUnlessAppendWaitsForIt`.
