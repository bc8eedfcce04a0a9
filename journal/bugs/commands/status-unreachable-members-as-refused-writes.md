# `status` said that writes were refused while they committed

Found by an independent tester of the operator's tools.

## Symptom

After a restore that lost three moves, a machine without the current addresses reached four members and said so.

## Cause

The summary inferred the cluster's state from the members that this machine could reach.

## Fix

If more than f members report a quorum, the summary says only that this machine cannot reach one.

## Cost and limits

`has_quorum` and `--require-quorum` still need the reports of a quorum, since members notice a peer's failure only after a timeout.

## Tests

`cli.UnreachableMembersDoNotProveThatWritesAreRefused`
