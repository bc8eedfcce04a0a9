# Status reported a dead cluster after all members were replaced

Found by an independent tester of the replica's life cycle. An admin's machine had the epoch chain of r1 to r7, and the addresses of r8 to r14 in
`replicas`. `septet status` listed the old members and said NO QUORUM.

`GetStatus` polled only the stored members. Now each call to one member goes through `connectToMember`, which also dials the configured addresses after
250 ms. A replica with an unknown key supplies the chain when it authenticates, and `pollMembers` polls again if members or addresses have changed.

Dialling all configured addresses at once was not chosen: they are often DNS names of the same members, which would double the dials of every poll.
With silent old addresses the first status takes 2 s longer.

Test: `TestStatusFindsTheMembersThroughOneConfiguredAddress`.
