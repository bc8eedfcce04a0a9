# An abandoned member failed the audit of the recovered log

Found by an independent tester of restores that skip epochs.

## Symptom

An auditor with a new directory stored `loss.json` if it ran within a second of the start of an abandoned, restored member. Every later pass exited with 6.

## Cause

Until it has fetched the record of the recovery, that member serves a kept head and the dropped link of its key directory. The auditor treated the link as a dropped head.

## Fix

The auditor only warns of a source's dropped link if the source's head is a prefix of the log, and it has verified the admins who signed the loss.
If it cannot verify them the link may prove a fork, so it still reports the loss with `admins_verified: false`.

## Tests

`audit.DroppedLinkOfASourceWithAKeptHeadIsAWarning`; `audit.ClientsResumeAfterARestoreFromALaggingMirror` in `test/`, which no longer stops r7.
