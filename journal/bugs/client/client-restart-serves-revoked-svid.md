# A restarted agent served an SVID that was revoked while it was stopped

**Found by** an independent tester of the client.

**How it showed.** A workload that started with the agent got the stored, revoked SVID, although a quorum was reachable.
go-spiffe keeps its last SVID when the stream then fails.

**Cause.** Only an instance without files waited for a quorum to confirm the first CRL.

**Fix.** `FetchX509SVID` defers a response with an SVID during that wait, as the files and `WaitForCredential` do. The stream stays open.

**Options that lost.** `Unavailable` would fail a caller that does not retry at every restart, and end open streams when the wait
resumes after an outage.

**Cost.** After a restart without a quorum, the stored SVID is served 5 s after the start.

**Test.** `TestRestartedAgentWithholdsAnSVIDThatWasRevokedWhileItWasStopped` in `internal/agent`.
