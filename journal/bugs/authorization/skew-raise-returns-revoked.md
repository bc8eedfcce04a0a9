# A raise of the skew made a revoked certificate valid again

Found by an independent tester of [the fix of clock corrections](../../clock-corrections.md), with the script `fix5-skew-raise-returns-revoked`. 717bba9d has it too.

## Symptom

All clocks ran 360 s ahead, and a revoked certificate left the CRL. Three clocks were corrected, which stops writes, so the admins raised `max_clock_skew` to 10 minutes, as the runbook says.
After the other four were corrected, OpenSSL and `septet cert verify` accepted the certificate with the latest CRL.

Unit tests showed two more faults of the same code:

- After the ring had overflowed, a slow leader's batch that raised the skew stopped all CRLs, although the right time had passed every certificate that the ring had lost.
- A correction soon after the raise to state version 5 gave a CRL without the revocations that version 4 had forgotten.

## Cause

The ring was read only when the log's time stepped back. That takes a step of twice the skew, so after the raise the time stayed, while the CRL's `thisUpdate` fell by the new skew.
The state also took any `thisUpdate` before the ring's horizon as a reason to sign nothing, and gave a new ring no horizon.

## Fix

One rule covers all three: a CRL lists every revoked certificate that has not ended before its `thisUpdate`. A raise of the skew, by the admins or by a recovery, reads the ring as a correction does.
`thisUpdate` is never before the horizon, and the CRL is withheld only while the horizon is after the log's time. The raise to version 5 sets the horizon.

**Cost.** A raise of the skew lists the certificates that have expired within the difference: about 4,000 for 5 minutes at 160,000 instances.

## Tests

`state.RaiseOfTheSkewBeforeACorrectionUndoesNoRevocation`, `state.RaiseOfTheSkewWithholdsNoListAfterTheRingHasOverflowed`, `state.NoListOmitsWhatStateVersion4HasForgotten`, and
`state.RandomClockStepsUndoNoRevocation`, which now also changes the skew
