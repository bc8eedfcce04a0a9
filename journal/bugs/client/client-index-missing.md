# A missing index file was replaced with an empty one, and searches then denied logged certificates

Found by an independent tester of the auditor and the mirror.

## Symptom

After the file was deleted, the audit passed and `log search` found nothing "in the audited entries".

## Cause

Neither the writer nor a search checked that the files cover the audited entries. The writer could not, since it left no file for a segment without records.

## Fix

The writer now leaves a file for every segment, and both check that all exist and end where they must, which also finds an old copy of one.
An index of an earlier release lacks the segments inside a gap, so a missing file is accepted before the end of the latest gap, which the saved state has.
My first version looked for a gap record in the next file. A tester read that the first release wrote none, so its auditors would have refused to start. Another saw that the second version accepted any
deleted file before a gap. So the auditor adds the missing files once, and then creates `index/contiguous`, which ends the exception.

## Cost

A search reads the header of each file, 120 for 90 days of the fleet.

## Tests

`audit.MissingOrOldIndexFileIsRefused`, `audit.IndexOfAnEarlierReleaseMayLackTheSegmentsOfAGap`
