# A membership change removed the only holders of part of the log

It was suspected from reading the code, and an independent tester of the self-hosting loop showed it. One tile was damaged on r1 to r5 while r6
and r7 were down, and the admins replaced those two. The change activated after 61 s. r6 and r7 returned with the tile, but nobody asked them.

## Cause

A cluster that has lost entries must still be able to replace members, so a lost log exempts a member from its backfill. The log
counted as lost once a quorum lacked part of it, which takes a member that is down for one without the log.

## Fix

The log is lost only after every member has answered and reported `lacks_log` for a whole minute without any progress of the backfill.
The minute starts anew when a member returns, so that its tiles are fetched first.

A dead member never answers, and a liar may claim the log. For those cases `member replace`, `add` and `remove` have `--accept-log-loss`,
which the admins sign and `request show` prints. A quorum's reports then suffice, as before.

The flag is accepted at every state version. No earlier entry has its marker, so none replays differently. Tying it to version 3 lost:
the version cannot rise while a member is dead, so a cluster at version 2 could never have replaced that member.

## Cost

After a real loss with a dead member, the admins must sign the change again with the flag. An auditor of an earlier release cannot parse that entry.

## Tests

`sim.TestLogIsNotLostWhileItsHoldersAreDown`, `sim.TestAdminsMayAcceptTheLossOfEntriesThatAbsentMembersHold` and `state.TestAcceptedLogLossEndsWithItsChange`.
