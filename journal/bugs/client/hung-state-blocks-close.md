# A hung state directory blocked `Client.Close` and the agent's shutdown

**Found by.** A reader of [the timeout for saves](../agent/hosts-hung-state-stops-agent.md).

**How it showed.** With a FIFO as the state file, which blocks the save's read, an agent still ran 35 s after SIGTERM.

**Cause.** `Close` wrote the state file on its caller's goroutine, and waited for the relay file's write as for any background task.

**Fix.** It waits at most 15 s for both together, and then logs a warning. That agent now exits after 15.1 s.

**Options that lost on paper.** The 5 s of `saveWithTimeout` would lose the last save on a slow disk, and a queued save may have used
them up already. With 30 s, systemd would send SIGKILL first. A timeout for all background tasks would hide a task that ignores `Close`.

**Cost.** A program that exits after `Close` loses a save that takes over 15 s, and keeps the previous file. [Commands wait longer](../commands/command-exits-before-state-file.md).
A write that the kernel cannot interrupt, as under `fsfreeze`, should still delay the exit of the process. That was not tested.

**Test.** `TestCloseWaitsForASlowWriteAndNotForAHungOne` in `client`.
