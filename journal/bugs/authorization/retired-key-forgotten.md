# A revoked host key could be enrolled again after a week

Found by a reader of the state machine.

## Symptom

A test revoked a host, advanced the log age by a week, and enrolled the same key. `host join` avoids that, but a Go program or an earlier command line that keeps its key would restore the authority of a stolen copy.

## Cause

The record of a retired key expired, [to keep the state flat](../../host-tombstones.md).

## Fix

Under state version 3 an expiring key record leaves a 64-bit fingerprint. Rotated keys and those of absent hosts leave one too: a thief can rotate a key, and an absent host can be revoked later.

The earlier entry rejected fingerprints because they still grow. Nothing can refuse an unbounded set of arbitrary keys in bounded memory, so the choice is between
the promise and a flat state, and the promise wins.

| Layout | Why it lost |
|---|---|
| Keep the records | A leaf for each key; the first release's snapshot grew to 1,010 MB in the churn benchmark. |
| One list of pages | Every Enroll would read all of it. |
| 65,536 buckets | Up to that count it still costs a leaf for each key, and a host could grind keys to overfill one bucket. |

In the tree, a lookup reads one page of 4 kB for each factor of 16. A new key collides with 5.5 million fingerprints with a probability of 3 in 10^13, and is then refused with "generate a new key".

## Cost

8 bytes of state for each ended host key and token, for good. `TestStateSizeIsFlatUnderChurn` counts records, so it does not see that; after three years of 5,000 hosts a day the benchmark's snapshot has 98 MB instead of 52, its heap 258 MB instead of 194, and a restart takes 1.8 times as long as a new cluster's instead of 1.4. One expectation in `TestRevokedHostIsRefusedWhileItsTokenIsUsable` relied on the forgotten key, and now expects "retired".

## Tests

`state.RetiredHostKeyIsNeverEnrolledAgain`, `state.FingerprintsOverflowIntoChildPages`
