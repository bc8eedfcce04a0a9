# A leader could erase its proposals, and have a member verify others without end

**Found by** an independent tester of the fixes for lagging members, with the liar `distant-batches`. 717bba9d has it too.

**Symptom.** On real processes two liars withheld their cosignatures, and sent one correct member 80 batches a second for slots that the log had not reached.
Requests took 2 s or timed out at 5 s, and the liars stayed in office for 10 to 30 s, until a slip of their own gave evidence. In other runs that member grew by 80 MiB a second, to 2.6 GiB.

**Cause.** A slot kept each member's vote of the highest view. So the leader's unverified prepare vote for the next view replaced its own proposal, and the accomplice could relay another, which was no longer evidence of equivocation.
Each joined the leader's queue for verification, which has no limit for proposals. The decided batches waited behind them, every head waited for that member, and the leader monitor excuses the wait for a head.

The same vote made a member discard the payload that it was fetching, and charge the delay to the correct holder. In the simulator the slowest request of each second then took 190 to 300 ms in place of 90, without a view change.
That undid part of [an earlier fix](starved-members-extend-deadlines.md).

**Fix.** The current leader's proposal stays until the view ends, so a member verifies at most one for each of the 32 slots. That alone leaves seconds of work, so a batch also leaves the leader's queue when it is decided.

**Safety.** Ignoring a vote is a loss of a message, which the status messages repair. A decided batch is executed whatever it holds, and execution refuses an invalid request.

**Cost.** A member that gets the old leader's vote for a new view before the end of the old one waits for its retransmission. A correct leader sends them in the other order, unless it has missed the complaints itself.

**Tests.** `pbft.TestLeaderCannotDisplaceItsProposal` and `ordering.TestDecidedBatchDoesNotWaitForTheVerificationOfDistantProposals`. On real processes, r1 and r2 with `favour-accomplices,drop=cosignatures,pad-some-batches,distant-batches` show it.
