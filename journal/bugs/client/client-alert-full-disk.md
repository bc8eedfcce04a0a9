# An alert was lost for good if the auditor could not write its output

Found by an independent tester of the auditor and the mirror.

## Symptom

With the output on a full disk, the auditor exited with 0 and never raised the alert, also after a restart.

## Cause

The command ignored write errors, and the saved state then advanced past the entry.

## Fix

The command records the first error of its standard output, and the auditor saves no state and ends its pass after one. The next run replays from the last saved state.
Returning an error from each `OnEvent` would have needed a check at a dozen calls; one check at the save covers gaps, losses and summaries too.

## Cost

A continuous auditor exits with 1 when its output fails, and repeats up to a minute's alerts.

## Tests

`audit.AlertThatWasNotWrittenIsRaisedAgain`
