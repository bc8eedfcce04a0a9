# Over slow links a membership never activated

An independent tester of membership changes found it. With a round trip of 1.2 s on every link the cluster issued, and the new member
held the log, but the ceremony waited for it for ever. The release activated the same change in 19 s.

## Cause

The fixes of [a delayed acknowledgement](loop-delayed-acknowledgement.md) and of [absent new members](loop-activates-without-new-members.md)
added two fixed limits of 5 s: an acknowledgement's validity, and the length of a round. A new member's request was ordered about 13 s
of age after the last seal that it knew, so each retry expired too.

## Fix

Both limits back off as a view's timeout does, by one function, from 5 s to at most 40 s.

- A member doubles the validity after each of its acknowledgements that has expired in that ceremony. That applies at every state version.
- From state version 3 on, the window doubles with each discarded round of the pending change.

| Option | Why it lost |
|---|---|
| A fixed limit of 40 s | Both earlier bugs would return, with their delays of 10 and 25 s. |
| A window of twice the last round's length | One member's outage would open the largest window at once. |

## Cost

After a slow round or an expired request, a member may have failed up to 40 s, not 5 s, before an activation. A liar can bring that about by
delaying three rounds. [The margin](../commands/margin-ignores-pending-membership.md) covers the pending membership all that time. A new member that has acknowledged
now replays up to 80 s of log age, not 10 s, before it takes a snapshot. Links on which a request needs more than 40 s activate no membership.

## Tests

`sim.TestMembershipActivatesOverSlowLinks` at each state version, and `state.TestRoundWindowDoublesUpToItsLimit`.
