# Consul registrations waited for each other without a quorum

**Found by** an independent tester who checked recorded histories (`history-consul-calls-queue-without-quorum`).

**How it showed.** The last of 24 concurrent calls ended after 72 s, and five got no response.

**Cause.** One mutex covered all services while a call waited for the cluster.

**Fix.** [The registry](../../consul-api.md#changes) locks by service, and counts the timeout from the call's arrival. The script expected status 200 within 5 s, which was [itself a bug](listed-consul-accepts-without-quorum.md). A copy that expects 200 or 503 within 17 s holds, and still shows the bug at 717bba9d.

**Cost.** A deregistration can wait up to 15 s for a registration of the same ID.

**Test.** `TestRegistrationsWithoutAQuorumFailTogetherAndLeaveNothing` in `internal/agent/consul`.
