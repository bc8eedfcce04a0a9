# A restore after an interrupted share refresh stalled the next ceremony

Found by a reading of [the restoration of a sharing](known-k10-mirror-before-resharing.md), and shown in the simulator.

## Symptom

One or two members had activated a share refresh when all crashed, and the log was restored from before it. The cluster served with the
earlier shares, but the resharing that those members requested waited for them forever. With two, no other member could fail.

## Cause

Two votes restore no sharing. The new ceremony had the ID of the dropped one, and a member joins no ceremony that its shares are ahead of.

## Fix

A `RestoreSharing` vote advances the ceremony IDs past its sharing, and restarts a pending ceremony that is not past it. A faulty member has
one vote for each active sharing, which advances them by at most 65,536.

## Tests

`sim.RestoreAfterTwoMembersHaveActivatedAShareRefresh`, `state.OneSharingVoteCannotExhaustTheCeremonyIDs`
