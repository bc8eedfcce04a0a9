# A superseded `member set-address` committed later, for a new member of the same name

Found by an independent tester of authorization.

## Symptom

The file was refused as superseded. After r7 was replaced by a new r7, it moved that member to an address where nothing listened.

## Cause

A new member started with the `AddressSequence` 0.

## Fix

As for [the other requests that name a member](known-stale-member-request.md).

## Cost

None.

## Tests

`state.RequestDoesNotApplyToALaterMemberOfTheSameName`
