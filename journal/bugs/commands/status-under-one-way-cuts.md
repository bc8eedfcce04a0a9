# Status said NO QUORUM under one-way cuts while writes worked

A lead of an independent tester. In the simulator, 200 random pairs of one-way cuts reproduced it 77 times. A member that hears a quorum, of which too few
hear it, admits no request and still votes. Status required five members that admit requests.

A prediction from the reported links failed. Of the 79 cuts in which five members could prepare a batch and no five could commit it from each
other's votes alone, 67 issued a certificate within 15 s and 12 did not.

So status no longer claims what it cannot know. If five members hear a quorum and at least one admits requests, it says that links are down in one
direction and that writes may be refused, as `doctor` does. `has_quorum` stayed false, since fewer than five serve.
A trial write would decide it, but status needs no key.

A second attempt asked whether any rule on the links could be exact. Ten random cuts with this status were each applied in all seven rotations of the members, which keeps the
graph and changes only which member has which position in it. In three of the ten, the outcome differed between rotations: 5 of the 70 runs issued fewer than six certificates in 15 s.
So the graph alone does not decide it, and counting the unheard members as serving would make `has_quorum` true while writes stall.

The third attempt observes a commit. In that state `has_quorum` is true if the verified head is under 3 s old by every member's clock, or grows
within `--timeout`. The 3 s and the default of 8 s cover the 10 s between the batches of an idle cluster. The margin is unchanged, and negative.
On seven idle processes with seven links cut, `has_quorum` was false in three of three calls before and true in all three after, and a certificate was issued.

Cost: in that state the command takes up to its timeout. A commit proves a quorum of votes, not that every request succeeds.

Tests: `cli.OneWayCutsAreNotReportedAsALostQuorum`, `cli.CommitUnderOneWayCutsProvesAQuorum`.
