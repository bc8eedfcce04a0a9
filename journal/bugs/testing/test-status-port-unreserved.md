# A test of the agent lost its status port while the agent started

**Found by** a developer, in 1 of 49 runs of `internal/agent` with the race detector on a busy machine. `TestStartOutlastsAHungRead`,
whose agent binds the port after 10 s, failed with `bind: address already in use`, despite the fix of test-status-port-in-use.md.

**Cause.** The fixture relied on a connection in TIME_WAIT to reserve the port. If a forked child has copies of both ends, they close
in the child's order, and TIME_WAIT may fall to the dialling end. The kernel can then assign the port again. The socket that took
the port in the failed run was not identified. A wrong guess was an overflow of the TIME_WAIT table: its counter was 0.

**Fix.** The connection stays open until the test ends.

**Test.** A separate program with the fixture's steps and three goroutines that start processes left 11 of 10,500 ports unreserved
with a closed connection, and none with an open one. It is not committed.
