# A repeated withdrawal removed a later registration

Found by an independent tester of the fixes to recoveries. It was new with the client's redo log.

## Symptom

A recovery lost an agent's release of an instance. `septet name register` registered that instance on the recovered log. The agent then
learnt of the recovery and repeated its release, and the service had no endpoint.

## Cause

The repetition had a sequence number of the latest head, and the redo log knows only the registrations of its own process.

## Fix

The repetition has the lowest sequence number that the recovered log accepts, so the state supersedes it if the instance has any later
entry. It is then dropped. Comparing the endpoint with the withdrawn one was not built, since the same address can be registered again.

A process that had since requested a certificate for the instance still used the latest head, which was [another bug](restore-withdrawal-removes-later-registration.md).

## Tests

`audit.RepeatedWithdrawalKeepsALaterRegistrationOfAnotherProgram`
