# A pending member that had lost its ceremony seed stalled the change for good

An independent tester of the core found it. r8 had posted its encryption keys when its key directory was restored from a copy made after
`replica init`. All eight replicas ran, and the change stayed pending without a hint at the cause.

## Cause

Only a current member could request a resharing. A replica that was not yet a member also always reported `lacks_shares`, so the
loss was invisible, and one that lost its shares after its acknowledgement would have become a member without them.

## Fix

From state version 3 on, a member that the pending change adds may request a resharing. The added members share one quota, since each
could stall the ceremony anyway. Before version 3 the replica names the remedy, `septet shares refresh`. At every version a non-member
reports `lacks_shares` only if it needs a new ceremony, and the [margin](../commands/margin-ignores-pending-membership.md) then omits it.

## Cost

Eight bytes in the ceremony record while a change is pending.

## Tests

`sim.TestNewMemberThatLostItsSeedObtainsAnotherCeremony` at each state version, and `state.TestPendingMemberRequestsResharingsWithinAQuota`.
