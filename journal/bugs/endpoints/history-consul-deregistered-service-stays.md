# A deregistered Consul service stayed in DNS for a lifetime

**Found by** an independent tester who checked recorded histories (`history-consul-deregistered-service-stays`).

**How it showed.** 25 of 600 short tasks, and all of an outage, kept resolving after their deregistration and the death of their host.

**Cause.** The first `Register` preceded `HoldInstance`, so it named no incarnation. The agent's removal leaves such an endpoint alone.

**Fix.** The registry holds the instance first.

**Cost.** None. A registration takes one entry instead of two.

**Test.** `TestInstanceIsHeldBeforeItsFirstRequest` in `internal/agent/consul`.
