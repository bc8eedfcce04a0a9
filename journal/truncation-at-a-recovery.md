# Truncating the log at a recovery

## Problem

After three members have lost their data, two liars may be the only holders of committed entries. Those entries verify, so a
liar can give each participant another part of them. [Three rounds of rules](recovery-without-silent-loss.md#a-liar-that-holds-the-dropped-branch)
limited what a catch-up fetches, and these cases remained.

| Case | Result | Test |
|---|---|---|
| One of six participants received 250 dropped entries | The others decided those slots otherwise, and it stopped. | `sim.RecoveryUndoesBatchesFromALiar` |
| Three learners received a lost head's snapshot | All refused the recovery, since they could not read its tree. | `sim.RecoveryUndoesASnapshotFromALiar` |
| One member received the commit certificate of a dropped batch | It delivered a batch that no view change carried over. | `pbft.RecoveredEpochIgnoresADecisionOfTheDroppedBranch` |

## Options

Only the last was built.

| Option | Result |
|---|---|
| Keep whatever any participant obtains | A liar can supply a head after the others have prepared its slots otherwise. A snapshot without entries cannot be kept at all. |
| Fetch only what more than f peers hold | A learner needs the log to know the admins, and a restored mirror is one source. A liar's snapshot cannot be told from that. |
| Fetch nothing above the signed size after accepting | Necessary, but the liar acts before the admins sign. |
| Truncate once a new head contradicts the log | With five participants, that head needs the cosignature of the member that must truncate. |
| Truncate to the signed head on acceptance, and fetch nothing dropped afterwards | **Chosen.** Whatever a liar did before is undone. |

## Rules

`--accept-loss` puts the head into the terms. I first meant to use only the tree, but a liar can move every member to a later head after
the plan, and then nobody has the tree's cosignatures.

A named member stores the request, restarts within its process, truncates and then accepts. No component has to undo a batch in
memory, and a crash repeats the steps. A learner whose snapshot skipped the tree empties its log. A member that has executed a batch dated
after the recovery, or holds a later recovery, truncates nothing, so a liar cannot replay the request. An abandoned member keeps its entries.

An earlier reading rejected truncation because it must undo cosignatures. The record already excuses those as evidence, and the rollback
check now ignores them too.

A view change may carry a truncated batch over, and its head is then dated before the recovery like a dropped one. A member that
missed the decision fetches it once more than f peers that have accepted the recovery send that head.

In every recovered epoch, a commit certificate counts only once more than f peers have sent one for that batch. Commit votes count as
before, since they come from their signers' WALs. My first rule was that a member decides only with its own commit vote. Two abstaining
learners then executed nothing, and two survivors that voted without cosigning halted the recovery in 6 of 6 seeds.

This replaced the limit of 256 slots on a replay toward an unconfirmed head, so lagging survivors replay directly from two holders again.
The rule that protects a survivor's right edge from a snapshot stays, since a truncation cannot restore entries.

## Faults of the first version

- It checked the key shares against the executed log, which the truncation then shortened. After a power loss just after a resharing, the
  survivors held its activation without a head. All four deleted it, the learners had erased the earlier shares, and every later recovery
  was refused, with no liar involved. No member now deletes an activation (`sim.TruncationKeepsTheActivationOfASharing`).
- The operator's clock dated the recovery. One that is an hour fast would switch off the guard against replays for that hour, and outrank
  any later recovery. The date is now the median of the members' clocks.
- A liar could spread a signed recovery that was never used, because the volumes had returned. Every view change of the epoch then needed
  that liar. The survivors are now released by the first commit that is dated well after the recovery.
- The runbook advised the flag whenever a member might be compromised. That removed the refusal for missing entries from most recoveries.

## State outside the log

A second reading went through everything that a truncated entry may have changed.

| Fault | Rule now | Test |
|---|---|---|
| A survivor's WAL held votes of a dropped epoch, and it stopped whenever it began to vote. | Such a WAL is reset like one with a lost checkpoint. The reset voids those votes for the next epoch of that number too. | `sim.TruncationUndoesAnEpochInWhichSurvivorsHaveVoted` |
| A liar revealed a rotation after the plan. Its member erased the old key, and the others then deleted the new one. | Members repeat the command's check for rotated keys. | `sim.TruncationKeepsTheRotationOfAParticipant` |
| A liar spread an unused recovery before the next commit and withheld its votes. Without a learner, no command could replace it. | A pending recovery can be replaced by one without learner marks. | `sim.RecoveryWithoutLearnersSupersedesAnUnusedOne` |
| An empty learner checked a signed loss against the genesis admins, so retired keys made it ignore the whole log. | It first catches up if more than f members that have their data are ahead. | `sim.RetiredAdminsCannotRecoverAnEmptyLearner` |

For the third, releasing the survivors once a quorum claims to have its data would need no command. It was not built: a liar that
posed as a learner could make that claim, and a slow survivor's entries would be lost without the admins' signatures.

## The number of a dropped epoch

The epoch chain was thought to refuse every head of a dropped epoch. But the recovered branch uses that number again, with only one key
changed. One liar that had rotated its key in the lost entries could replay such a head just after the recovered epoch had ended. All five
participants then waited for its entries and reported `serving` (`sim.EpochAfterARecoveryIgnoresAHeadOfTheDroppedEpoch`).

| Option | Result |
|---|---|
| Sign the previous boundary in each vote and cosignature | Not built. Released clients verify cosignatures, and WALs hold votes. |
| Let only a learner's rotation end the recovered epoch | Not built. With four correct learners, five of the signers remain. |
| Refuse every head of a later epoch that is dated before the recovery | Not built. After a clock correction, a new member could never follow the chain. |
| Keep the rules for heads and commit certificates while the old keys and f liars form a quorum, for a minute after each start or new epoch | **Chosen.** The learners rotate within seconds, and a head that is wrongly ignored costs a minute. |

## Limits

The first four end with a step of the [runbook](../docs/runbooks/recovery.md#states).

- A recovery without `--accept-loss` truncates nothing, since a survivor's later entries may have been issued. A liar can still give members
  dropped batches (`sim.SecondRecoveryAfterALiarRevealsItsBranch`).
- A holder of such batches that is cut off until the others have continued stops, and must be emptied (`sim.MemberThatMissesATruncationRejoins`).
- A member checks a recovery against its own state. It must be emptied if that has a dropped resharing or other admins
  (`sim.SecondRecoveryAfterADroppedChangeOfAdmins`), or if it has none (`sim.SecondRecoveryAfterALearnerLosesALiarsSnapshot`).
- Members that have accepted a truncation ignore a resharing or rotation for which the others refuse it, and must be emptied
  (`sim.SecondRecoveryAfterOnlyLearnersAcceptATruncation`).
- A liar that obtains a recovery with `--accept-loss` can cause the signed loss until a later batch is executed, or until the members
  [hear that a volume has returned](bugs/recovery/known-k9-loss-after-volumes-return.md).
- If every correct member is a learner that lacks tiles, a liar chooses the head. The command cannot tell that from learners with a liar's
  snapshot and one correct survivor, so it only shows the range.
- A member whose rotation is in lost entries has erased its earlier key. Without five others, no recovery is possible.
  A restore from a mirror [skips the lost epochs](bugs/recovery/known-k10-mirror-before-rotation.md) instead.
- A link that ends a later dropped epoch may verify under the recovered chain. Clients [replace it](bugs/recovery/recovery-reused-epoch-numbers.md). So do [replicas](bugs/recovery/dropped-link-blocks-empty-replica.md).
