# Checking a head once

## Problem

Each receipt carries a head with five cosignatures and an origin signature, and all receipts of a
batch carry the same one. `go test ./verify -bench VerifyCertificate` on a busy machine: a
certificate with its receipt takes 542 to 611 µs under a new head and 87 to 96 µs under a known
one, of which most is the certificate's own signature.

## Options

- **A cache in the client.** The resolver, the auditor and the replica would each need their own.
- **A key of size and root hash.** A forged signature would pass once the genuine head is cached.
- **Batch verification.** About twice as fast, but it accepts signatures with torsion that stock
  readers reject, so a liar could hand out receipts that only Septet can check.
- **A cache inside the chain, keyed by every input:** the head's whole encoding, the digest of its
  epoch's membership and the log key.

## Choice

The last. The checks that depend on how long the chain is, such as the epoch's size range, stay
outside the cache. A test warms the cache and then corrupts each byte of a head.

The first version was two maps behind a mutex. It became a direct-mapped table of 1,024 atomic
pointers while removing shared locks from the storm (see storm-generator.md).

A head that ends the latest known epoch is accepted without its link, since the old members sign
it. Only a caller that needs the next membership, as freshness does, gets `ErrUnknownEpoch`.
