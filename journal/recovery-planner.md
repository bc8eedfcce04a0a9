# Planning a recovery

## Problem

`septet recover` built its request from the members' status pages, and the simulator had a second, simpler planner, so the simulator never tested the
command's rules. The command also decided whether anything was lost by counting survivors: with four of them, no quorum consists of learners, so "nothing can be lost".

That argument assumes that survivors tell the truth. I reproduced the counterexample with the released command, on real processes. r6 and r7 are down, and the other five commit a
certificate. r1 to r3 lose their data. r4 and r5 lie, which needs no special program: they restore copies of both of their directories. `septet recover`, without flags,
exited with 0 and printed `r1, r2, r3 accepted the recovery to size 59`. The committed entries from 59 on were replaced, although each learner's key directory showed the larger size.
The test is `dataloss.TestRecoveryDoesNotForkWhenLiarsDenyCommittedEntries`.

## What decides a loss

A quorum has executed every confirmed entry, and stores that size in its key directory first. Any two quorums share a correct member. So if any quorum reports sizes of at most S, nothing
above S was confirmed, whoever lies. The planner takes the least such S. If it is not above the kept tree, the plan is lossless. Each signer checks its own size again, so a wrong planner can only fail.

| Option for the bound | Result |
|---|---|
| The largest report | One liar makes every recovery a loss of 2^63 entries. |
| The third largest, as before | Right with seven participants. With five, two denying liars and a lagging member hide the one honest holder. |
| The least that covers a quorum | Safe. But liars can report small sizes, be counted in that quorum and then refuse to sign. |
| The same, extended to every report within 4,096 | **Chosen.** Honest members differ by a few batches, so all of them can sign, and a liar adds at most 4,096 padding entries. The extension never crosses the 65,536 at which the root would be replaced. |

With five participants a liar is in every quorum, and can block the recovery in any case. It must not also get the admins to sign something ruinous, so a size
that exceeds the third largest by more than 65,536 is refused.

The generation has the same problem, and my first two answers were wrong. With any constant limit, absolute or above the third largest report, the liar claims the limit itself. The honest members sign the limit plus one, the liar
withholds its signature, and from then on honest members are the implausible ones. The limit is now the Unix time in seconds. No cluster gets near it, and it moves on by itself.

## Why one liar can block five participants

Two absent members and a liar are three faults. No rule can finish without that liar: four signers share only two members with a quorum, and both may be liars, so a link
could omit a confirmed entry or compete with another link. The correct members cannot tell that execution from the one with a single liar. The recovered cluster would
also need its vote and its key share for every head. The recovery completes as soon as one absent member starts with its key directory, even without its data.

## What is kept

The plan keeps the largest decided tree that more than f participants hold. Three earlier faults shape the rule.

| Fault | Rule |
|---|---|
| A liar claims a head whose entries are lost, and no learner ever reaches it. | More than f must hold the tree. |
| Taking the third largest then drops the entries of one slow, honest holder. | A loss is refused while any participant claims more. The admins must abandon it by name. |
| A liar gives the learners a snapshot of a lost head and no entries. | A member with gaps in its log confirms a tree, but is no source of it. |

## Flags

Flags are permissions: `--accept-loss` gives a lossless plan if one exists. Before, it forced a truncation, and the runbook had to say "always try without it first".

A lossless plan needs no `--abandon` for unreachable members, since it proves that they hold nothing confirmed. A loss needs it, because they may hold the missing entries. `--abandon` and `--out` used to imply
a loss of some kinds. Now only `--accept-loss` does, so that one flag in a shell history or a review means one thing.

## Structure

| Option | Result |
|---|---|
| Callbacks on the event loop, like the host | The simulator could run it, but three nested polls become a state machine for no gain. |
| A pure function from reports to a plan | The polling, the chain exchange and the submission would still be written twice, and most of the old bugs were there. |
| Straight-line code over `Network.CallAll` | **Chosen.** The simulator implements that call by running virtual time, and the unit tests by a loop over fake members. |

The command does not use the host's connections. Those authenticate only members of the latest epoch, and a recovery may need the signature of a member that a lost boundary added.
One survey is three rounds of calls. A machine that is down would cost a timeout in each, which is more than the command's default of 8 s, so an address that fails is skipped for the rest of that survey.

A member that signs stops voting. The submission therefore surveys first, and asks nobody if the log has grown, a quorum votes again or the lost entries are back.
