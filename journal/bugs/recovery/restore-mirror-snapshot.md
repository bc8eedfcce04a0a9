# An interrupted `log mirror` left a mirror from which nothing could be restored

Found by an independent tester of backup and restore.

## Symptom

A mirror of a pruned log was killed between the writes of its snapshot and of its head. `log restore` then refused the snapshot as too young for the old head.

## Cause

The run overwrote the only snapshot with one that is valid only under the new head, and wrote that head later.

## Fix

The new snapshot goes to `snapshot.next`, and is renamed once the head is durable. Readers take offers from both paths, so each head has its snapshot at every instant.
The next run first promotes a `snapshot.next` that is valid under the stored head; otherwise a second interruption would overwrite the only usable one.

| Option | Why it lost |
|---|---|
| Write the snapshot after the head | If the sources have pruned past the mirror's end, the new head needs the new snapshot. |
| Keep the old one as `snapshot.previous` | Released readers know only `snapshot`. With `.next` they fail only in the case of a gap, between two adjacent writes. |

## Cost

One more request for each source whenever snapshots are listed, and room for two snapshots, which the atomic write needed before.

## Tests

`mirror.MirrorIsRestorableThroughoutARun`
