# A pending recovery blocked its replacement once a later link had returned

Found by an independent tester of the recovery across key rotations.

**Symptom.** The member that rotated last returned while a recovery without it was pending. No quorum accepted any later recovery.

**Cause.** Some members took its link, and those with the pending recovery refused it. Each accepted a skip only to the end of its own chain.

**Fix.** A skip truncates the chain to the epoch that it names, and `recover` names none after that of a participant's pending recovery.

**Cost.** The returned member is abandoned and replaced, unless the others' data directories are restored again. `recover` names both remedies.

**Tests.** `sim.PendingSkipIsReplacedAlthoughAParticipantHasALaterLink`, `cli.RecoverySkipsToTheEpochOfTheLastRotation`
