# A registration that a second recovery lost still cancelled a lost withdrawal

Found by an independent tester of the fixes to recoveries.

## Symptom

A recovery lost a withdrawal, and another program registered the instance. A second recovery lost that registration, and the withdrawn address resolved again.

## Cause

The client removed the redo entry when it found the later registration.

## Fix

The entry stays, with the position and hash of the first later registration. Only a loss of that log entry makes the client search and repeat again.

## Tests

`audit.LostRegistrationDoesNotCancelALostWithdrawal`
