# `log mirror --repair` replaced an intact `<bundle>.last` with a narrower bundle

Found by an independent tester of the repairs.

## Symptom

With the widest partial file deleted, a repair exited with 0 and left entries unreadable.

## Cause

[The previous repair](../storage/disks-mirror-repair-overwrites-last-bundle.md) parsed that file only at the widths of the partial files that exist.

## Fix

Each candidate has the width of its own content.

## Cost

None.

## Tests

`mirror.RepairKeepsTheIntactCopyOfTheBundleBeforeAGap`
