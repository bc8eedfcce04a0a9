# A mirror from before the weekly key rotations restored nothing

Found by a reading of the recovery's design, and shown on real processes by an independent tester.

## Symptom

The restored replicas were unreachable, and `recover` failed although all key directories were intact.

## Cause

Only a quorum of the keys of the mirror's epoch could continue its log, and each rotation erases one.
Staggering the rotations under state version 3 only extended a mirror's life to two days.

## Fix

An earlier version of this note said that erasure excludes a fix. That holds only if the recovered log must end the mirror's epoch again.
The recovery now keeps the links of the lost epochs, and resumes in the latest one, whose keys exist.

- A member copies the epoch chain to its key directory before it erases a key. A restored learner whose log precedes its key loads that copy.
- `recover --accept-loss` names the latest epoch. A member accepts that only without survivors, if it lacks that epoch's state, and if only signing keys differ.
- Each participant pads its log to the size and slot of the last boundary. Those batches start with a `LostEpochsEntry`, and the last adopts the keys.
- Heads of the skipped epochs count as dropped. The auditor requires the admins' record for each boundary that the log lacks, and a link for each such entry.

Retired keys sign nothing. The admins choose no key, and still need a quorum of the current members.

| Option that lost | Reason |
|---|---|
| The old key signs its successor | A stolen retired key could name one too. |
| Sign a spare boundary before each erasure | That is a quorum-signed fork. |
| Pad through consensus | No head of the latest epoch is valid below its starting size. |

## Cost and limits

- One entry type in state version 3, and a copy of the chain in each key directory.
- The chain keeps boundaries that the log lacks. Replicas keep 16 records, so after 16 further recoveries a new auditor would report them as a fork.
- A restore after a lost rotation needs `--accept-loss`, since the members now know of the loss. `sim.RecoveryToAnEarlierEpochRepeatsNoView` removes the copy to keep its case.
- A mirror from before state version 3, a change of the members or a root rotation still restores nothing. The auditor reports it.

## Tests

`audit.MirrorFromBeforeThreeKeyRotationsRestoresTheCluster`, `audit.OnlyTheAdminsCanSkipEpochs`, and `lostepochs_test.go` in `sim` and `state`.
