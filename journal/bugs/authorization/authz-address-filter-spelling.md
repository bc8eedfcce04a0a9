# A list filter found nothing for a spelling that the cluster had accepted

Found by an independent tester of authorization.

## Symptom

`instance list --address` with a long IPv6 spelling, an address without a port, and `--group a,b` all gave an empty list and exit code 0.

## Cause

Filters were only lowered in case.

## Fix

One function canonicalizes each filter as the state spells its values, and refuses one that no value can match.

## Cost

Such filters now exit with 2.

## Tests

`operations.ListFilterIsCompleteOrRefused`
