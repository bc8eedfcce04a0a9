# After a reboot, an endpoint rejoined without a successful probe

**Found by.** An independent tester of the agent and the Go client.

**How it showed.** A host was marked down and its agent returned before the workload answered. DNS gave the dead endpoint for 12 s, although
every probe timed out.

**Cause.** Clearing the mark restores each endpoint with its last logged health. The first sync cleared it, and so did the registration of
any other instance.

**Fix.** An agent that finds its host marked first registers as unhealthy each checked instance without a result, in requests that do not
clear the mark. MarkHostUp and other registrations wait for that, for at most 3 s.

**Options that lost.** Looking up the membership before the first probe races with the clearing. Doing all this before the instances start
would delay the Workload API during an outage.

**Cost.** An agent's first registration waits for its first sync, for at most 3 s.

**Test.** `TestDeadHostsLeaveDNSAndReturn`.
