# `apply` submitted a group concurrently with the scope of its operator

Found by an independent tester of the operator's tools.

## Symptom

It refused a file that added a service to both, and advised deleting the group.

## Cause

All tables were submitted concurrently, so `checkTakeover` could see the former scope.

## Fix

The groups are submitted once all operators' requests have ended.

## Cost and limits

One more commit latency for a file with both kinds of table.

## Tests

`operations.ApplyExtendsOperatorScopesBeforeTheirGroups`
