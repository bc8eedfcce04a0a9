# A volume that is mounted after the start

## Problem

A replica whose key directory is present and whose data directory is empty marks itself a learner. The mark is durable,
so three that started before their volumes stayed learners on their intact data, and only an admin recovery resumed the cluster.

While fixing that I found a second fault: the replica opened files by path. A volume mounted over a running learner
would have received its heads, tiles and snapshots.

## Options

| Option | Result |
|---|---|
| Refuse to start on an empty directory without a flag | Rejected: a replaced disk rejoins unattended today |
| Mark only once a quorum can commit the rotation | Rejected: an admin recovery needs the marks precisely when there is no quorum |
| Remove the mark whenever a WAL is found | Unsafe: the learner has created one itself |
| Remove it if the WAL predates the loss, and the key has neither rotated nor been recovered | Chosen. A learner signs no vote, so that WAL is as complete as it was before the start. |

The last would also accept a backup that an operator restores after a real loss, which the mark used to prevent. So the write that tests the
key directory every 10 s now stores the log's size, and a shorter log stays a learner's. A backup from the last 10 s passes, and then
meets the peers' rollback check like any other start.

A power loss between the learner mark and the record of its cause leaves a learner, which is the safe side.

A process that starts as a learner opens its files relative to the directory's descriptor, and restarts once the path names another
directory with a WAL. Other processes keep paths, since `os.Root` refuses the symbolic links with which an operator may have moved the log.

## Mistake

The first version told the two directories apart only while the replica was a learner. Both have a WAL afterwards, so a volume that was late
a second time, or that returned after the key had rotated, gave a voter a WAL without its votes. Only a peer's proof of a rollback
then stood before a double vote. A replaced WAL now gives its directory a random ID, the key directory records the last one opened, and
a voter that finds another becomes a learner.

That ID was at first a file beside the WAL. In the simulator, a learner that had lost only its WAL and then that file took the directory for
the returned volume, and voted from an empty WAL. The ID is now part of the WAL's header, so it is checksummed and replaced with the votes.

## Limits

A backup has the ID of its original. One that is restored without a start on an empty directory in between meets only the peers'
rollback check, and so does any directory once `data-mark` is lost. If no peer holds a later signature, that replica counts as one of the f faults.

Later fixes [record exact sizes](bugs/storage/core-restored-data-forks-log.md), [pin every process](bugs/storage/core-late-volume-after-restart.md) and
[move a voter's data](bugs/recovery/restore-volumes-mounted-together.md).
