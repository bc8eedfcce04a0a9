# A restored member ignored a stored address that another member had in the mirror

Found by an independent tester of the operator's tools.

## Symptom

With three members at addresses that others had vacated, the recovery had no quorum.

## Cause

`findStoredAddress` skipped every address that any member had in the restored log.

## Fix

It compares each stored address only with that of the member at the same index.

## Cost and limits

If the members have changed too, a learner may dial a peer at another's address after the logged one has failed. The handshake then fails.

## Tests

`sim.RestoreUsesStoredAddressesThatOtherMembersHadInTheLog`
