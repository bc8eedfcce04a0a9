# The agent held the whole output of a reload command in memory

**Found by** an independent tester of hosts.

**How it showed.** 256 MiB of output raised the agent's peak from 28 MiB to about 1 GiB.

**Cause.** `CombinedOutput` buffers everything, although the error quotes 500 bytes.

**Fix.** The agent keeps 500 bytes and discards the rest. The peak stays at 28 MiB.

**Cost.** None.

**Test.** `TestOutputOfACommandIsBounded` in `internal/agent`.
