# A repeated withdrawal removed a later registration after a certificate request

Found by an independent tester of the fixes to recoveries. [The first fix](restore-redo-undoes-later-registration.md) had exempted this case.

## Symptom

An agent released an instance and certified it without an address. A recovery lost both. Another program registered the instance, and the agent removed that endpoint.

## Cause

After the process's own certificate request, the repetition had the sequence number of the latest head, which no registration superseded.

## Fix

The exemption is deleted. Every repetition has the sequence number up to which the client has [searched the log](restore-withdrawal-dropped-after-issue.md).

## Tests

`audit.OnlyALaterRegistrationCancelsALostWithdrawal`
