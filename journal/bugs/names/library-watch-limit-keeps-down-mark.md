# A program at the limit of watches did not clear its down mark

Found by an independent tester of the Go library.

## Symptom

After a rotation of the host key and a pause, the program's endpoint stayed absent until its next renewal.

## Cause

`watchDownMark` releases its watch when the key changes. A watch of the program took that slot, and the next watch of the mark was refused.

## Fix

As for [the watch of the CRL announcement](library-watch-limit-delays-revocation.md).

## Cost

None.

## Tests

`names.ReservedWatchesHaveTheirOwnLimit`
