# After an outage a call retried the dead replicas for as long again

**Found by** the independent check of the promises, in five of five runs of `recovery-with-loss`.

**How it showed.** Two replicas stayed dead. A client with a call pending across the outage completed no write for 14 to 21 s after the quorum had returned.

**Cause.** A retry went to the replica that had failed the call least often. During the outage the limit of f+1 connections kept the call from the others, so their counts stayed low.
Afterwards the dead ones took the host's one dial a second until they had caught up. A rejection needs f+1 replicas, and other calls share that budget.

**Fix.** Replicas that have failed take turns by the time of their last failure. Those whose permanent refusal the call already has come last.

**Test.** `calling.TestRejectionAfterAnOutageWaitsForOneTurnOfTheDeadReplicas`: 40 to over 60 s after an outage of 20 s, and now at most 6.
