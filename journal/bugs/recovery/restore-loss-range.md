# The auditor understated the range of a loss

Found by an independent tester of restores.

## Symptom

The admins signed for entries 56 to 159, and the auditor reported 56 to 57.

## Cause

It reported the first contradicted head, and ignored the signed size.

## Fix

It reports the largest of the signed size and all dropped heads, as a lower bound.

## Tests

`audit.LossCoversTheSignedSizeAndEveryHeadAndIsReportedAgain`
