# After one `member rotate`, a faulty member could rotate without limit

Found by an independent tester of the fixes to authority.

## Symptom

A lying member committed 100 rotations in 2 s, and each added a link to the epoch chain.

## Cause

[A fix of this release](../membership/loop-leaked-next-key.md) kept the demand in place for a request with an old sequence number, and a demanded rotation is free. The member chooses that number. I had not thought of the quota.

## Fix

Only the rotation that clears the demand is free.

## Cost

None: the demand refills the quota.

## Tests

`state.RotationsThatPredateARequirementUseTheQuota`
