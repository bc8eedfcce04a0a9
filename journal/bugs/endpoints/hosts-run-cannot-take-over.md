# `septet run` could not take the only instance of a dead host

**Found by** an independent tester of the agent (`hosts-run-cannot-take-over`).

**How it showed.** Every attempt exited with 3 until the lease ended, while `name register` succeeded.

**Cause.** The agent's lookup knew a dead endpoint only by the withdrawn section, and a service keeps its last endpoint as a member.

**Fix.** The state machine decides, with an [exclusive Issue](../../exclusive-claims.md).

**Cost.** It needs state version 5.

**Test.** `TestExclusiveIssueTakesTheInstanceOfADeadProcessOrHost` in `internal/state`, and `TestRunTakesTheOnlyInstanceOfADeadHost` in `test/workloads`.
