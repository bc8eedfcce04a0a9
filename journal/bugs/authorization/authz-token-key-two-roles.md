# A join token's key was accepted as an operator's key

Found by an independent tester of authorization.

## Symptom

`operator set --key` took the public key of a live or revoked token, whose file then signed as an operator.

## Cause

`checkUnregisteredKey` read only principal records, and a token has none.

## Fix

That one function, which admins, members, hosts and both rotations also use, now reads token records and the [fingerprints](retired-key-forgotten.md) that ended tokens leave.
Under versions 1 and 2 the dry run at admission applies the refusal.

## Cost

Two more reads of the state for each new key.

## Tests

`state.TokenKeyHasNoOtherRole`
