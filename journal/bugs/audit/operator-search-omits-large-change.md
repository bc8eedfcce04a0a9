# `log search` showed nothing of a large change

Found by an independent tester of the operator's tools.

## Symptom

`root add` of an RSA-4096 CA had an empty CHANGE column.

## Cause

Requests above 1,500 bytes were not indexed.

## Fix

The index holds every request whole. Its length already had two bytes, so the format is the same.

## Cost

Offsets in memory have 64 bits.

## Tests

`audit.LargeRequestIsIndexedWhole`
