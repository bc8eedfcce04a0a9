# A recovery that skipped no epoch reused member IDs

**Found by** the developer who fixed the same fault for a recovery that skips epochs.

**Symptom.** After a recovery had dropped the addition of a member, the next new member got the same ID.

**Cause.** Neither the kept log nor the recovery's terms hold the dropped IDs. The terms cannot change, since released agents parse them.

**Fix.** A member writes the highest ID to `peak-member-id` in its key directory before it cosigns the change. If the state has a lower one after a recorded loss,
the member submits a ReportLostMemberID. The state continues after the highest ID that more than f members report. A report counts for at most 64 IDs,
so members that were faulty at different times cannot exhaust them.

**Limit.** The members report as soon as the loss has closed, but the state does not make a ChangeMembership wait for their reports.
[The entry replica does](marks-early-addition-reuses-member-id.md).

**Cost.** One synced file write for each addition, up to one entry for each member after such a recovery, and two bytes for each member in state version 3.

**Tests.** `sim.TestRecoveryWithoutASkipReusesNoMemberID` and `state.TestMemberIDsContinueAfterTheLostIDThatACorrectMemberReports`.
