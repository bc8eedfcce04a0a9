# A restart during an outage changed a caller's default SVID

**Found by** an independent tester.

**How it showed.** A caller had two instances, and only the second had files. 3 s after the agent restarted without a quorum, a running
go-spiffe `X509Source` switched to the identity of the second service.

**Cause.** The fix of [the blackout](../connectors/connectors-workload-api-blackout.md) omitted a pending first instance after 3 s. Before it, the
timeout of the first request did so after 30 s.

**Fix.** An instance of the initial configuration blocks the later ones until it has a certificate or the cluster rejects it. The agent
records a rejection, so that a later outage does not block them again. A stored certificate that expired while the agent was stopped
blocks them until its renewal succeeds or [is rejected](../endpoints/standby-expired-svid-blocks-valid-one.md). An instance that a reload adds was no caller's default, and keeps the 3 s timeout.

**Cost.** If the first instance has no stored certificate, the caller gets no SVID after a restart until a quorum returns. The response
cannot hold a later SVID without making it the default.

**Test.** `TestRestartDuringAnOutageKeepsTheDefaultSVID` and the three tests after it in `internal/agent`.
