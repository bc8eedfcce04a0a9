# Certificates come from our own DER encoder

## Problem

A log entry holds the SHA-256 of a TBSCertificate, and every replica and auditor must derive the same
bytes for as long as the log exists. `crypto/x509` promises a valid certificate, not particular
bytes, so a Go upgrade on one replica could fork the state. Its parser can also change which public
keys it accepts, and a request's validity must not.

## Options

| Encoder | Time per TBSCertificate | Allocations |
|---|---|---|
| `x509.CreateCertificate` | 128 µs, with a signature and its verification (measured before the design) | |
| `cryptobyte.Builder` (in the tree at dbaa0f5) | 10.5, 14.4, 8.3 µs | 27, of 2,777 bytes |
| One buffer, lengths patched afterwards (ce0ca62) | 3.8, 3.7, 2.3 µs | 5, of 760 bytes |

The last two ran alternately on a 32-core EPYC VM at a load average near 50:
`go test ./internal/crypto/pki -run x -bench TBS -benchmem`. I had guessed 1.5 µs for `cryptobyte`. It
allocates a child builder per nested element, and took a sixth of the serial execution profile.

## Choice

The single buffer. Its two primitives, an element and an integer, are 25 lines. The golden file was
written with `cryptobyte` and passed unchanged. `cryptobyte` still does all parsing.

Public keys are checked against four fixed algorithm identifiers, then for being on the curve (1.2 to
1.4 µs for P-256) or for size and parity (RSA). A fuzz test requires that every accepted key is one
that `crypto/x509` parses and encodes back to the same bytes.

## Profile decisions

- **The serial number is the log index.** Random serials defend against chosen-prefix collisions in a
  weak hash, which Ed25519 does not have. An index leads straight from a certificate to its entry,
  and the issuer's name contains part of the genesis hash, so two clusters never share a pair.
- **The root does not expire.** It cannot be replaced without a new genesis, so any date would only
  schedule an outage.
- **Backdating is inside the lifetime.** A certificate starts one skew bound early and lasts exactly
  the configured lifetime, so half-life can be read from the certificate.
- **A replica's common name has a space.** Software that authorizes by common name then cannot take
  member `billing` for service `billing`.
