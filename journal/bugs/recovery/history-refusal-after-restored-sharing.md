# A learner refused a recovery that had succeeded

**Found by** an independent tester of recorded histories, once. The release does not have it.

**Symptom.** `request submit` exited with 3 and "the recovered cluster could not sign", while all seven members served.

**Cause.** A truncation restarts a member, so the command repeats its call, and the member checked its shares again. Its peers had meanwhile
restored the lost sharing. It took their announcements for logs that still held that sharing's activation.

**Fix.** A member does not check its shares again for a truncation that it has performed.

**Test.** `sim.TestLearnerResumesAfterItsPeersHaveRestoredTheSharing`.
