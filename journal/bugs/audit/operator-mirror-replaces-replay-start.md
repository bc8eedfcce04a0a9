# A mirror of a pruned log replaced the snapshot that its entries need

Found by an independent tester of the operator's tools.

## Symptom

One retention later a new audit of the mirror called a certificate pruned that `log get` still read from it.

## Cause

The mirror kept one snapshot, the newest that a restore accepts. Replay can start only at a snapshot, so the entries before it became unverifiable.

## Fix

It also keeps the earliest usable one as `snapshot.first`. Auditors take the oldest offer, and `log restore` tries that file last, or it would replay years.
After a gap the file moves to the gap's end, as `first-index` does.

## Cost

A second snapshot on disk. A snapshot that an earlier release has replaced is gone.

## Tests

`mirror.MirrorKeepsTheSnapshotBeforeItsOldestEntries`
