# One Ed25519 rule for requests

## Problem

All seven replicas verify every request, and they must agree on each. `crypto/ed25519` has no batch
verification, and its equation disagrees with every batch equation on signatures with torsion, so a
client could split the replicas by the way they happened to batch.

## Options

ZIP-215 defines one rule for both. Minima on a shared AMD EPYC virtual machine, in µs per signature:

| Implementation | Single | Batch of 64 |
|---|---|---|
| `crypto/ed25519` (another rule) | 47 | none |
| `hdevalence/ed25519consensus` | 47 | 24 |
| `oasisprotocol/curve25519-voi` | 30 | 18 |
| Our own eight-lane assembly (landed in 840baa0, removed in 9df4ff5) | 47 | 7.8 |

## Choice

curve25519-voi, although the version we use dates from 2023. The assembly was rejected for the reasons
in [frost-cpu.md](frost-cpu.md). ed25519consensus remains as the independent oracle of the fuzz test,
and a test covers all 196 pairs of small-order encodings.

A batch that fails is verified again item by item, so one invalid signature makes its batch cost
about 48 µs per item instead of 18. The result never depends on the batch's random weights.

## Bisection

A failed batch is now bisected, and the second half's sum comes from a subtraction. Of 512 signatures by 512 keys, in one run of
`BenchmarkVerifyBatchWithInvalidItems`, each cost 14 µs with none invalid, 27 with one, 31 with two, 70 with four and 63 with all.
Item by item it would be about 51 for any number, so the worst case is dearer. What bounds it is that a
peer's requests have [their own queue](leader-monitor.md), and a host's their own account.
