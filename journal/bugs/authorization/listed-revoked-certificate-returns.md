# A correction of the clocks made revoked certificates valid

Found by a chaos run with wrong clocks. An independent tester showed it with three scripts: `listed-revoked-certificate-returns`, `listed-lasting-offset-ends-revocation` and `listed-future-certificate-unrevocable`.

## Symptom

In the first two, a revoked certificate left the CRL while all clocks were ahead, and OpenSSL accepted it after their correction. In the third, `host revoke` succeeded and omitted a certificate that
was dated in the future.

## Cause

The state deleted a revocation once age and time had passed it, and an unrevoked certificate once the age had. A correction restored neither.

## Fix

State version 5 keeps a certificate until both have passed, and revokes at a correction what the wrong time had passed. [The design](../../clock-corrections.md) has the options and the cost.

The history checker had been changed to excuse the omission. It again requires every revoked certificate that has not ended before the CRL's `thisUpdate`. It now accepts that a CRL lists a certificate which a
logged correction has made valid again.

The last two scripts use certificates of 30 s, which [now need](short-lifetime-not-yet-valid.md) a `max_clock_skew` of 6 s. They were rerun with that skew, and then still show the bug in 717bba9d.

## Tests

`state.CorrectionRevokesTheCertificatesThatTheWrongTimeHadPassed`, `state.FutureCertificateStaysRevocable`, `state.RandomClockStepsUndoNoRevocation` and
`state.NoIncompleteListIsPublishedAfterTheRingHasOverflowed`
