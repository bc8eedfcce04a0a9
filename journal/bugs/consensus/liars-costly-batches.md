# A lying leader made every issuance time out, and was not replaced

**Found by** an independent tester of lying replicas. The same cost through `Watch` and `Forward` was found by reading the code.

**How it showed.** The leader kept a resharing pending, and filled its slots with growing numbers of one false complaint. `cert issue` timed out 15 times of 15.

**Cause.** A false complaint, an invalid dealing or a bad vote in `MarkHostsDown` is refused only after operations on curve points, but was charged by its length,
and a batch could hold thousands. The deadline allows five times the slowest recent execution, which the leader thereby chose. A backup could have the same checks
run on every event loop by asking members to watch them.

**Fix.**
- A batch examines and refuses at most eight such requests of one member, and refuses the rest unexamined. It was meant for every state version, and [begins with version 3](costly-limit-without-state-version.md).
- A sender gets 20 failed costly checks a second after a burst of 64, in dry runs and execution together. Beyond that its costly requests are ignored. A leader that passes on more
  than all members could send gets a complaint. A dry run is repeated at most once for each slot.
- A leader that repeats a wasted request within a batch gets a complaint. No correct one does, and copies of a member's stale step could use up its eight.
- The execution of a batch that is mostly waste is taken out of the deadline once it has ended.
- A refused `RevokeHost` read all the host's leases first, which took 14 ms for 5,000. It now checks the group's scope and the sequence number before that. Most other refusals that were measured take 1 to 4 µs, and one that prints a grant of 255 patterns 35 µs.

**Options that lost.** One ceremony step for each member and batch, as a rule of validity, makes a correct leader delay valid requests that others time.
Throttling by author lets a liar be throttled at the leader alone while backups time its valid step.

**Cost.** A member's ninth refusal in one batch makes it retry its other costly requests.

**Tests.** `state.TestBatchExaminesFewCostlyRefusalsOfEachMember`, `state.TestRefusedRevocationReadsNoLeases`, `ordering.TestSenderGetsFewCostlyChecksThatFail`,
`leadermonitor.TestExecutionOfWasteExcusesNoLaterDelay`, and the behaviours `costly-batches` and `forward-complaints` in `liar`'s waste tests.
The tester's script patched the proposer; an adapted copy uses the project's liar. Its first two versions grew the batches with each proposal, and the unfixed backups replaced
that leader. With growth every 100 ms, 4 of 7 issuances failed before the fix, and none of 27 after it.
