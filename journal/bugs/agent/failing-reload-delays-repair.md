# Deleted files stayed missing for up to 30 s while the server was stopped

**Found by** an independent tester of the agent and its interfaces (script `clients5-failing-reload-delays-repair`).

**How it showed.** The server could not start in that time.

**Cause.** The periodic check skipped an instance with any delivery error, including that of its reload command.

**Fix.** It skips only an instance whose write has failed. The command keeps its backoff.

**Cost.** None.

**Test.** `agent.TestDeletedFilesDoNotWaitForTheBackoffOfAReloadCommand`.
