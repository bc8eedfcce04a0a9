# `member remove` and `member rotate` files applied to a replacement of the same name

Found by a tester of the known issues.

## Symptom

Files that were signed for r7 committed after another machine had replaced it under that name, and removed the new one.

## Cause

Requests name a member by name. An activation advanced no sequence number, and RequireRotation checked none.

## Fix

Under state version 3 an activation supersedes every earlier ChangeMembership, and every earlier SetMemberAddress and RequireRotation for the members that it adds.
Earlier versions did not record activations, so the change to version 3 supersedes those for all members. Naming members by ID would have changed the requests of released commands.

## Cost

A change that is signed while another is pending must be signed again if that one activates first.

## Tests

`state.RequestDoesNotApplyToALaterMemberOfTheSameName`
