# An agent that reaches only relays misses a recovery

**Found by** an independent tester of the core, in a record of clients under repeated recoveries with a loss.

**How it showed.** In 3 of 18 restores, an agent that was cut off from the replicas refused lookups for 45 s while its relay was ready.
It resumed once it reached a replica. Each of those restores had dropped key rotations.

**Cause.** From the code: the client applies a recovery record before the links that lead to its epoch, and ignores it.

**Wrong guess.** That the agent had already asked the relay in its epoch. Pausing the agent across a recovery shows the bug only in 17dd522;
the agent must also miss a dropped rotation.

**Fix.** None yet.

**Test.** `test/knownbugs/restore-relay-client-misses-recovery.py`, an expected failure.
