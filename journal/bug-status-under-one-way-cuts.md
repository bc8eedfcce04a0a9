# Status said NO QUORUM under one-way cuts while writes worked

A lead of an independent tester. In the simulator, 200 random pairs of one-way cuts reproduced it 77 times. A member that hears a quorum, of which too few
hear it, admits no request and still votes. Status required five members that admit requests.

A prediction from the reported links failed. Of the 79 cuts in which five members could prepare a batch and no five could commit it from each
other's votes alone, 67 issued a certificate within 15 s and 12 did not.

So status no longer claims what it cannot know. If five members hear a quorum and at least one admits requests, it says that links are down in one
direction and that writes may be refused, as `doctor` does. `has_quorum` stays false and `--require-quorum` exits with 4, since fewer than five serve.
A trial write would decide it, but status needs no key.

A second attempt asked whether any rule on the links could be exact. Ten random cuts with this status were each applied in all seven rotations of the members, which keeps the
graph and changes only which member has which position in it. In three of the ten, the outcome differed between rotations: 5 of the 70 runs issued fewer than six certificates in 15 s.
So the graph alone does not decide it, and counting the unheard members as serving would make `has_quorum` true while writes stall. Growth of the log would prove a quorum, but
an idle cluster shows none within the command's time. The remaining fix is to forward votes around a cut, which changes the consensus protocol and was not tried.

Tests: `TestOneWayCutsAreNotReportedAsALostQuorum`, and the expected failure `sim.KnownBugStatusHasNoQuorumUnderOneWayCutsWhileWritesWork`.
