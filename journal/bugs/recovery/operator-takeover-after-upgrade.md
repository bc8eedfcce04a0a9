# `group set` gave its services to an operator's hosts from state version 1

Found by an independent tester of the operator's tools.

## Symptom

An operator had created the group `payments` under version 1. The admins later set it, meaning to create it, and its host got a certificate.

## Cause

Version 1 did not store who set a group, and the empty name stands for the admins.

## Fix

A group of version 1 is widened only after it has been set with its present services, if the cluster has ever had an operator. Comparing with the operators' present scopes lost: the one that set it may be gone.

## Cost

One more `group set` for such a group. `TestAliasNeedsItsOwnGrant` gained that step.

## Tests

`state.GroupOfVersion1IsWidenedOnlyAfterItsAdoption`
