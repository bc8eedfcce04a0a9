# A reload command under setsid lost its exit status

**Found by** an independent tester of the agent's deliveries, as a lead from the code.

**How it showed.** `setsid` forks and exits with 0 if it leads a process group, so a failed reload would count as done and not be repeated.
A test confirmed that the command led a group.

**Cause.** To kill a command's children at the timeout, the agent made it the leader of a new group. A leader cannot call `setsid(2)`.

**Fix.** An idle `cat` leads the group, and the command joins it. The timeout kills that group, the command, and a group that the command has
created. On a host without `cat` the command leads the group itself.

**Options that lost.** Walking the process tree misses orphans, and differs between systems.

**Cost.** One more process during each reload command.

**Test.** `TestReloadCommandLeadsNoProcessGroup` in `internal/agent`.
