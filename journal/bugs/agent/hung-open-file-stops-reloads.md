# A file that was open on a hung volume stopped every reload command

**Found by** an independent tester of the agent (script `fix5-hung-open-file-stops-reloads`). 717bba9d has it too.

**How it showed.** A FUSE volume hung while the agent read an ACME key from it. Another instance got its files, and its reload command had not run after 45 s.

**Cause.** A child inherits every descriptor, and `execve` closes them. Each close waits for the volume's flush.

**Fix.** The agent starts a reload server before it opens any workload's file. That process gets each command's directory as a descriptor, which needs no flush, and starts the command.
It ends with the agent, and the next command replaces one that was killed.

A thread with a descriptor table of its own (`close_range` with `CLOSE_RANGE_UNSHARE`) lost on paper: the Go runtime may use its poller's descriptors on any thread.

**Cost.** One more process for each agent. A kill of the agent now ends its running reload commands, as a stop always did. A server that is killed while a volume hangs cannot be replaced until that returns.

**Tests.** `agent.TestParentOfAReloadCommandHasNoFileOfTheAgent`, `agent.TestKilledReloadServerIsStartedAgain`.
