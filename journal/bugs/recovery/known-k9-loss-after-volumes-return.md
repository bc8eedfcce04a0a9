# A signed loss deleted entries after their volumes had returned

**Found by** a review of the recovery, and shown on real processes by an independent tester.

**Symptom.** The admins signed `--accept-loss` while five volumes were absent. Two returned, and all seven members held the certificate again.
The file was then submitted without any key, and the members deleted the certificate.

**Cause.** A member checked only that the file named itself, not that the other learners in it still lacked their data.

**Fix.** Each member announces its learner mark. A truncation is accepted only while as many members announce its marks as it has. Members that the file
names as survivors or abandons are not counted, since a liar could repeat another's mark. A member that has heard nothing from a learner refuses too, so
stopping the returned members and restarting the others does not help.

Refusing whenever the entries are held under a committed head lost: a liar can give a member exactly that, and undoing it is the purpose of the truncation.

**Mistake.** Members that have not yet heard of the return still accept. The returned ones now refuse, so they had no pending record, and therefore also
refused the recovery that replaces it. `sim.RecoveryWithoutLearnersSupersedesAnUnusedOne` showed the halt. A survivor now accepts a recovery without learners whether or not one is pending.

**Cost.** Every learner of a signed loss must have been heard. A liar among them can void the file, and the admins must then abandon it.
A member whose volume returns while it is cut off from the others cannot prevent the loss.

**Test.** `sim.SignedLossIsRefusedOnceAVolumeHasReturned`.
