# A lagging replica helped to reject a valid read

**Found by** a developer, from a lead. The release has it too.

**How it showed.** In the simulator, a replica that had missed an enrolment refused that host's `GetReceipt` as unauthorized, and the receipt of the enrolment as not found.
A client believes three such refusals, of which two may be lies. `host join` and `doctor` would conclude that the enrolment has ended, and a client would repeat a
withdrawal that a recovery had kept.

**Cause.** A replica confirmed its head only before it refused a request. For a read it checked whether it knew that it lags.

**Fix.** Before it refuses `GetReceipt` or `GetStateChunk` with either code, a replica has a quorum confirm its head, and reads again. All waiting reads share one confirmation.
A connection without a key and a pruned entry are refused at once. So are a sync and a relay's check of keys, whose callers retry any refusal.

**Cost.** Such a refusal takes one or two rounds of attestations. Without a quorum it is `Unavailable`. A read that succeeds needs no quorum.

**Test.** `sim.TestLaggingReplicaDoesNotRejectAValidRead`.
