# Repeating a lost `host join` locked out the running agent

Found by an independent tester of restores.

## Symptom

The join succeeded, and the agent's renewals were refused from then on.

## Cause

The join replaced `host.key`, and the agent kept the key that it had read at its start.

## Fix

The agent and the relay compare their key with the file every 2 s, and start again within the process if it was replaced. That also covers a join after a revocation or an absence. Enrolling the old key again lost, since the lost entries may have revoked it as stolen.

## Tests

`cli.ProcessStartsAgainOnlyWithAReplacedHostKey`
