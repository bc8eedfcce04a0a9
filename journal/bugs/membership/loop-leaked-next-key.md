# A second `member rotate` did not replace a pending key that had leaked

Found by an independent tester of the self-hosting loop.

## Symptom

A member was cut off with its next key pending. The key directory was copied and the admins demanded another rotation. The member rotated once, to the copied key.

## Cause

The demand was one boolean, so the member could not see the second one, and any rotation cleared it.

## Fix

Under state version 3 each demand stores a sequence number. A rotation whose author has not seen it leaves the demand in place, which covers an old request in the same or a later batch.
The member marks its pending key as suspect whenever that number changes, which covers a new request for the old key. Either half alone leaves a case open.

Under version 2 a second demand changes no byte of the state, so docs/upgrade.md gives the remedy. `TestSigningKeyRotation` expected that a request older than the demand clears it, which is the bug; it now expects a second rotation.

## Cost

One more epoch when demands overlap.

## Tests

`state.RotationThatPredatesARequirementDoesNotClearIt`, `sim.SecondRequiredRotationRetiresTheKeyThatTheFirstLeftPending`
