# A restore from before the moves of all members disconnected the hosts

Found by an independent tester of the operator's tools.

## Symptom

Agents refused lookups after the recovery, also after a restart and after the admins had repeated the moves.

## Cause

A client dialed only the addresses of its chain and its configuration, and the recovery dropped the links with the current ones.

## Fix

When a recovery replaces its chain, a client keeps that chain's latest addresses as untrusted contact addresses, until the new chain has them.
They are stored beside the state file, whose format is unchanged.

## Cost and limits

An address that is never logged again remains a fallback, like an outdated entry of `replicas`. Their number is bounded by `MaxMembers`.

## Tests

`client.AddressOfADroppedLinkIsKeptUntilItIsLoggedAgain`
