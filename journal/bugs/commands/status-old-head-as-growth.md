# `status` took an old head as proof of a quorum

Found by a reading of the code.

## Symptom

In a unit test, a stalled cluster had a quorum once the second survey brought a head that the first lacked.

## Cause

Growth was measured from the client's head.

## Fix

It is measured from the size that f+1 members reported in the first survey, if that is larger.

## Cost and limits

None.

## Tests

`cli.LateArrivalOfAnOldHeadProvesNoQuorum`
