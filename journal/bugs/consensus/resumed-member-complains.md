# A member that resumed complained about a correct leader

**Found by** a developer, in the logs of the runs with a lagging quorum.

**Symptom.** After a pause of several seconds a member complained that the leader "dates its batches behind the log's time". With two liars, or with two such members and one other complaint, that ended the view.

**Cause.** It judged the proposals that had waited in its connections by its present clock.

**Fix.** It makes that complaint only 2 s or more after it was last paused or isolated. It still refuses such a proposal if that holds a step of a key ceremony.

**Cost.** None found. A leader that slows the log's time does so with every proposal, and the other members complain.

**Test.** `sim.TestResumedMemberDoesNotComplainAboutQueuedProposals`.
