# Evidence of a fork named no member once the signing keys had rotated

Found by an independent tester of the auditor and the mirror.

## Symptom

`evidence verify` proved the fork and listed nobody.

## Cause

The proof always used the latest head, and names only keys that signed both heads.

## Fix

The proof uses the first epoch boundary that is as large as the other head.

Intersecting by member ID is shorter, and wrong: a colluding quorum can forge a link that gives an honest member another key, and would then have it blamed.
If keys rotated on the audited branch before it reached the other head's size, those members are still not named; that needs a proof from the other branch's tree.

## Cost

None.

## Tests

`audit.ForkNamesItsSignersAfterEveryKeyHasRotated`
