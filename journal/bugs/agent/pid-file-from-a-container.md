# A pid file from a container made the agent signal its own process 1

**Found by** an independent tester, with nginx in its own PID namespace.

**How it showed.** nginx wrote `1` to `pid_file`. The agent sent SIGHUP to process 1 of its own namespace and stayed ready, and nginx served an expired certificate.

**Cause.** A process ID means something only in one namespace, and the file does not say which.

**Option that lost.** Searching `/proc` for a process with that inner ID matches every container.

**Fix.** [The agent sends no signals](../../agent-refusals.md). We then looked for every other value that changes its meaning at a namespace's border.

| Value | What went wrong | Now |
|---|---|---|
| The caller's user and group | In a user namespace the kernel reports all unmapped processes as 65534, so `user = "nobody"` gave its key to all of them. | refused there |
| The owner of a link's directory | An agent that ran as 65534 took each unmapped owner for itself, and followed that link. | not trusted |
| A configured ID that the namespace lacks | No caller could match, and the agent was ready. | refused |
| IDs from 2^31, which subordinate ranges use | They were looked up as names. | accepted |
| `/proc/PID/root/...` | The link's text is `/`, so the files went into the agent's own file system. | refused |
| Two paths that a bind mount joins | Both instances wrote one directory. | [claims](start-reassigns-shared-directory.md) |
| The agent as process 1 | Orphans of reload commands stayed zombies. | reaped while no command runs |

The agent cannot see what a reload command does. One that signals a container's pid file from outside has the old fault, and the manual says so.

**Tests.** `TestContainers` in `test/workloads`; `TestOverflowIDIsAmbiguousUnlessEveryIDIsMapped` and `TestDirectoryInTheRootOfAProcessIsRefused` in `internal/agent`.
