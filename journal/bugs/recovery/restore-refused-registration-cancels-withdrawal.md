# A refused registration cancelled the repetition of a lost withdrawal

Found by an independent tester of the fixes to recoveries.

## Symptom

An agent withdrew an instance, and then requested it with an address outside its grant. After a loss, the withdrawn endpoint resolved again.

## Cause

The client removed the redo entry before it sent the registration, and did not restore it after a refusal.

## Fix

A pending registration suspends the entry. A definite refusal resumes it, and a commit or an unknown outcome removes it.

## Tests

`audit.RefusedRegistrationDoesNotCancelALostWithdrawal`
