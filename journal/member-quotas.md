# Rejoining: resharing on request, and the quota of rotations

## Problem

A member that has lost its data must rotate its key, and one that has lost its shares needs a resharing.
Only admins or the weekly schedule started one, so three restores in a week lost the CA key. The quota of rotations, four and
then one per 10 minutes, was both too tight and too loose. The fifth rejoin waited up to 10 minutes, yet one member
could add 144 links a day to a chain that every client verifies.

## Rotations

A faulty member can act exactly like a correct one that loses its disk every minute. No rule can
therefore bound the first and never delay the second.

| Option | Links that one member adds in a year | Rejoins without a wait |
|---|---|---|
| Before | 52,560 | 4, less those scheduled |
| Exempt a member that claims a loss | unbounded | all |
| A wait that doubles from 10 minutes | about 20, until it resets | 4 |
| 12 per rotation interval | 676 | 12 |
| **A burst of 12, then one per 48 h; those that the schedule or the admins demand are free** | under 250 | 12 |

These figures follow from the rules. `TestOneMemberEndsFewEpochsPerRotationInterval` checks the first week.
After the twelfth loss status names the quota, and `septet member rotate` refills it.

The refill interval is a constant. A bucket is stored as the age at which it is full, so with an interval
derived from a parameter, lowering that parameter would turn one spent token into many.

I also considered rejoining with no new epoch, by not voting until a window of slots has passed. That covers
forgotten votes but not a forgotten view change, which promises something about all later slots.

## Resharing

`RequestResharing` names the last ceremony, so concurrent requests start one. It also replaces a pending
ceremony: a member restored in the middle of one cannot decrypt its dealings, which stalled it for good.
Only a recipient may do that, or a member could restart the ceremony that removes it. A resharing adds no
epoch and its entries are pruned, so its bucket refills every 10 minutes.

A resharing still needs every member. At state version 1 the rule does not exist, and status asks the admins instead.

## The rules as built

While fewer than a quorum of members have a valid certificate in the log, only admin and member
operations execute.

| Operation | Burst | Then one per |
|---|---|---|
| RenewTransport | 16 | the lesser of 10 s and a tenth of `certificate_lifetime` |
| RequestResharing | 12 | 10 min |
| RotateSigningKey, unless the schedule or the admins demand it | 12 | 48 h |

From state version 3 on, a recorded loss restores every member's burst of rotations.
RequireRotation restores the member's burst of rotations, and only a rotation that is requested after it satisfies it. Rotations, address changes, membership
activation and PublishAuthority end the epoch; several in one batch share the boundary.

A key ceremony starts at genesis, on ChangeMembership, on RefreshShares, on RequestResharing, and
`share_refresh_interval` after the last activation. A new ceremony replaces a pending one, which a
member may request only if it is a recipient. Its
sharing activates, with any pending membership, at the end of the batch in which it completes. With a membership, that batch's
time must be at most 5 s after that of the last dealing or the end of the previous round; otherwise the acknowledgements are discarded
and that window doubles, up to 40 s. The first activation logs the root, and RenewTransport is accepted once that is published.

One ChangeMembership removes at most two members and adds at most two, or as many of each as a quorum can lack, which is three
of nine. It replaces a pending change, and an empty one cancels it. Member IDs are never reused.
`state_version` rises only when every member's latest renewal reports support for it and no
membership change is pending.
