# The refusal of a recovery named the wrong cause

**Found by** an independent tester of the operator's tools.

**Symptom.** `recover` failed with `r1 has 61 entries and has not caught up with 61`.

**Cause.** Three conditions shared that message: no reply from a quorum since the start, a state that needs a peer's snapshot, and a state below the required size.

**Fix.** Each has its own message. The first names the members that have not replied, as the status does. The third prints the size that was compared.

**Cost.** None. The same recoveries are refused, with the same code.

**Test.** `sim.RefusalOfARecoveryNamesTheMembersThatHaveNotReplied`, `sim.SecondRecoveryAfterALearnerLosesALiarsSnapshot`.
