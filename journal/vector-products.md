# Group commitments in four lanes

## Problem

A signer of an [early session](early-signing.md) computes b·E for each target. At peak churn on separate machines that was 5.3 s of a replica's 34, its largest single cost,
and after a view change each signer computes about 2,000 of them between execution and the shares.

## Options

| Option | µs for each product | Decision |
|---|---|---|
| One at a time, with CIRCL's field | 29.1, 31.7, 32.0 | Kept for fewer than three, and without vector code |
| **Four at a time on the [lanes of AVX2](vector-code.md)** | 19.9, 21.2, 21.5 | Built |
| The coordinator predicts the certificates at the proposal and sends the group commitments, which a signer checks together | about 14, as `VerifyBatch` | Not built: it would derive a certificate a second time outside execution, and an earlier signer takes a wrong prediction for a fault |
| Doublings of E while the batch is decided | a third of the time after execution, and a tenth more in all | Not built |

The figures are three runs of `go test ./internal/crypto/curve -bench 'MultiplyAll$'` with and without `GOEXPERIMENT=simd`, on a shared AMD EPYC.

The lanes move in step, so they use fixed windows of five bits where the portable code skips zeros. Doublings are two thirds of the time. Each has three squares of 55 limb products, and four products of 100.
Its E is the product -2·x·y, because the usual difference of squares would exceed the magnitude that a second factor may have. F has magnitude 5, which only a first factor may:
the largest column is 124.5·2⁵² times the two magnitudes, so their product may be 32. The test of extreme limbs covers that bound and the square.
