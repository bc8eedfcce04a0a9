# Seeded bugs that passed their named tests

**Found by** a run of all [seeded bugs](../../seeded-bugs.md) before the release, which left two survivors. A new run of all 54 found a third.

| Bug | Why it survived | Change |
|---|---|---|
| quorum of four | The two sides of an equivocation exchange votes, have evidence within a round trip and replace the leader before the rival batch is decided. | `EachBehaviour…/equivocate/2-with-a-partition` separates the honest sides for 300 ms. With the bug, r6 forks at index 63. |
| one refusal starts a snapshot download | A later rule starts no download unless more than f sources hold the goal, and the test showed the replica only the two liars. | A second case adds one honest source whose replies are lost. |
| a member without shares counts as healthy | The condition had gained a second term, which the replacement left in place. With both terms removed, only 2 of 12 operator histories fail, none of them among the three that the test runs. | The replacement removes the whole condition, and the named test is `sim.MembersWithoutSharesAddNothingToTheMargin`. |

The existing cases are unchanged. The earlier guess for the second row, that every source gets a turn first, was wrong.

A run after the other fixes found two more. Existing tests catch both, and are now their named tests.
With "a view starts without a recovery's survivors", probably the [wait for a batch's holders](../recovery/recovery-drops-executed-batch.md) keeps the test's batch.
Why the test of log age passes with "proposals are prepared out of order" was not traced.

Three bugs were added for tests that were [restored](weakened-fault-tests.md) or [new](simulator-wrong-seeds.md).
CI still checks only that each replacement applies, since each bug needs its own build.
