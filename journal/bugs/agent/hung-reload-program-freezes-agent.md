# A reload program on a hung volume froze the whole agent

**Found by** an independent tester of the agent and its interfaces (script `clients5-hung-reload-program-freezes-agent`).

**How it showed.** At that instance's next renewal DNS and the status listener fell silent, and other certificates expired.

**Cause.** Go starts a process with `vfork`, and cannot preempt that thread until the child's `execve` has loaded the program. The next garbage collection stopped every goroutine while it waited for that thread.

**Fix.** The agent starts its own executable as a launcher, which enters the directory and executes the command. A `stat` beforehand can be answered from the kernel's cache, and a container may have no shell.

**Cost.** Each reload command first starts the agent's executable.

**Test.** `agent.TestBlockedReloadProgramDoesNotStopTheGarbageCollector`, which blocks `execve` with a file lease.
