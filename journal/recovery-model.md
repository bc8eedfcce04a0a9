# An exhaustive model of the admin recovery

## Problem

Four repairs of the earlier recovery had each left a narrower bug, and all were found by reading or by random histories. The first design of
[the link](recovery-as-a-link.md) had passed a model of three of its rules (189,946 states), and a second reading still found four holes in it.
That model had no liveness, key erasure or membership change. So I modelled the whole design before it was implemented, and again as it was implemented.

## Options

| Option | Result |
|---|---|
| Promela, like the other two models | Not tried. Chains and logs are trees of unbounded shape, and the liveness check runs a whole recovery from each state. |
| Go, with strings for chains, as in the first model | Not kept: a state must be hashed millions of times. |
| Go, with interned trees and chains, 64-bit state hashes and symmetry of the members | Chosen: `model/recovery`. |

It has four members, of which one signs anything, and a fifth machine for a replacement. The admins sign any plan. Each state is checked for:

- an order of all complete chains, and no dropped epoch that has a head;
- no head lost without a signed loss, no index used again, no revived branch, no undecided batch, and no undone control record;
- liveness: with a silent liar, the correct members complete a recovery from the oldest mirror, and a lossless one if they hold every entry. They still have its keys and shares;
- a member that has signed an abandoned plan votes again if the cluster continues.

| Bounds | States in CI | With `-deep` |
|---|---|---|
| `losses`: two entries, two generations, three plans | 664,067 | 9,738,257 |
| `keys`: a resharing and a key rotation | 471,141 | 2,207,696 |
| `three-plans`: a key rotation and three plans | 456,329 | |
| `members`: a replacement | 1,759,783 | 21,256,870 |
| `three-generations`: a replacement, and only plans that keep nothing, one for each generation | 10,219,052 | 29,319,215 |
| `three-generations-of-shares`: the same with a resharing | 74,670 | |
| `old-key-directories`: no recorded sizes | 217,677 | 1,228,329 |

Each of 24 weakened variants fails, after 1 to 11 steps; `go run ./model/recovery -traces` prints them. `three-generations` is the longest check, at about 2 minutes of one core on a loaded machine.

## What it found

In the first design, with fresh keys and an epoch for each control change:

| Execution | Rule |
|---|---|
| Three of the four known holes. The fourth is a quota, which the model lacks. | As proposed. |
| A member erases its key at a link, and a higher generation drops that link. | Erase only what no later link can name. |
| A member signs a recovery link with other members, and then one of a higher generation without them. | The signature counts like the cosignature of a boundary. |
| A new member has no size of its own, and signs away the boundary that added it. | A plan covers the start of the epoch that it ends. |
| One member signs an abandoned plan, and never votes again. | A head above the plan ends the promise. |
| That head was cosigned by programs that recorded no size, so the plan can still complete. | Only a head of state version 4 counts. |

In the design that was built:

| Execution | Rule |
|---|---|
| A member signs a large plan and then a small one. A head between the two releases it, and the large one completes below a later head. | The promise keeps the largest size. |
| A member signs generation 2 with new members, receives the link of generation 1, forgets them, and signs generation 3. That drops a head of generation 2. | It keeps the promised members across lower links. |
| With that rule, three members keep their record, and four hold that of the lower link at a larger size. Neither side signs the other's plan, for good. | The kept record ranks at the start of the generation. |
| The lower generation changes the control record, and the promised member can never accept it. | A head of a later generation than the plan's parent ends the promise. |

The last two rules left [a deadlock with three plans](bugs/recovery/promised-members-conflict-with-a-later-record.md), which the larger bounds showed. I had first proposed that a plan lists
every promised membership and needs a quorum of each, and had put that aside because it changes the link's format and every verifier. It is now the design, and the record is no longer carried.
A head of a later generation still ends a promise, but only to release the member sooner.

Rules that proved unnecessary:

- The root beside the executed size. Every kept tree is proven decided, so sizes gave the same 211,794 states. The root remains for a learner's execution report.
- Taking the control record from an ordinary link. A plan with earlier members needs their quorum, which includes a cosigner of the change.

## Wrong guesses

- I reported a sixth hole, in which a cosigner of a boundary signs a plan with the old members. It existed only in the first design.
- The variant that erases at a link passed at first, because the model let a later link undo an erasure. A variant that passes is a reason to check the model.
- Three generations with every kept tree did not finish in 2 minutes. The executions that need three do not depend on the kept tree.

## Limits

Consensus, the planner and the learners' nonces are not modelled; the [simulator](recovery-tests.md) covers them. Liveness assumes that each head can still be learned,
and that the admins name the right member when only one has the latest control record. A lossless recovery also needs more than f reports of the kept tree, which the model grants.
