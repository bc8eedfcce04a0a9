# Log commands read a dropped branch beside a correct source

Found by an independent tester of the operator's tools.

## Symptom

`log get` printed a lost certificate, and `log restore` restored the dropped branch.

## Cause

They took the largest head of any source.

## Fix

[Padding](../../padding-after-a-loss.md) normally makes the recovered log the larger one. For earlier state versions and a dropped branch that outgrew the signed size, the reader also asks for the recovery records when two sources' epoch chains disagree, and skips a head that a verified record drops. The record is verified under the chain of that head, so retired keys cannot discard a current one.

## Tests

`mirror.LongerDroppedBranchIsNotChosen`
