# Join tokens of state version 1 escaped the later rules

Found by an independent tester of upgrades.

## Symptom

After the upgrade, a removed operator's token still enrolled hosts, and a revoked host joined again with its old token.

## Cause

Version 1 stored neither a token's author nor a host's token, and both checks passed on a zero value.

## Fix

A token without an author admits no host under version 3. That also ends the second case, since only such a token can have admitted a host of version 1.

Entries of version 2 must replay, so its execution cannot change. But every correct replica runs a request against its state before it admits it, and that dry run
is not part of the log. `appliesVersion3Refusals` holds there too, so under version 2 only a faulty replica can log such an Enroll.
Refusing the change of version while a token is usable lost: it would not help a cluster that is at version 2 already.

## Cost

Operators must replace tokens of version 1.

## Tests

`state.TokenOfVersion1EndsWithThatVersion`
