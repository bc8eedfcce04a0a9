# An ACME key file on a hung volume blocked every reload and the agent's start

**Found by** an independent tester of the agent and its interfaces (script `clients5-hung-acme-key-stops-agent`).

**How it showed.** Another instance's change had no effect, and a restarted agent started no instance.

**Cause.** An update read every instance's key and user in turn, without a timeout.

**Fix.** The reads are concurrent. After 2 s the instance keeps its previous setting and is unready, and the result is applied when it arrives. See [hung volumes](../../hung-volumes.md).

**Cost.** None.

**Test.** `agent.TestHungKeyFileBlocksNoStartOrReloadAndIsAppliedLater`, and `agent.TestHungRevocationFileBlocksNoOther` for the stored CRL.
