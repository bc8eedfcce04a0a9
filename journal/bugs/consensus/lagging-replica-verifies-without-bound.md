# A replica behind a gap verified every proposal again and again

**Found by** a cold restart of the large fleet on separate machines, in which one replica started 8 s late.

**Symptom.** That replica executed 8,000 entries in 100 s, on 2.7 cores and in 9 GB. When a region then failed, the cluster needed it and stalled for 46 s.

**Cause.** After a missed slot, the executor's 64 prepared batches filled with decisions that it could not run. It evicted undecided batches first, so each new proposal
evicted the last. Every finished verification retried all open proposals, which queued the evicted ones again, in a queue without a bound. The old decisions stayed, so
catch-up never arrived at a slot that consensus had delivered.

**Fix.** A batch more than 32 slots after the log is not verified until the log approaches it, and committed batches are evicted first. See [catch-up-in-a-storm.md](../../catch-up-in-a-storm.md).

**Test.** `ordering.ReplicaBehindAGapChecksNoDistantBatchAndResumesFromTheLatestDecisions`, which counted 958 verifications for 192 slots.
