# Members without the history pages stalled a signed recovery

**Found by** an independent tester of the recovery's fixes, by reading, and shown in the simulator.

**How it showed.** Five members signed a loss while two others still lacked [pages of lost revocations](../../revocations-after-a-loss.md). Two signers then failed, as two liars
would. Only three members could pad their logs, so the log never resumed, and submitting again changed nothing.

**Cause.** The planner supplied pages only while it collected signatures, and a member asked for one only before it signed. The planner ends that transfer 2 s after a quorum
has signed, so that a slow member cannot hold up the link.

**Fix.** A member that has the link and has not applied it answers that plan's `SignRecovery` with the page that it lacks. The planner supplies such members while it waits
for the first head, also in a later submission. The link authenticates the pages, so this needs no approval and makes no promise.

On processes, with 200 pages, two members without them and two signers with full disks, the second submission resumed the log.

**Cost.** One more survey in each poll of that wait, for a plan with pages.

**Test.** `TestSubmissionSuppliesPagesAfterTheLink` in `internal/testing/sim`.
