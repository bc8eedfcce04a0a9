# A client's own request cancels the repetition of a withdrawal, although no log keeps it

Found by an independent tester of the fixes to repeated withdrawals.

## Symptom

A Go client released three instances, and a recovery lost the releases. The withdrawn address resolved again if the client's later `Register` was lost too, or had failed with `UnavailableError` during the outage. After its later `Deregister`, the host kept the lease. So it did after a refused `Issue` without an address.

## Cause

The client's own later requests removed or changed the redo entry, on a guess of whether a log would keep them. Each earlier fix had corrected one guess.

## Fix

One rule replaces them: a committed withdrawal is kept until a later one includes its effect, and after each loss the recovered log decides what to repeat.
A later registration in that log cancels the repetition, also if a view change has carried it over. So does the address of the client's last confirmed
registration, if the recovered state has it. A later certificate keeps only the lease. The decision is made again if a loss drops its evidence.
A withdrawal whose receipt comes from `Submit` is now recorded too.

Repeating a lost `Register` was not built, since it could undo another program's withdrawal. An `Identity` repeats its own.

## Cost

A withdrawal stays in memory after a registration, within the same bound. After a loss, each such withdrawal needs one lookup.

## Tests

`audit.OwnRequestThatNoLogKeepsDoesNotCancelALostRelease`, and the model-based `client.RepetitionsRestoreEveryWithdrawalAndUndoNoLaterRequest`.
The model found two faults of the first draft with repeated receipts. It then passed 500,000 seeds, and failed for each of five faults that were put back.
