# After a new join, the agent applied the endpoint of a refused service

Found by an independent tester of recent fixes. It is a regression of 0f34958.

## Symptom

The server still ran with the accepted settings, so the new health check failed and the endpoint stayed out of DNS.

## Cause

`ReplaceEndpoints` copied the endpoint and health check of every instance from the files, including the one that failed the check.

## Fix

It copies them only for an instance that passes `CheckChangedServices` individually.

## Cost and limits

A refused instance that has really moved registers its accepted address, as after a refused reload.
That check [refused too much](rejoin-registers-former-address.md) and [missed shared directories](rejoin-shared-directory-gets-endpoints.md), and was replaced.
An unresponsive file system delays the start with the new key by another 10 s.

## Tests

`workloads.AgentAdoptsANewKeyDespiteAnInvalidConfiguration`
