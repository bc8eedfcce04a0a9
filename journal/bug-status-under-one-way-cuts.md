# Status said NO QUORUM under one-way cuts while writes worked

A lead of an independent tester. In the simulator, 200 random pairs of one-way cuts reproduced it 77 times. A member that hears a quorum, of which too few
hear it, admits no request and still votes. Status required five members that admit requests.

A prediction from the reported links failed. Of the 79 cuts in which five members could prepare a batch and no five could commit it from each
other's votes alone, 67 issued a certificate within 15 s and 12 did not.

So status no longer claims what it cannot know. If five members hear a quorum and at least one admits requests, it says that links are down in one
direction and that writes may be refused, as `doctor` does. `has_quorum` stays false and `--require-quorum` exits with 4, since fewer than five serve.
A trial write would decide it, but status needs no key.

Test: `TestOneWayCutsAreNotReportedAsALostQuorum`.
