# A server that a reload command had started died at its first output

**Found by** an independent tester of hosts.

**How it showed.** The server exited on SIGPIPE about a second after each reload, and the agent was ready.

**Cause.** It inherited the pipe for the command's output, whose other end the agent closed a second after the command's exit.

**Fix.** If the pipe is still open then, the agent gives it to a `cat` process that discards the rest and ends with the server.
Where there is no `cat`, the agent reads it itself.

**Options that lost.** Reading only in the agent would kill the server at the agent's next restart. An unlinked file would grow
with the server's log.

**Cost.** One idle process for each such server, whose output is discarded.

**Test.** `TestDaemonOfAReloadCommandCanWriteToItsOutput` in `internal/agent`.
