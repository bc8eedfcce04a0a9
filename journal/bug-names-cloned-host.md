# A cloned host replaced the original's endpoint

**Found by.** A reviewer of the known issues.

**How it showed.** A clone with the original's host key and instance IDs registered its own address, and the log accepted that.
The agents [detected the conflict](endpoint-conflicts.md) and became unready, and the endpoint alternated between them.

**Cause.** Nothing that the cluster received distinguished a clone from the original after a restart with a new address.

**Fix.** The [sender ID](bug-names-shared-host-heartbeats.md) does. Until an endpoint's agent is marked down, state version 3 refuses every change
or removal by another agent, and another IP address from any author. The refused agent reports that, gets its certificate without the address,
and repeats the request every 2 s for a minute, and then every 30 s. A restart in the same boot keeps the ID, and is never refused.

**Options that lost.** Clones share a stored ID or the machine's ID. A random one would delay every restart of an agent. If an identical registration
transferred the endpoint, a clone would own it from its first boot, so it only makes the clone a standby.

**Cost.** An agent that has moved or rebooted changes an endpoint, its health included, only once its predecessor is marked: 24 s after that
died, on real processes. `septet name register` cannot give a running agent's instance another IP address.

**Not covered.** A copy of a running machine's memory has the same boot ID. A Go program's endpoint goes to the last process that changes it,
as an overlapping restart needs. An endpoint from before state version 3 is protected from its next renewal or its agent's next start.
The agents still detect such conflicts.

**Test.** `TestClonedHostReplacesTheEndpointOnlyOfADeadOriginal` in the simulator, `TestOnlyItsAgentChangesAnEndpointUntilItIsMarked`, and
`TestProcessesWithOneHostKeyKeepOnlyTheirOwnEndpoints` on real processes.
