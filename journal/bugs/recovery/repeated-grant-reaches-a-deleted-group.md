# A recovery gave a new group's grant to the hosts of a deleted one

**Found by** an independent tester of [the repetition of lost revocations](../../revocations-after-a-loss.md), which caused it (script `fix6-loss-widens-deleted-group`).
No release has it.

**Symptom.** After a mirror was taken, the admins deleted the group `team` of the service `web`, created it again for `payments`, raised the state version, and changed
the group's networks. After a restore and `septet recover --accept-loss`, a host of the deleted group got a certificate of `payments`, which no branch of the log had granted it.

**Cause.** The list in the control record had the last `SetGroup`, and not the deletion, so the recovery applied the grant to the kept group. An eviction has the same
effect, and any operator can cause that. A host whose revocation was evicted gained a wider grant in the same way.

**Fix.** A recovery repeats no `SetGroup` unless the list has every lost entry. The request then has an `UNDO` line for all changes of groups.

Recording the group's generation would have missed the revoked hosts. Repeating only narrower grants needs a rule for each field of a grant, and the request could not list them
without the kept state.

**Cost.** Such a loss also undoes the narrowing of a group, as every loss does before state version 5.

**Test.** `state.TestLossGivesNoHostTheGrantOfALaterGroupOfTheSameName`.
