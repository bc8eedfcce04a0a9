# An agent's start removed an endpoint that a command had registered

**Found by** an independent tester who followed up on known bugs (`followup-agent-start-releases-command-endpoint`).

**How it showed.** An instance without an address left the configuration of a stopped agent, and `septet name register` gave it an endpoint. That left DNS 6.5 s after the agent's start.

**Cause.** A command deletes only the registrations that have an address. The remaining one made the agent's `Release` end the whole lease.

**Fix.** From state version 5, the `Release` of a process never removes a command's endpoint or its lease. Deleting every registration at the command lost on paper: a running
agent would take its own again, and a later removal would have the same effect. So did comparing the times of the two requests, since each renewal would put the endpoint at risk again.

Under version 4 the bug remains. The listing does not show a command's endpoint, and a lookup before the `Release` could be outdated.

**Cost.** None.

**Test.** `TestReleaseOfARegistrationWithoutAnAddressKeepsACommandsEndpoint` in `internal/state`.
