# A recovery by the previous command line left lost certificates valid

Found by an independent tester of the fixes to recoveries.

## Symptom

Under state version 3, the command of 17dd522 signed only the largest head that it knew. Of 30 lost certificates, 29 stayed valid.

## Cause

Only the command read the members' peak log sizes. The members took the signed size on trust.

## Fix

Each member announces the size of the largest log that it has lost. Under version 3 it refuses a recovery that names less than a quorum
announces, counting the abandoned members towards that quorum.

| Option | Result |
|---|---|
| Refuse if more than f members announce more | Not built. Two liars could tell the command 0 and their peers more, and with the largest correct size they would block every recovery. |
| Announce the current size of the log too | Not built. It grows with the padding, so a late member would refuse a recovery that the others have accepted. |

A liar that announces 0 can still get an understated recovery of the previous command accepted. The current command needs no such check.

## Tests

`sim.RestoreUsesNoDroppedIndexAndRevokesTheLostCertificates`. Four simulator tests signed no size for a dropped branch, and now sign it as the command does.
