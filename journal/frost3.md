# FROST3, and nonces ahead of a storm

## Problem

A burst of 160,000 certificates in 6 s allows 94 µs and 1,500 sent bytes per certificate and replica. The release
took 165 µs, of which shares were 44 and nonces 20, and its leader sent 2,440 bytes.

## Options

Figures from a prototype on the release, in µs per certificate and replica.

| Option | Gain | Decision |
|---|---|---|
| FROST2: one binding factor | shares 44 → 29 | Rejected: signers still receive and decode ten points |
| **FROST3**: also only the sums of the commitments | shares 44 → 23; 280 bytes | Built, a9959bc |
| **Nonces in advance** | moves 20 out of the storm, for 63 MB | Built, f0bf600, in 29 MB (computed) |
| Table scan with experimental SIMD | nonces 20 → 15 | Rejected: needs a special build |
| One host signature per 16 requests | 16 → 2 | Outside signing |
| State root every 16 slots | at most 6 | Outside signing |
| Coalesced admission and writes | 0 to 3, within noise | Outside signing |
| Omitting repeated heads; compressed proposals; proposals by digest | 70, 420 and 1,350 bytes | Outside signing |

## The scheme

I did not have the text of the two papers. The code follows the draft BIP "FROST Signing Protocol for BIP340 Signatures",
and I compared key generation with the description of SimplPedPoP in the ChillDKG draft.
[The manual](../docs/threshold-signatures.md) lists what the proof assumes and what it does not cover.

- The stored version of ROAST's reference code omits the signer set from the binding factor. The draft hashes it, with its length. So do we.
- Any binding factor gives signatures that verify, so no ordinary test notices a missing input. The test vector of RFC 9591
  no longer applies; `TestSharesMatchReferenceImplementation` computes each share from the equations on another library.
- Hashing P/8 as received would save six doublings, but gives one pair (D, E) 64 binding factors. The hash takes the products.
- A 128-bit binding factor would halve the coordinator's doublings, and one factor per session would save a third of a
  signer's additions. Neither is the proven scheme, so neither was built.

A signer no longer sees its own commitment, so a request names nonces by block and index. A block of 64 is one seed and a
bit mask: 40 bytes. A request has 201 bytes per target instead of 713.

## Each change by itself

Processor seconds of `go test ./internal/crypto/issuer -bench Cluster -cpu 1 -benchtime 28000x`, which includes filling the pools.
The versions of one table ran at the same time on one core of a shared Xeon machine, on each of three cores.

| | Core 1 | Core 2 | Core 3 |
|---|---|---|---|
| RFC 9591 | 13.55 | 14.68 | 12.95 |
| FROST3 with seeds | 10.01 | 10.51 | 8.85 |

| On top of FROST3 | Core 1 | Core 2 | Core 3 | Kept |
|---|---|---|---|---|
| Nothing | 10.80 | 10.84 | 10.95 | |
| Field additions in Go, to avoid calls into assembly | 10.88 | 10.87 | 11.03 | no; I had guessed a gain of 8% |
| Pippenger's window one bit narrower | 10.74 | 10.80 | 10.90 | no |
| D − R normalized before the product | 10.75 | 10.86 | 10.89 | no |
| Sessions of 256 | 10.46 | 10.53 | 10.59 | no: sessions in a real burst averaged 19 to 71 |
| Table scan fully unrolled, masks by arithmetic | 9.89 | 9.95 | 10.07 | in part |

For nonces alone, arithmetic masks gain 3%, four entries per iteration 6%, **both 10%** (51b7ccd), and full unrolling with
those masks 14%, for 100 generated lines. Zero against random scalars gave Welch's t of −0.8, −2.0 and 0.9 in 200,000
multiplications each. The rejected variants were scratch code and are not in the history.

In six-second profiles of a burst on separate machines, one run each, threshold signing fell from 41% of a replica's time
(429cb81) to 22% (f0bf600): signers from 20% to 14%, coordinators from 10% to 8%, and nonces from 12% to none.
The burst took 13.2 s against the release's 13.6 s. That commit has other changes too, one of which added 28,801 hedged requests.

## The reserve

The old reserve followed the number of endpoints, so a fleet's first storm had none, and it covered half a storm with two
replicas dead. Now each coordinator holds a fifth of the fleet size from every member, and an enrolled host counts as 160 instances.

I expected filling it to take 0.4 cores. On the slower test machines nonces took 14.6 s of one replica's 51 s in a run at
270 requests a second, most of that for the reserve. It now grows at 30% of its pace while a signature is pending.
A storm that starts seconds after enrolment or a restart still finds only a part of it.

## Roofline

Estimates from operation counts, at 20 ns per field multiplication with its additions. The profile is of a local burst
at a9959bc without a reserve, in which replicas took 130 to 145 µs per certificate; its shares are scaled to 140.

| Per certificate and replica | Multiplications | Roofline, µs | Profile, µs | The rest is |
|---|---|---|---|---|
| Nonces (5/7) | 510 | 10 | 24 | the constant-time scan, SHA-512 |
| Signer (4/7) | 400 | 8 | 15 | four SHA-512 hashes, reading the entry and encoding its certificate |
| Coordinator (1/7), with final verification | 365 | 7 | 9 | the same |

Request signatures took 21 µs, a fifth of it the square root for R. Their terms already merge per key, so they gain only from
batches with fewer keys. A P-256 leaf key takes under 1 µs to check. An Ed25519 leaf key takes a whole scalar multiplication,
which point halving could shorten; it is not the default, and was left. A client verifies one signature per certificate, on its own host.
