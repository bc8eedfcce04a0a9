# A deregistration cancelled the repetition of a lost release

Found by an independent tester of the fixes to recoveries.

## Symptom

A recovery lost an agent's release, and `septet name deregister` removed the restored endpoint. The host kept the lease.

## Cause

The search for later requests treated a `Deregister` like a `Release`, although it ends no lease.

## Fix

The search ignores a `Deregister`. The cost is one redundant request if the lost withdrawal was a `Deregister` too.

## Tests

`audit.DeregistrationDoesNotCancelALostWithdrawal`
