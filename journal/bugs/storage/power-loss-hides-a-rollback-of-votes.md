# A power loss hid a rollback of the last second's votes

**Found by** reading: the manual stated it as a limit.

**Symptom.** The key directory records the size of the write-ahead log, so that a start detects a restored or truncated one. That mark was synced once a second. After a power loss, a log that had also lost up to a second of votes passed the check, and the replica could vote again in those slots.

**Fix.** Each mark is synced before the votes are sent, as the log's mark already was. The periodic sync and its option are gone.

**A first attempt** only set that option. The file has two copies, since a power loss may tear the one that is being written, and the second was still a second old. So the copies now alternate, and a read takes the later. A mark that does not exceed the last one, as for a new log, overwrites both in turn. Replacing the file instead would need free space.

**Cost.** One more `fdatasync` for each group of votes. It cannot overlap with the log's own: a mark that is ahead of the log after a power loss looks like a rollback.
With `tools/fleet/measure-floors`, alternating four times with 717bba9d on one 32-core machine, and with all other fixes of this release:

| ms | 717bba9d | With the fix |
|---|---|---|
| Loopback, p50 | 10.5, 8.6, 8.7, 8.8 | 11.2, 12.6, 12.2, 11.7 |
| Loopback, p99 | 30, 19, 20, 16 | 29, 33, 30, 27 |
| Sites 20 ms apart, p50 | 55.1, 54.3, 54.3, 55.6 | 55.6, 56.4, 55.8, 56.1 |
| Sites 20 ms apart, p99 | 68, 66, 67, 70 | 71, 67, 70, 68 |

I attribute the difference to this sync, and did not measure it alone. A storm of 160,000 took 4.73, 3.90, 3.72 and 3.82 s before, and 3.79, 3.78, 3.86 and 3.94 s after.

**Impossible.** If both directories are restored together, and no reachable peer has a later signature, every input of the start equals that after a crash at the time of the backup. Treating each such start as a rollback would forbid the cold restart. It counts as one of the two faults.

**Test.** `keystore.SizeMarkSurvivesAPowerLossAtEveryWrite`
