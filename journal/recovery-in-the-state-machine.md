# Applying a recovery link in the state machine

## Problem

Under state version 3 the state learned of a recovery only afterwards. Members logged the loss as a request, and then voted on what the dropped
branch had changed: its lifetime, its last member ID, a retired root, a later sharing. Those five tallies had about 700 lines, and each left a window
between the recovery and the third vote. In it the replicas served a retired root, or gave a new member a used ID. The CRL listed at most 165,000
lost serial numbers, and the others stayed valid.

A [recovery link](recovery-as-a-link.md) carries the latest control record, so the state needs no vote. It remained to decide how the log takes it.

## Decisions

| Question | Chosen | Lost, and why |
|---|---|---|
| When does the state change? | In the first batch of padding; the last only ends the epoch | In the last batch, or in the first ordinary one. A second recovery may keep a tree that ends inside the padding, and would then lose the first one's revocations. That needed a record of the pending loss, in the encodings of versions 1 to 3 too |
| The CRL of the recovery's batches | None. The name trie announces a number that no CRL has | Publishing one. It would be dated at the kept tree and often expired, and the padding must end at a signed size. Leaving the kept CRL in force would serve a retired root |
| Extra roots in the control record | Their hashes; a kept one without a hash is removed | The whole roots: 8 × 28 KiB, against 64 KiB per entry. Leaving them out: a lost removal would trust another CA again. A lost addition must still be repeated |
| Indexes and deadlines in the control record | None. The bundle gets an unused version, an unpublished root is logged again, and a rotation restarts its step | Adopting them. The index of a lost root entry is padding, from which no share can be derived. A deadline changes with ordinary renewals under version 3, and each change costs a write to the key directory |
| How long a lost serial stays listed | A lifetime of log age plus a margin, and until a lifetime after the plan's `LostTime` | Log age alone, which a branch that was dated ahead outlives |
| Old rules | The files named `legacy`, without their queries | Deleting them. Stored logs replay through them |

The first design made every change of the control record end an epoch, with the record's digest in the membership. Resharings would then have needed
the slow quota of key rotations, or two liars could add 105,000 links a year. Since a member stores the record before it cosigns instead, the quota is unchanged.

The end of a longer lifetime is the one log age in the record. If the mirror is much older than the reduction of the lifetime, the lost serial numbers
stay listed, and a rotation waits, for that difference too. That errs on the safe side, and `septet root activate` ends the wait.

## Key directories of versions 1 to 3

They have no control record, only a sharing and a few high-water values. `MergeLegacyControl` compares keys instead of root IDs, since two branches
may give one ID to two keys. A root whose key the later sharing lacks is retired. If none survives, the surviving key has no certificate in the kept log,
and so becomes a [replacement](root-replacement.md).

## Wrong guesses

- The state first refused a plan whose epoch was below that of the kept membership. But consensus may have decided a boundary whose link nobody holds. A quorum
  then signs a recovery of the same epoch, and every member would have stopped on it. The test is now on the kept seal's epoch.
- A rule that a lossless plan must keep the admins looked like free evidence for auditors. Any refusal in the state comes after a quorum has signed, though,
  and stops the cluster. The [auditor](auditing-recoveries.md) checks the admins instead.

## Checks

`TestRecoveryAdoptsTheRootsAtEveryStepOfARotation` recovers from each of nine steps of a rotation and a replacement to each later one.
`FuzzRecoveryKeyState` requires that whatever `CheckControl` accepts executes and restores. `TestLogsOfVersion3Replay` replays 137 logs that the released state machine wrote.
