# Vector code without assembly

## Problem

Nonces were a sixth of a replica's time in a storm, and hashes another tenth. Prototypes in assembly had shown 16 → 3.2 µs for a nonce with IFMA, but the project has no assembly of its own.
Go 1.26's `simd/archsimd` has neither IFMA nor a 512-bit product of 32-bit integers. It needs `GOEXPERIMENT=simd`, so the portable code stays and must give the same bytes.

## Nonces

One constant-time base multiplication, as the least of several short runs on a busy Xeon (Sapphire Rapids). The rows ran alternately.

| Design | µs | Needs | |
|---|---|---|---|
| Portable, with CIRCL's field | 9.2 | | Kept |
| Eight lanes of 12 doubles, with sums in loop variables | 19 | AVX-512 | The compiler spilled them all |
| The same with a loop over the columns | 4.2 | AVX-512 | |
| The same unrolled, 3e6993b1 | 3.6 | AVX-512 | Removed in fcdaf6d5 |
| Four lanes of 12 doubles | 7.1 | AVX2 | Not in the history |
| The portable code with a vector scan of its table, c0c3800b | 6.8 | AVX2 | Removed in fcdaf6d5; a window of 6 bits gained nothing |
| **Four lanes of 10 integers**, fcdaf6d5 | 4.9 | AVX2 | Kept |

I built for AVX-512 first, and then the benchmark machine, an AMD EPYC, did not have it. One implementation for every x86 server is worth 1.3 µs on the others, and its bounds are simpler.

Half of the gain is the table lookup, which becomes a permutation of registers. The digits are all odd, so no addend is the identity, and the sum is negated in place of the addend.
A timing test of 60,000 calls, zero against random scalars, gave Welch's |t| < 1.3 in three runs, and 485 for the variable-time product as a control.
A lane's field product is only about 1.3 times as fast as CIRCL's. So the checks of openings and of request signatures, which have no secret lookups, stay scalar.

Since 4600bfe3 the window has 7 bits, and [eight nonces share each lookup](where-a-storms-time-goes.md#each-change). Processors with AVX-512 now use [eight lanes of another field](wide-field.md).

## Hashes

In ns for each message of 67 bytes, which is a trie's inner node, and of 500, which is a certificate.

| | 67 | 500 |
|---|---|---|
| SHA-256, standard library | 166 | 420 |
| Sixteen lanes, with AVX-512 | 65 | 220 |
| Four messages interleaved on the SHA extensions, 07fa4a7d | 112 | 400 |
| SHA-512, standard library | 390 | 1,430 |
| Eight lanes, with AVX-512 | 120 | 620 |

## What Go 1.26 does to vector code

- It allocates 15 registers, also with AVX-512, and spills whatever a loop carries beyond them, to an unaligned stack. Scratch memory therefore comes from a pool.
- It loads the count of `ShiftAllRight` with an SSE instruction. On the Xeon that made SHA-256 thirty times as slow. Copies of arrays use SSE too.
- It fuses three-way logic only for signed types.
- A preemption restores all vector registers and leaves their upper halves in use. The standard library's SHA-256 then runs up to 30 times as slowly until something clears them, so `batchhash`
  clears them first. Other callers showed no such loss in the profile of a storm, probably because copies and comparisons clear them often.

## The nonce reserve

Replicas used to compute the nonces of 163,840 signatures while idle, in 22 MB. A fleet of a million exceeds that six times, and a reserve for it would take 130 MB and 90 s after each restart.
It saved no processor time, and only moved it out of the first seconds. 5bedcf80 removed it. With portable nonces, a storm of 160,000 then took a median of 97 µs for each certificate and replica, from 88
(six runs each on the EPYC, from 85 to 102 and from 81 to 106). The pools of 2,048 commitments refill while sessions run, so a storm waits one round trip for its first nonces and none later.

## Faulty signers in a backlog

Without a reserve, a spoilt session wastes nonces that correct signers must compute again within their quota. One coordinator, 20,000 signatures, sites 20 ms apart, in virtual time:

| Two signers | At 8,300 a second: p99, longest | All at once | Nonces of other members for each signature |
|---|---|---|---|
| Correct | 40, 60 ms | 1.21 s | 4.6 |
| Dead | 40, 175 ms | 1.23 s | 5.0 |
| Invalid shares, or false refusals | 80, 100 ms | 1.34 s | 5.1 |
| Withheld or very late shares | 196, 215 ms | 1.49 s | 5.0 |

They cost one timeout and one window of nonces, so the quota needed no change.

## Other work on signing

f3fc62d6 shares the products of a nonce point's check with its addition, and recognizes a small order by the y coordinate: 16 → 11 field multiplications for each point. That is about 0.7 µs for each certificate and
replica by the count, and below the noise of a storm.

In a burst from many hosts, each has few requests and so asks for the interactive lane. That lane then ran at its quota, and FROST3 took 24 of a replica's 120 µs for each certificate, to sign a random third of them
one round trip sooner. Targets that overflow now count against the quota too, so a sustained overload closes the lane, and it reopens within half a second. With 5,000 hosts on a busy machine, where the rate was only just
above the quota, FROST3 fell to about 15 µs (one profile each).
