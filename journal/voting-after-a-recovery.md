# Voting after an admin recovery

## Problem

The first complete `go test ./...` on 2 cores failed `TestAdminsRecoverFromThreeLostDataDirectories`: four
replicas held evidence of equivocation against the honest leader. It had lost its data with a proposal in
flight, which a slow machine makes likely. After the recovery its empty WAL said view 0, so it proposed
another batch for the same slot. Besides the false evidence, the three recovered members and two survivors
that had missed the first proposal could have decided a batch other than one that a survivor had executed.

The simulator's test lost the data between batches. Dropping the cosignatures for 400 ms before the loss
reproduced it at once (`sim.RecoveredLeaderDoesNotProposeForASlotAgain`).

## Options

| Option | Result |
|---|---|
| Excuse evidence against a recovered member | Not built: it hides the symptom and keeps the second decision. |
| Abstain until the member has gone through one view change | Not built: three recovered members are f+1, so they can end view 0 among themselves and then be sent the old NewView of view 1, in which they had voted. |
| Abstain, and complain, until a NewView holds a view change signed since the loss, or is the member's own | Chosen. It needs no timer and no new message. |

A member whose view change is not among the five goes on abstaining. That costs nothing: the five vote, its
key rotation starts a new epoch, and a stall causes another view change.

With that fixed, the same test found a second fault: a recovered member attested size 72 after it had cosigned
74. It now attests nothing until its key has rotated, which commits after every batch that was carried over.

A batch can still be dropped if the view changes come from the recovered members and two survivors that had
not prepared it. Three lost disks exceed f, and the runbook states that limit.

## Open

A review suspected, and did not show, that a recovered member's view change can be byte for byte the one that it
signed and lost. A replayed new view that holds it would then end the abstention early. That needs three lost data
directories, an admin recovery and a lying member.
