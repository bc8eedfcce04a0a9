# A RecordLoss that was queued when a survivor failed revoked kept certificates

**Found by** a review of [the fix for queued requests](replaced-queued-votes-revoke-kept.md), and shown in the simulator.

**Symptom.** Three learners submitted their RecordLoss, and a survivor failed before the first commit. The lost entries returned, and a replacement kept them.
The three requests then committed, and the CRL listed the kept certificates.

**Cause.** A member cannot withdraw a request, since any peer may hold a copy.

**Fix.** Until a recovery without a truncation has committed a batch, its RecordLoss has the sequence number of the kept size. Such a vote is provisional:
it counts once the member has submitted another, which it does only while it has the recovery. A loss that needs no votes still opens at once.

Refusing such a request lost. While a loss is awaited, the leader proposes only an executable RecordLoss, so its author might wait for the refusal.

**Cost.** One more batch for each learner, if a recovery carries a certificate over or the log has its lost size.

**Tests.** `sim.QueuedRecordLossRevokesNothingAfterAReplacement`, `state.VoteFromBeforeTheReturnedEntriesCountsOnlyOnceRepeated`.
