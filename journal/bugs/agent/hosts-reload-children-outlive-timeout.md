# The children of a reload command outlived its timeout

**Found by** an independent tester of hosts.

**How it showed.** A hung program in a reload script still ran beside that of the retry, and each retry added one.

**Cause.** The timeout killed only the direct child.

**Fix.** The command has its own process group, which a timeout or the stop of its instance kills. After the command's own exit
the group is left alone, since it may hold the server.

**Cost.** A server that the command has started in its group ends too if the command is interrupted. The reload is then repeated.

**Test.** `TestInterruptedReloadCommandLeavesNoChild` in `internal/agent`.
