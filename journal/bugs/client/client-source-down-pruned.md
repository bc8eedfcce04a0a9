# An entry counted as pruned while the source that held it was down

Found by an independent tester of the auditor and the mirror.

## Symptom

With one source that had pruned a bundle and one that answered 503, `log get` exited with 5, `log mirror` started after the bundle for good, and `--repair` renamed a bundle that could have been repaired.

## Cause

`IsPruned` matched if any source's error was a `PrunedError`.

## Fix

The first idea was to fail whenever another source had failed temporarily. But a source that is down looks like a liar, and one correct source must be enough for a backup
(`TestRandomlyLyingSources`). So the mirror stores all that it can, renames nothing, exits with 4 and leaves the file `unconfirmed-gap`. While that exists each run asks for the
earlier bundles again. `log get` and `log prove` exit with 4.

The auditor and `log restore` still go on. Both skip only entries that a verified snapshot proves to be older than the retention, and the auditor reports the gap.

## Cost

A source that stays down makes such a mirror exit with 4 until it is taken off the command line.

## Tests

`mirror.BundleIsNotTakenForPrunedWhileASourceIsDown`
