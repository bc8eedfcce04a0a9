# Processor time per threshold signature

## Problem

160,000 certificates in 15 s on 28 cores leave 2,600 µs per certificate for everything. The first
prototypes spent 4,650 µs of cluster time on a 5-of-7 signature, 2,980 µs with variable-time
multiplication of public data, and 1,120 µs without subgroup checks.

All numbers are from a shared AMD EPYC virtual machine on which identical runs differ by up to 2×.
Those in the next two tables are minima of many short runs, in µs per signature at batch size 32.

## Each change by itself

| Change | Before | After | Paid by |
|---|---|---|---|
| Send P/8 and multiply by 8, instead of ten subgroup checks | 394 | 65 | 5 signers |
| Of those 65: send x and y, and check the curve equation instead of taking a square root | 32 | 1.9 | 5 signers |
| Of those 65: one inversion per batch to encode the products | 33 | 7.5 | 5 signers |
| One variable-time multiscalar product instead of five constant-time ones | 209 | 80 | 5 signers |
| Verify the coordinator's group commitments together instead of computing each | 88 | 45 | 4 signers |
| Cache Lagrange coefficients per signer set | 7.4 | 0 | 5 signers |
| Compress the common first block of the five binding factor hashes once | 2.8 | 2.1 | 5 signers |
| The coordinator's one computation serves both of its roles | 81 | 0 | coordinator |
| Verify the aggregates together instead of with `crypto/ed25519` | 47 | 6.3 | coordinator |

The two batch checks use 128-bit weights hashed from their inputs, so they need no random source.
They cannot disagree with `crypto/ed25519`, because every point in them has prime order.

Verifying group commitments has a price: the coordinator must compute before it sends, which adds
100 µs to a lone signature and 2.6 ms to a full batch. It also removed a flaw: a target that the
coordinator's own host rejects no longer reaches the signers, whose refusals counted against them.
Uncompressed points double a request, to about 700 bytes per target and signer.

## Result and roofline

| Step | Each | Times | Total | Point arithmetic alone |
|---|---|---|---|---|
| Nonce | 26.4 | 5 | 132 | about 130 |
| `NewBatch` | 81.5 | 1 | 82 | about 70 |
| `VerifyBatch` | 61.4 | 4 | 246 | about 200 |
| `Aggregate` | 6.3 | 1 | 6 | about 6 |
| Sum | | | 466 | about 400 |

The last column is an estimate of the roofline for this library and these equations. Five full
scalars cost about 250 point additions even when all doublings are shared, and the RFC's hashes add
about 5 µs per signer. A lone signature costs 700 µs. Command: `go test ./internal/crypto/frost -bench Step`.

`go test ./internal/crypto/issuer -bench Cluster -cpu 1 -benchtime 70000x` runs the whole protocol, with
the codec and garbage collection. It reports a mean, so it includes the machine's contention: 856 µs,
against 1284 µs before the two batch checks, run at the same time. Three shorter pairs (14,000
signatures) gave 1,101–1,120 against 1,360–1,593 µs. Those are higher because they
include filling every pool to 2,048, a one-time cost of 100,000 nonces.

## Rejected: eight lanes in assembly

Commits 840baa0 and adc3136 landed field arithmetic in AVX-512 IFMA, with one signature per lane and
the library as the fallback. Commit 9df4ff5 removed it.

| µs | Library | Eight lanes |
|---|---|---|
| Group commitment | 80 | 11 |
| Group commitment of a lone signature | 80 | 90 |
| Nonce commitment, constant time | 27 | 2.0 |
| Aggregate check | 44 | 2.0 |
| Whole protocol, same run as above | 856 | 209 |

It was much faster, and it matched the library in differential tests. It was removed because the
project requires the system to be written in Go, with each piece of logic once. It was also a second
implementation of a validity rule on which replicas with different processors must agree.

## Not done

All three were built later: see [frost3.md](frost3.md) and [curve-arithmetic.md](curve-arithmetic.md).

- **FROST2 and FROST3** use one binding factor for all signers. I measured only the multiscalar
  product of that shape: 34 instead of 88 µs alone, and 13 instead of 45 µs in a batch check. That
  would save about 180 of the 466 µs; FROST3 would also decode two points instead of ten. Their
  shares are not those of RFC 9591.
- **Pippenger's method.** By operation count it needs about 330 additions per signature at batch size
  32, against 280 for the library's method. Not built.
- **Larger fixed-base tables for nonces.** A constant-time lookup scans the whole row, so by
  operation count a 5-bit window gives back most of what it saves. Not built.
