# The agent did not restore the name of an unhealthy instance

**Found by.** An independent tester of the connectors.

**How it showed.** After `instance deregister`, an unhealthy instance's own name gave NXDOMAIN for the 100 s observed, and the agent
reported nothing.

**Cause.** The check expected no endpoint for an unhealthy instance, and looked only among the members.

**Fix.** It also compares the withdrawn record, unless the Identity itself has deregistered: under state version 1, or after the host lost
its grant.

**Cost.** One more record in each check of an unhealthy instance.

**Test.** `TestCheckEndpointComparesOwnNamePortsAndAliases`.
