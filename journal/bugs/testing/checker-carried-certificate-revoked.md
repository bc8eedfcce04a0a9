# The history checker refused the revocation of a carried certificate

Found by the chaos run with recoveries, whose `revocation` check failed in 3 of 6 runs.

## Symptom

`CRL 3037 lists serial number 2904, which no client has revoked`, after a recovery with `--accept-loss` to size 2902.

## Cause

The survivors had prepared batches after the signed tree, and the view change carried them over. The state
[revokes their certificates](../recovery/restore-watched-requests-take-lost-serials.md), as the runbook says. The checker allowed that only for a certificate whose receipt was off the final log.

## Fix

The checker also allows the indexes of a truncating `RecordLoss` in the final log whose tree is that of a recorded loss.

A review found that this trusted the log under test for the range and the truncation. The harness now records both from the signed file.
The checker allows only those indexes, and reports a `RecordLoss` with other values (three more cases of the test).

| Change of the system | Result |
|---|---|
| Keep the carried certificates valid | Not built. A later view of the dropped branch may have decided another batch, whose certificates have the same serial numbers. |
| Discard the survivors' votes at a truncation | Not built. The same certificates would then be lost, and revoked all the same. |

## Tests

Four cases of `history.CheckFindsEachViolation`. A listed certificate below or after that range, or after a recovery without a truncation, remains a violation.
