# An addition that committed as a recovery completed reused a member ID

**Found by** an independent tester of [the member ID marks](recovery-without-skip-reuses-member-id.md).

**Symptom.** A `septet member add` that committed within a batch or two of the recovery got an ID that the dropped branch had assigned.

**Cause.** The members submit their ReportLostMemberID once the loss has closed, and a ChangeMembership could precede f+1 of them.

**Fix.** While its mark exceeds the state's last ID, a member refuses an addition as Unavailable, and the client retries.
That ends 5 s after the loss has closed or the member has restarted, since f or fewer members may have the mark. No state rule has changed.

**Left open then.** An entry replica that lies or has no mark still admits an early addition: `sim.TestKnownBugEntryReplicaWithoutAMarkReusesAMemberID`.
So does any other if the reports take over 5 s. Two state rules were considered and not built. A quorum of reports may hold only one correct member with the mark.
A delay in log age would hold every addition after a loss until the next heartbeat, up to 10 s.

**Cost.** An addition right after a recovery that has dropped one waits for the reports, at most 5 s.

**Tests.** `sim.TestAdditionWaitsForTheReportsOfLostMemberIDs` and `sim.TestWaitForTheReportsOfLostMemberIDsTimesOut`.

**Closed** by [recovery links](../../recovery-as-a-link.md). The link carries the last member ID (`sim.RestoreReusesNoMemberID`). The tests above were deleted with the mechanism.
