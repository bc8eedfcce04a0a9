# Eight field products at once, without a wide multiplier

## Problem

In a first issuance of a million certificates on separate machines, field arithmetic took about 35 of a replica's 169 µs for each certificate: request signatures,
nonces, the threshold signature's checks, and a heartbeat key for each host. Those machines have AVX-512 with IFMA, but Go 1.26's `simd/archsimd` exposes neither IFMA nor a
512-bit product of 32-bit integers. [The AVX2 lanes](vector-code.md) multiply only 1.3 times as fast as CIRCL's scalar code.

## Options

| Design | Vector operations for eight products | Decision |
|---|---|---|
| Twelve limbs of exact doubles | about 200 | [Built and removed earlier](vector-code.md) |
| Five limbs, each product split into halves by two fused multiply-adds | about 190, by count | Not built: a product must stay below 2^102, which leaves no room for a sum as a factor |
| **Five limbs, each column computed twice** | 130 | Built, 2a2683fd |

`VPMULLQ` gives the low 64 bits of a column exactly, and floating point estimates its quotient by 2^51. The estimate is wrong by up to 2^11, but the remainder that it leaves
fits in 63 bits, and so follows from the low bits. Limbs are signed, so a difference needs no multiple of the modulus. The bound is in the comment of `multiply`: the magnitudes of
two factors may have a product of 16, and the formulas reach 12. A test multiplies extreme limbs of both signs at 16.

The values are integers or integers times 2^-51, so no operand is subnormal, and the time does not depend on a secret. In timing tests of 60,000 calls, zero against random scalars, Welch's |t| was below 0.8 in three runs of `MultiplyBaseAll` and one of `ComputeSharedSecrets`, and 1,184 for `MultiplyAll` as a control.

## Results

One core of a shared AMD EPYC VM with AVX-512, in µs. The first column is the same build with `GODEBUG=cpu.avx512f=off`, or the commit before. Runs vary by about 20%.

| | Before | After |
|---|---|---|
| A field product, ns | 10.4 | 2.2 |
| A nonce, `BenchmarkMultiplyBaseAll` | 2.7 to 3.3 | 1.2 to 1.3 |
| A product of `MultiplyAll` | 17 to 22 | 6.5 to 7.3 |
| Decoding a point, `BenchmarkDecodeAll` | 3.2 | 0.9 |
| A heartbeat key, `BenchmarkComputeSharedSecrets`, 8eb8f509 | 30 | 8.1 |
| A request with its own signature, `state.BenchmarkVerifyRequests/1`, twice in turn | 17.5, 16.4 | 7.5, 8.4 |
| Four requests for each signature | 7.5, 6.7 | 4.1, 4.4 |
| 32 for each | 3.2, 2.7 | 2.7, 2.8 |

A sum of terms, half of whose scalars have 128 bits, as the least of 100 runs:

| Terms | 3 | 5 | 6 | 8 | 9 | 17 | 33 | 128 | 512 |
|---|---|---|---|---|---|---|---|---|---|
| Straus or Pippenger | 31 | 47 | 52 | 62 | 67 | 84 | 161 | 670 | 1,674 |
| Lanes | 38 | 48 | 48 | 49 | 65 | 67 | 89 | 194 | 678 |

Each lane has its own term, with signed digits of four bits. Each digit index has its own sum over all groups of eight, so the doublings are shared, and only one group's table must be in the cache.

## What I got wrong

- **I expected 12 ns for eight products, and the first version took 21.** The compiler kept the operands of both passes alive, and spilled twenty vectors to a stack that is not aligned.
  Storing each column to the workspace makes it load them again: 17.6 ns, without a spill. The 80 multiplications and conversions share two or three ports.
- **Small sums gain nothing.** Their 253 doublings take 34 µs in lanes and 22 in scalar code.

## Cost

It is a third implementation of the field, beside the portable one and that for AVX2, which processors without AVX-512 still use. Tests run all three against `edwards25519`.
A workspace has 100 kB, and the nonces' table 196 kB in place of 284. Intel's `VPMULLQ` takes three micro-operations, and I had no such machine to measure.
