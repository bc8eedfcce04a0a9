# A certificate without an address cancelled the repetition of a lost withdrawal

Found by an independent tester of the fixes to recoveries. It was new with [the repetition's low sequence number](restore-redo-undoes-later-registration.md).

## Symptom

A recovery lost an agent's release. `septet cert issue` certified the instance before the agent repeated it, and the withdrawn endpoint kept resolving.

## Cause

The client took `superseded` as proof of a later registration. Any later request on the instance causes that refusal, and so does a later loss.

## Fix

After `superseded`, the client reads the log from the recovery to the latest head, without the padding. A registration or withdrawal of the instance
cancels the repetition, and a certificate without an address turns it into a `Deregister`. The next repetition has the sequence number of the first
unread index, so the state refuses it if the instance has changed since. No state rule changes.

Comparing the index of the endpoint's registration was not built, since neither the state nor a lookup has it.

## Cost

A client whose repetition is superseded makes one read for each entry since the recovery, in sequence, and once for all its withdrawals.
If those entries are pruned, it logs a warning and does not repeat the withdrawal.

## Tests

`audit.OnlyALaterRegistrationCancelsALostWithdrawal`
