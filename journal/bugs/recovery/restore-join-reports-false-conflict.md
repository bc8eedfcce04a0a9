# A join that waits for a recovery reports a false conflict

**Found by** an independent tester of the core, in a record of clients under repeated recoveries with a loss.

**How it showed.** One `host join` was rejected because the token's tree of size 65 was no prefix of the tree of size 2800. The recovery had kept 2,729 entries.

**Cause.** `checkPinnedTree` keeps the head that it read before the recovery dropped it.

**Fix.** The check restarts if a verified recovery drops its head. Before state version 3, which pads the log, it could otherwise wait until its timeout.
The record exists only once the recovered epoch has ended, so after a conflict the check also waits up to 2 s for a larger head, and repeats once if the head has changed.
A later join would check that head too. Repeating until the head is stable was rejected, since a true conflict would never end on a busy cluster.

**Cost.** A true conflict is reported up to 2 s later.

**The remainder.** A false one remained if the recovered log stalled for those 2 s at exactly the dropped size, before the record existed. Now that a recovery is
[a link](../../hosts-after-a-recovery.md), every member that contradicts the head has it. The check asks for the chain once and needs no wait (`client.EnrollWithADroppedHeadReportsNoConflict`).

**Other commands.** `cert verify`, `cert issue`, `name deregister` and `crl` gave the right result when they waited for the same kind of recovery.

**Test.** `client.EnrollAcrossARecoveryChecksTheRecoveredLog`, which got the conflict and the timeout without the fix. The tester's script joins.
