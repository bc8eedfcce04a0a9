# The auditor forgot a proven loss

Found by an independent tester of the operator's tools.

## Symptom

Once a host had replaced the lost receipt in the `--head` directory, the same command went from exit code 6 to 0.

## Cause

Only evidence was stored, and a loss yields none.

## Fix

The auditor stores the loss as `loss.json` and reports it at every pass.

## Tests

`audit.LossCoversTheSignedSizeAndEveryHeadAndIsReportedAgain`
