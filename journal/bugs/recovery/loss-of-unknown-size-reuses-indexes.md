# After a loss of unknown size, agents kept the replaced root and the auditor reported a fork

**Found by** an independent tester of recovery, on real processes.

## Symptom

The key directories recorded no log size, as those of ef92d7e do. The log had 188 entries, and a mirror of 61 was restored with `--accept-loss --replace-root`.

| Who | Result |
|---|---|
| A running agent | It kept the retired root and the dropped CRL, and refused every lookup: `replica's head has size 87, expected at least the resolver's 188`. |
| A restarted host | Its stored bundle no longer verified, so it fell back to the first root. |
| `audit --skip-members` with the dropped mirror and a later checkpoint | Exit code 6, with r1 to r4 as culprits. |
| A request file of the dropped branch | It committed again once the log had reached its size. |

## Cause

A recovery pads the log beyond the dropped branch, and hosts relied on that: a position was only a size, and the later of two CRLs had the higher index. But nobody can pad
beyond a size that nobody knows. The design allowed this case for serial numbers, by replacing the root, and the host's code had forgotten it.

## Fix

| Part | Rule |
|---|---|
| Heads, receipts and names | A position has an epoch, and the host applies the chain's own test: a later recovery has kept less. |
| CRLs and bundles | A dropped one ranks at most at the end of the plan's range. The first of the recovered log replaces it, and a kept earlier one still does not. |
| Sequence numbers | They return to the start of the new generation. |
| Requests | Each names the generation of its author's head, in no bytes while that is 0. A recovery that replaces the root supersedes the lower ones. Other losses keep the test by size, which logs of state version 3 need anyway. |
| The auditor | A head without a seal accuses its signers only once a quorum attests in the generation of the audited chain. A receipt now keeps its seal, so it needs no member. |

| Rejected | Why |
|---|---|
| Padding by a large constant | It only makes the fault rarer, and every replica and auditor stores and replays the padding. |
| Accepting any CRL while the held one is dropped | A liar could bring back the roots of any earlier time. |
| Three members' answers for the auditor | Two liars and a lagging member may all lack the link. |
| Raising the log's age beyond every request's expiry | It would also end each token and lease. |
| The time of the checkpoint | It needs correct clocks. |

**Cost.** With `--skip-members`, a bare checkpoint that contradicts the log gives exit code 4 in place of 6.

## Tests

`dataloss.AgentFollowsALossOfUnknownSize`, `state.RequestOfABranchOfUnknownSizeIsSuperseded`, `revocation.DroppedListIsReplacedByOneWithALowerIndex`, `audit.CheckpointFromAfterAnUnknownRecoveryAccusesNobody`
