# How much the consensus tests can see

## Problem

A simulator that finds nothing may be unable to find anything. We measured it by breaking the core.

## The checker

A fork rarely reaches two correct members' outputs, so the checker counts a slot as decided as soon
as the correct commit votes plus all liars would make a quorum.

The first run failed about 2% of 2,000 seeds with "member equivocated". We suspected the leader's slot
assignment after a restart. The checker was wrong: a correct member relays a new view that contains a
liar's forged, unselected certificate, and the checker attributed the forged signatures to the relaying
member. It now counts only votes whose signatures verify.

## Mutations

Each row is one deliberate bug, run against seeds 0 to 99 and the directed tests.

| Mutation | Failing seeds | Directed test fails |
|---|---|---|
| Votes released before fsync | 100 | yes |
| View change omits certificates | 45 | yes |
| Quorum one smaller | 15, then a panic | yes |
| Commit record not restored | 8 | yes |
| Decisions not relayed | 2 | yes |
| Lowest view wins | 0 | yes |
| Claimed checkpoint slot trusted | 0 | yes |
| Selected certificates not verified | 0 | yes |
| Duplicate view changes accepted | 0 | yes |
| Leader does not fetch payloads first | 0 | yes |
| New view not relayed | 0 | yes |
| Compaction drops the certificate's payload | 0 | no; added one |

A hundred seeds find the shallow bugs only. Rules that matter only under a lying leader, or after
two view changes on one slot, need directed tests, and the model checker covers "lowest view wins".

## Sweep

Seeds 1,000,000 to 1,099,999 passed without a failure (`-seed 1000000 -seeds 100000`, 100 CPU
minutes). Given the table above, that is evidence about crashes, loss and partitions, and weaker
evidence about a lying leader. We did not measure how many seeds find the other mutations.

## Models

The first epoch model tracked every member's votes in slot 2 and its epoch, and spin did not finish
in 2 minutes. Assuming that those certificates exist as early as possible only adds executions, and
gives 2,529,525 states. Two views would be smaller but cannot tell the highest view from the lowest.
Both models and all seven mutants take 29 s on a loaded machine.

The freshness mutant worth knowing is `MEMBERSHIP_BEFORE`: for a boundary head, attestations by the
members that signed it prove nothing, because the next epoch commits without a quorum of them.

## Sizes of the models

| Model | Property | States | Mutants that must fail |
|---|---|---|---|
| `epoch.pml` | Agreement across three views and an epoch boundary | 2,529,525 | 4 |
| `freshness.pml` | A head accepted as fresh covers every head committed before the nonce | 776,492 | 3 |
| `recovery/` | An [admin recovery](../docs/protocol.md#admin-recovery) loses no head without a signed loss, undoes no control record, and can always complete | 7,055,109 | 24 |
