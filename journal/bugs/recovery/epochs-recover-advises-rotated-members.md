# `recover` advised abandoning more members than a quorum allows

Found by an independent tester of the recovery across key rotations.

**Symptom.** With one lagging survivor and three lost rotations, it named the three rotated members in turn. Only abandoning the survivor worked.

**Cause.** The advice did not consider the skip, which a survivor prevents.

**Fix.** `checkSigningKeys` lists each remedy that leaves a quorum.

**Test.** `cli.RecoveryAdvisesAbandoningTheSurvivorThatPreventsASkip`
