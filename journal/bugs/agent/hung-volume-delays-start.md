# A hung volume delayed a starting agent by 10 s for each 32 of its instances

**Found by** an independent tester of the agent and its interfaces (script `hosts-hung-volume-delays-start`).

**How it showed.** With 200 instances, another got its certificate after 63 s, and the status listener opened after 73 s.

**Cause.** Each hung read held one of 32 slots for its timeout, and the listeners waited for all starts.

**Fix.** Starts run in a queue that tolerates stalls, and the listeners open after at most 4 s. See [hung volumes](../../hung-volumes.md).

**Cost.** In a long start, `/readyz` and the sockets answer while instances are still starting.

**Test.** `agent.TestBlockedInstancesStopNoOtherOnTheirDevice`.
