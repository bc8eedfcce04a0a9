# A rolling restart kept a dead host in DNS

**Found by.** An independent tester of the name service.

**How it showed.** With one replica restarted every 12 s, a dead host's endpoint left DNS after 82 s. Key rotations and changes of members
had the same effect.

**Cause.** A member discarded all silence at its start, its key rotation and a change of members, and voted against no host for 42 s. A mark
needs five votes, so any three such events within 42 s blocked it.

**Fix.** A member that may have lost heartbeats asks the others for their deadlines, and adopts for each host the one by which a quorum
would all suspect it. That quorum has a correct member with any heartbeat that reached a quorum. It asks 2 s after the loss, so that a round
in flight has reached the others. After an outage no quorum reports a deadline, and [every host gets a new timeout](names-outage-keeps-dead-host.md). A rotation keeps the tracker: until a
host's heartbeat verifies under the new key, for at most 21 s, any heartbeat in its name counts. A change of members restarts the
observation only if the two quorums need not share a correct member, as from nine to seven.

**Options that lost.** Dropping the 21 s for reconnection alone still fails if three members restart within 21 s. Saving the tracker at a
stop does not cover a crash. Keeping the old key for verification would let a leaked key act after its rotation.

**Cost.** Each peer sends a restarted member 20 bytes a host, once a second until a quorum has answered. A liar can still withhold its
report or forge a heartbeat, and so keep the one member that has just restarted or rotated from voting for up to 42 s.

**Test.** `TestMaintenanceOfEveryMemberDelaysNoWithdrawal` in the simulator, and `TestRestartedMemberAdoptsTheDeadlineOfAQuorum`.
