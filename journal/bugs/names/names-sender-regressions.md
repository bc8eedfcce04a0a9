# Sender IDs broke reboots, recoveries and paused programs

**Found by.** An independent tester of [sender IDs](names-shared-host-heartbeats.md). No release had these bugs.

**How it showed.**

1. After a short reboot, endpoints whose registration the rate limit delayed left DNS.
2. A rebooted agent took 34 to 41 s to remove an instance. After a power failure of most hosts its new address was still refused after 75 s.
3. After a recovery, an agent's repeated withdrawal was refused: the backup had its ID from before a reboot, or state version 2.
4. The new process of an overlapping restart was paused for 30 s. When the old one exited, the endpoint left DNS until the next renewal.

**Cause.** In 1 to 3, an agent had an ID, which a reboot changed. In 4, a mark deleted the standby and with it the mark, so the process never noticed.

**Fix.** An agent has no ID, and follows the host's mark as under state version 2. The log refuses no takeover. A mark no longer drops or promotes
a standby: an endpoint is down while its sender and all standbys are marked.

**Cost.** [A cloned host](names-cloned-host.md) replaces the original's endpoints again. After a program restarts, `_down` and
`septet_replica_hosts_down` include its previous process until the first renewal after that process's lease would have ended.

**Test.** `TestMovedAgentChangesAndWithdrawsItsEndpointsWithoutARefusal` on real processes, `TestPausedProgramKeepsItsEndpoint` and
`TestCrashLoopDisplacesNoRunningProgram`.
