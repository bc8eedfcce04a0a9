# An upgrade right after a loss halted the cluster

Found by a developer, when the script for [the revoked root](restore-upgrade-revokes-root.md) timed out before its check. The first guess was a stall of the new rule for proposals.

## Symptom

Release 17dd522 had recovered with a loss, and the replicas were upgraded within 10 s. All seven became learners, with "the data directory is an old copy".

## Cause

The first start of this release takes the size of the log from the data mark. The earlier release rewrites that only at the first
probe after a learner's rotation, so it still had the size of the dropped branch.

## Fix

The size is ignored if the mark awaits the votes of a signing key that has since rotated.

## Tests

`sim.UpgradeRightAfterALossKeepsTheMembersVoting`
