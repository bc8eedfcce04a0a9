# The CA key is shared with FROST

## Problem

A stock TLS stack checks one signature and never looks at a tree head. If any machine held the CA
key, its compromise would yield certificates that are in no log and that every service accepts.

## Options

These were weighed before the code was written.

| Option | Result |
|---|---|
| Threshold RSA (circl) | 46 ms per signature, needs a trusted dealer, and the package is deprecated |
| Honest-majority threshold ECDSA | Every TLS stack accepts it, but three replicas recover the key, and there is no standard |
| FROST(Ed25519), RFC 9591 | 5 of 7, one round trip with commitments sent ahead, and a published test vector |

An Ed25519 root over P-256 and RSA leaves passed TLS 1.2 and 1.3 with Go, OpenSSL, BoringSSL,
GnuTLS, Python, Node, Java 17, curl and nginx. It failed with Chromium, NSS and PostgreSQL's default
SCRAM channel binding, and a P-256 root above it did not help. No Go FROST library was available.

## Choice

FROST, written on `filippo.io/edwards25519`, with shares that match the RFC's vector.

Two early experiments shaped the code. Three uses of one nonce pair revealed a share, so a nonce
lives in memory only and leaves its pool on the event loop before any computation. A commitment with
torsion gave a signature that `crypto/ed25519` rejects, so every point on the wire is an `Eighth`,
which the receiver multiplies by 8.

A request names a log index, never a message. Each signer derives the bytes from its own durable
log, which is why no valid certificate can be missing from the log.
