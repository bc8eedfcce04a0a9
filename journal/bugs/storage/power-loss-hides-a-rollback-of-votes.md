# A power loss hid a rollback of the last second's votes

**Found by** reading: the manual stated it as a limit.

**Symptom.** The key directory records the size of the write-ahead log, so that a start detects a restored or truncated one. That mark was synced once a second. After a power loss, a log that had also lost up to a second of votes passed the check, and the replica could vote again in those slots.

**Fix.** Each mark is synced before the votes are sent, as the log's mark already was. The periodic sync and its option are gone.

**A first attempt** only set that option. The file has two copies, since a power loss may tear the one that is being written, and the second was still a second old. So the copies now alternate, and a read takes the later. A mark that does not exceed the last one, as for a new log, overwrites both in turn. Replacing the file instead would need free space.

**Cost.** One more `fdatasync` for each group of votes. It cannot overlap with the log's own: a mark that is ahead of the log after a power loss looks like a rollback.

**Impossible.** If both directories are restored together, and no reachable peer has a later signature, every input of the start equals that after a crash at the time of the backup. Treating each such start as a rollback would forbid the cold restart. It counts as one of the two faults.

**Test.** `keystore.SizeMarkSurvivesAPowerLossAtEveryWrite`
