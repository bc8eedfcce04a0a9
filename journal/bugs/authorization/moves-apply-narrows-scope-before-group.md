# `apply --dry-run` accepted a group that `apply` refused

Found by an independent tester of recent fixes.

## Symptom

A file added a service to a group, and removed that service from the operator that had set the group, or removed the operator.
It passed the dry run, and each `apply` refused the group.

## Cause

The refusal is correct: that operator chose the group's hosts, and the file states that it is not trusted with the service (docs/authorization.md).
The dry run did not check this rule, even for a file without operators.

## Fix

The dry run calls the replicas' `CheckGrantExtension` with the scopes that the file sets, and has the same refusal and exit code.
Committing the group first was rejected: it would grant new services to the hosts of a compromised operator, and delay that operator's removal.

## Cost and limits

The admins adopt or delete such a group first, as the refusal advises. Before da36ea1, a race let the file succeed about half of the time.
The dry run predicts no other refusal, such as for the signer's authority, a reused key, or a group that was set under state version 1.

## Tests

`operations.DryRunAndApplyAgreeOnAGroupOutsideItsOperatorScope`
