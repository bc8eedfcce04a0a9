# A credential whose read timed out was never used

**Found by** an independent tester of the agent's deliveries, as a lead from the code. A test confirmed it.

**How it showed.** A volume hung for more than 10 s at the agent's start. Without a quorum its instance had no certificate after the
volume had returned, although the files held a valid one.

**Cause.** The start gave up on the read, and discarded its result.

**Fix.** The read leaves its credential with the instance. One that still has no certificate restarts and inherits it, as after a reload.

**Options that lost.** Repeating the read would restart an instance for ever on a volume that always needs more than 10 s.

**Cost.** None.

**Test.** `TestCredentialIsAdoptedWhenAHungReadReturns` in `internal/agent`.
