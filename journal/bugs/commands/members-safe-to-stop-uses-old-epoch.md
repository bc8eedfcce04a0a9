# safe-to-stop judged an earlier membership

An independent tester of membership changes found it. Two members had been added and were down. Over a round trip of 0.7 s,
`safe-to-stop r6 r7 --spare 0` agreed for a quorum of 5, while the quorum was 6, and the cluster halted. The release has it too.

## Cause

`GetStatus` polls the members for the epoch chain, for at most 2 s with the handshakes, and ignored a failure. The status calls then succeeded on
the open connections, and nothing compared their epochs with the chain's.

## Fix

`GetStatus` fetches the chain from each member that reports a later epoch, and starts again if the chain has grown. A member whose
epoch is still later than the chain's counts as `unconfirmed`, so neither the margin nor a verdict relies on it.

Acting only when more than f members report a later epoch lost: one member can prove an epoch, and a false claim costs only its author's vote.

## Cost

A member that claims a later epoch and withholds the chain delays a status by 2 s more.

## Tests

`client.TestStatusFollowsTheEpochThatAMemberReports` and `doctor.TestMemberOfAnUnverifiedEpochAddsNothingToTheMargin`.
