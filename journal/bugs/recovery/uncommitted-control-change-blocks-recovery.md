# A control change that was decided and not committed blocked a recovery

**Found by** the design of [recovery as a link](../../recovery-as-a-link.md), as its price. It became likely once revocations were in the control record.

**Symptom.** One or two of five participants had executed a revocation or a change of the admins, and its entries were lost. `septet recover` refused, and asked for `--control-from`, which takes the record on one member's word.

**Cause.** A member cosigned a batch at once, so it had to assume that its record was committed, and had no proof of it.

**Fix (state version 5).** A member [confirms a record](../../proving-the-control-record.md#confirmed-records) with the reports of two peers before it signs anything for it. A recovery drops an
unconfirmed record, and proves a confirmed one. A first draft held back only the cosignature, and would have let a recovery drop the lifetime of a certificate that exists.
The chaos run's operator no longer retries with `--control-from`, so a run that needs it fails.

The planner also lacked the members' rule that another record must lie beyond their own log. With `--control-from` it could write a request that they all refuse.
`planner.TestControlRecordNeedsMoreThanFMembersOrTheAdminsWord` had such a record, and now has one of lost entries.

**Cost.** One more message delay and fsync for a batch that changes the record.

**Tests.** `sim.TestRecoveryDropsAControlChangeThatNobodyHasConfirmed`, `sim.TestOneParticipantProvesAControlChangeThatItHasCosigned`, `sim.TestRecoveryInAStreamOfRevocationsNeedsNoSingleMembersWord`,
`sim.TestMembersSignNothingForAControlChangeUntilItsReportsArrive`, those of `recovery/confirm_test.go`, and `planner.TestControlRecordThatTheMembersLogsContradictIsNotPlanned`.
`sim.TestControlRecordOfOneParticipantNeedsTheAdminsChoice` now deletes the holder's record, and `recovery.TestLossDoesNotUndoAChangeOfTheControlRecord` confirms its change.
`sim.TestSlotsBehindABoundaryAreProposedAgain` met its case by chance, at 14 of 41 boundaries before this change and 9 after it, none of them among the 12 that it tried.
It now delays the commit votes too, which gave the case at 6 of 14. The leader's hold after a batch still decides it. Its attempts and assertions are unchanged.
