# One registration in a large tagged service stalls every write

Fixed in state version 5. An independent tester found it, with the script `followup-layout-change-stalls-cluster`.

**How it showed.** A service had 12,000 instances with 64 tags, whose process was marked down. Another host registered one instance, and a third host's write took 2.4 to 3.0 s. At the mark it took 5.3 to 6.6 s.

**Cause.** A service's first or last live endpoint rewrote the leaves of all its instances in one batch. And the queue of marks and the expiry counted endpoints, whatever their number of leaves.

**Fix.** [The members move in steps, and every budget counts leaves](../../work-per-batch.md). That page has the designs that lost, and the cost.

**Tests.** `TestNoBatchHasWorkInProportionToTheFleet`, `TestMarkedEndpointsJoinAndLeaveTheMembersInSteps` and `TestRandomTransitionsMatchTheIndependentModel` in `internal/state`.
