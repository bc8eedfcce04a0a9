# Calls that waited for others did not report a lost quorum

**Found by** an independent tester of the Go client.

**How it showed.** With three replicas killed, the errors of `GetRevocationList`, of `WaitForCredential` and of a `Register` that waited for a request slot did not match `ErrNoQuorum`.

**Cause.** An error counted only the failures of its own attempts, and these calls make none. `Issue` had the same fault while it waited for a bundle.

**Fix.** They take the members' failures during their wait from the calling policy, which records those of every call and sync.
That alone failed one run in four of the test of `GetRevocationList`, whose resolver had a failure of only one replica. That call now also probes the members, as a
stalled request does. The test was at fault too: a stopped mock replica closes each connection, which a client takes for load, so it now refuses the dials.

A deadline of under 2 s just after three replicas are paused still gives no match: the client cannot yet tell them from slow ones.

**Cost.** None.

**Test.** `TestCallsThatWaitForOthersReportALostQuorum` in `client`.
