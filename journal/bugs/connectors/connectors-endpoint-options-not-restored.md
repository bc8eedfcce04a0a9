# The agent did not restore named ports

**Found by.** An independent tester of the connectors.

**How it showed.** After `name register` with the same address, the SRV name of a port gave NXDOMAIN for the 100 s observed, and the agent
was ready.

**Cause.** The check compared only the address.

**Fix.** It also looks up each port and alias. Names do not show whether an endpoint is monitored, and the subset of an alias of more than
48 endpoints may omit the instance, so the loss of only those is repaired by the next renewal.

**Options that lost.** Reading the instance's record from a replica would show everything, but costs 5,000 calls a second at 160,000
instances.

**Cost.** One more sync in a batch of checks for each port or alias of an instance.

**Test.** `TestCheckEndpointComparesOwnNamePortsAndAliases`.
