# A second point type, for batches

## Problem

After [storm-tuning.md](storm-tuning.md) the storm was still limited by processor time. Of about
320 µs per certificate and replica, threshold signatures took 120 and request signatures 30 to 47.
A profile of a local storm agreed: 24% in the library's multiscalar product and 18% in its base-point
multiplication. Assembly of our own was already rejected ([frost-cpu.md](frost-cpu.md)), and the
shares had to stay those of RFC 9591.

## How I measured

The shared AMD EPYC virtual machine has no cycle counters, and identical runs differ by up to 2×.
Two methods were steady enough. Short benchmarks ran alternately 11 to 500 times, and I give medians.
For the whole protocol, all versions ran **at the same time on one core**, so that they met the same
contention, and I compared their processor times. Absolute times differ between tables.

## Which field arithmetic

| One point addition | ns |
|---|---|
| `edwards25519.Point.Add`, which also prepares its operand | 293 |
| Prepared affine operand, on `edwards25519/field` | 200 |
| The same on CIRCL's `fp25519` | 141 |

CIRCL has four 64-bit limbs where the other has five of 51 bits. I almost dropped it, because the two
libraries' own benchmarks gave 14.8 and 17.3 ns per multiplication. Those probably measure latency,
whereas a point addition has several independent multiplications. I had hoped for 2× and got 1.4×.

`curve25519-voi` has a vectorised multiscalar product, about as fast as ours (see 512 distinct
keys under "Request signatures"). But its points can be built only from the compressed form, at 5 µs each,
and do not reveal their coordinates. A signer would pay eleven square roots per signature.

So `internal/crypto/curve` implements the group law on CIRCL's field, in about 500 lines. The price is a second
implementation of the group. Tests compare every operation with `edwards25519`, on points of all
orders, and the field's carries with `math/big`. A fuzz target compares decoding and both products.

## Threshold signatures: each change by itself

Cluster time per signature in µs, on three cores, from
`go test ./internal/crypto/issuer -bench Cluster -cpu 1 -benchtime 28000x`. It includes filling the pools,
which is 100,000 of the 240,000 nonces.

| Change | Commit | Core 0 | Core 1 | Core 2 | Gain |
|---|---|---|---|---|---|
| Before | a815bd7 | 947 | 1,060 | 941 | |
| `internal/crypto/curve` | 3cf5a7a | 644 | 757 | 670 | 29–32% |
| A signer's own terms merge into one multiple of the base point | 1bac6d0 | 610 | 720 | 640 | 5% |
| Sessions of 128 under a backlog, and so Pippenger's method | d1339fd | 554 | 655 | 592 | 8–9% |

Sessions of 256 gained 3% more (624, 595, 659 against 607, 578, 642). I kept 128: at 10,000 requests
a second, a slot gives each coordinator only about 85 targets, and a longer job delays the others.
An idle coordinator still makes sessions of 32, which run in parallel. At a signer, a large job counts
as four against the limit on jobs, so a faulty coordinator gains little from the new size.

The merged scalar is a known combination of secret nonces. It therefore goes through the constant-time
multiplication, once per batch, and not into the variable-time sum.

| µs per signature (`-bench Step`) | Alone, before | Alone, after | 32, before | 32, after | 128, after |
|---|---|---|---|---|---|
| Nonce, five times | 54 | 36 | 44 | 30 | 31 |
| `NewBatch` | 166 | 121 | 146 | 106 | 108 |
| `VerifyBatch`, four times | 162 | 124 | 112 | 65 | 54 |
| `Aggregate` | 65 | 57 | 12 | 9 | 7 |

### Straus or Pippenger

In µs per term. Every fifth scalar has 128 bits. Compare within a row only.

| Terms | Library | Straus | Pippenger, width 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|
| 40 | 13.6 | **9.5** | 11.8 | 13.3 | 17.2 | 24.8 |
| 120 | 10.7 | **7.0** | 7.1 | **7.0** | 8.0 | 10.2 |
| 320 | 14.8 | 10.3 | 8.3 | **7.7** | 8.0 | 8.7 |
| 640 | 16.4 | 11.0 | 7.6 | 6.5 | **6.3** | 6.5 |
| 1,280 | 18.9 | 12.6 | 6.2 | 6.4 | 5.7 | **5.4** |

The earlier estimate that Pippenger's method does not pay at 32 signatures was about right. It needs
larger sessions.

### Nonces

| Base-point multiplication | Time relative to the library |
|---|---|
| Window of 4 bits | 0.66 |
| **5 bits** | 0.62–0.67 |
| 6 bits | 0.76 |
| 5 bits, one loop over all twelve words of an entry | 0.72 |
| 5 bits, two entries per iteration | 0.64 |
| 5 bits, scan unrolled by a generator | 0.61 |
| 5 bits, no scan at all (a lower bound, not a design) | 0.37 |

I expected the wider window to be the gain, and it gains nothing: the constant-time scan is 43% of the
time, and grows as fast as the additions shrink. The unrolled scan is not worth generated code for 3% of
a signature. These variants were scratch code and are not in the history.

A timing test of 300,000 multiplications, zero against random scalars, gave Welch's |t| < 1 in three
runs. The variable-time product, as a control, gave more than 240.

## Request signatures: each change by itself

In µs per signature, from `go test ./internal/crypto/edsig -bench .`.

| Signatures, keys | `curve25519-voi` | Terms merged per key (eb6c81c) | Decoded keys cached (96a0f8f) |
|---|---|---|---|
| 1, 1 | 58.1 | 37.4 | 37.8 |
| 2, 2 | 38.3 | 37.8 | 34.0 |
| 64, 64 | 21.9 | 20.4 | 16.7 |
| 512, 512 | 16.4 | 16.1 | 13.1 |
| 512, 128 | 16.1 | 9.7 | 9.3 |
| 512, 8 | 16.5 | 7.5 | 7.5 |

In an earlier, more contended comparison the second column was slower for two signatures: 55 against 45.

My wrong guess was that merging would halve the cost in a storm, since each host signs 160 requests. With
1,000 hosts, 94% of the keys in a batch were distinct (in batches of about 115), because admission serves hosts
in turn. The cache is what helps there, and it gains a fifth, short of the third that I aimed for. A lone
signature is faster only because it no longer goes through the batch code. Single verification is
still `curve25519-voi`, and it decides each item whenever a batch fails.

## Together

A local storm of 20,000 requests from 200 hosts, with seven replicas and the generator on six cores,
alternating a815bd7 and the same commit with only these changes:

| | Before | After |
|---|---|---|
| Seconds | 14.1, 13.4, 13.9 | 11.6, 11.5, 11.5 |
| Processor seconds of all replicas | 71.7, 67.6, 69.1 | 55.8, 55.5, 56.3 |

At that rate a slot has about 100 requests and most sessions have fewer than 32 targets, so this says
little about the large sessions.

## What is left

The issuer's own code, codec and allocation are under 5% of its benchmark, so I left them alone. Field
multiplications and the scan are most of the rest. Not built, with estimates from operation counts:

- Affine additions with shared inversions, on the Weierstrass form: about 5% of a signature, for a
  third set of formulas with exceptional cases.
- Holding a partial session until it is full: about 4% of a signature, for one more slot of latency.
- Admitting four requests of a host in a row would bring request signatures from 13.1 to 9.3 µs.
