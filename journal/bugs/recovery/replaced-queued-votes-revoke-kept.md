# Queued RecordLoss requests revoked the certificates that a replacement had kept

**Found by** an independent tester of replaced recoveries.

**Symptom.** A recovery stalled without a survivor, while only two learners voted. The abandoned members returned, and a replacement kept their entries.
Two votes for the first loss committed after it. The survivor added the third when it returned, and the CRL listed the kept certificates.

**Cause.** A learner's initial view counts as started, and two learners' complaints do not end it. They submitted a RecordLoss once the abandoned members restored the quorum.

**Fix.** A learner that still abstains submits no RecordLoss unless it hears the survivors that the next view needs.
It cannot wait for that view instead: with one or two learners, only their request prompts the others to change the view.

**Mistake.** The first draft relied on the survivors' announcements, by which a crashed one counts as responsive for 3 s. The consensus timeout applies now.

**Cost.** None. A request can still stay queued if a survivor fails after its submission, which is [another bug](loss-queued-vote-outlives-recovery.md).

**Test.** `sim.LearnersQueueNoRecordLossWhileASurvivorIsAbsent`.
