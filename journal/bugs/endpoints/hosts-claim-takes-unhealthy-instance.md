# `septet run` took the instance of an unhealthy process

**Found by** an independent tester of the agent (`hosts-claim-takes-unhealthy-instance`).

**How it showed.** The command started with a second certificate for the instance of a Go program that was warming up.

**Cause.** The agent's lookup took every withdrawn endpoint for a dead one, and could not see a process without an address.

**Fix.** The state machine decides, with an [exclusive Issue](../../exclusive-claims.md).

**Cost.** It needs state version 5. The instance of a live process without an address is now refused too.

**Test.** `TestExclusiveIssueIsRefusedForAnInstanceOfAnotherAuthor` in `internal/state`.
