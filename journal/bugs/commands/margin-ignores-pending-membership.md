# The margin ignored a pending membership

The [random simulation](../../random-simulation.md) found it, in seed 7989045. A member was destroyed at a margin of 1. 139 ms later a membership
activated whose new member had lost its data, and four voters remained. The manual got a caveat instead of a fix.

## Cause

The margin counted only the current members, although the last acknowledgement of a change may already be in flight.

## Fix

Once every member of a pending membership has posted its encryption keys, the margin is the lower of the two memberships'. Before that no
member has acknowledged, so destroying one keeps the change pending. A new member counts if it answers, has its data and has no impairment
but those of every non-member. Status, doctor and `safe-to-stop` believe a pending membership that more than f members report.

Covering every pending membership lost: a change that waits for a machine, or for hours of backfill, would lower the margin although it cannot activate.

## Cost

If a new member fails in the middle of the ceremony, the margin stays lower until it returns or the change is cancelled. That is
pessimistic once the round is too old to activate.

## Tests

`sim.TestMarginCoversAMembershipThatMayActivate`, which halted the cluster at each state version before the change, and
`doctor.TestMarginCoversAPendingMembershipThatMoreThanFMembersReport`. The two tests in `pendingchange_test.go` expected a margin of 2 in such a state,
and now expect 0; they stop the same members as before.
