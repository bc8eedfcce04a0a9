# A host that returned with only Go programs stayed in `_down`

**Found by.** An independent tester of [sender IDs](../names/names-shared-host-heartbeats.md). No release had this bug.

**How it showed.** A host was marked down, and a Go program replaced its agent. The endpoints resolved, and `_down` listed the host indefinitely.

**Cause.** Only a request without a sender ID cleared the host's mark.

**Fix.** A request with a sender ID clears it if no endpoint follows it. Clearing it earlier would restore the endpoints of the dead agent.

**Cost.** The mark stays until the first request after the agent's leases, within the documented two certificate lifetimes.
Until then each request with a sender ID reads the host's leases.

**Test.** `TestProgramClearsAHostMarkThatNoEndpointFollows`.
