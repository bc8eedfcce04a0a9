# After a restart the ACME server deleted an account that was in use

Found by an independent tester of the connectors.

## Symptom

The 65th account of an instance evicted the one that had renewed last, and lego did not register again.

## Cause

A use reordered the accounts only in memory.

## Fix

A new order stores the accounts if their sequence has changed. If that fails, the order proceeds with a warning.

## Cost

At most one write for each order, within the rate limit, and none for an instance with one account.

## Tests

`acme.RestartKeepsTheEvictionOrderOfAccounts`.
