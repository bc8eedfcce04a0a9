# A client repeated a withdrawal that a recovery had kept

Found by the chaos run with recoveries, whose `outcomes` check failed in 2 of 6 runs. It was new with the client's redo log.

## Symptom

The final log held a `Deregister` once more than clients had called it.

## Cause

The record of a recovery says only that entries of its epoch after its tree may be lost. That includes those which a view change
has carried over, and those which commit between the recovery and the end of the epoch. The client repeated them all.

## Fix

The client first reads the recovered log at the withdrawal's index, and then the entries that a view change may have moved, up to the padding or the
first seal after the recovery. It repeats the withdrawal only if none is its own. `GetReceipt` refuses an entry under a head that may be dropped, so a liar cannot prevent a repetition.

Submitting the original request again was not built. The state forgets it at its expiry, or at the next request for the instance.

## Cost

One read for each such withdrawal, and one for each carried entry if a withdrawal is not at its index. A withdrawal whose index is pruned is still repeated.

## Tests

`client.WithdrawalIsRepeatedOnlyIfTheRecoveredLogLacksIt`
