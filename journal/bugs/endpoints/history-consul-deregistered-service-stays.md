# A deregistered Consul service stayed in DNS for a lifetime

**Found by** an independent tester who checked recorded histories (`history-consul-deregistered-service-stays`).

**How it showed.** 25 of 600 short tasks, and all of an outage, kept resolving after their deregistration and the death of their host.

**Cause.** The first `Register` preceded `HoldInstance`, so it named no incarnation. The agent's removal leaves such an endpoint alone.

**Fix.** The registry holds the instance first. A registration [now fails without a quorum](../connectors/listed-consul-accepts-without-quorum.md), so the script
needs a copy that accepts 503 and 404 for the tasks of an outage. That holds, and still shows the bug at 717bba9d.

**Cost.** None. A registration takes one entry instead of two.

**Test.** `TestInstanceIsHeldBeforeItsFirstRequest` in `internal/agent/consul`.
