# The RSA issuer

Chromium, NSS, Java 11 and PostgreSQL's channel binding reject every certificate with an Ed25519 signature, so each user needed a second CA.

## The scheme

| Scheme | Shares that give the key | Assessment |
|---|---|---|
| Honest-majority ECDSA | 3 | one site of a 3+2+2 placement would hold the key |
| CGGMP | 5 | hundreds of milliseconds per signer (recalled, not measured) |
| DKLs23 | 5 | no dealer, but three rounds and an estimated 200 kB per signer; no maintained Go library was found |
| One intermediate per replica | 1 | one liar issues outside the log |
| **Shoup's threshold RSA** | 5 | one message, no nonce; needs a dealer, and has no resharing |

CIRCL's `tss/rsa` is deprecated, takes variable time and cannot verify a share. Secret exponents here go through `filippo.io/bigmod`.
A share takes 4.1 ms and a combination 0.8 ms (`go test -bench Signature ./internal/crypto/thresholdrsa`, on a loaded machine).
The code was written from a recollection of the paper, whose text was not at hand. Signatures equal those of `crypto/rsa` for every quorum, which checks the
arithmetic but not the lengths in the proof.

A search for safe primes that sieves p and (p−1)/2 together by the primes below 2^20 found a key of 2,048 bits in 0.4 s and 0.9 s on four threads.

## Wrong shares

| Option | Cost |
|---|---|
| A proof with each share, as in the paper | triples a signer's work, and the coordinator spends 12 ms on each of five |
| Try the other subsets | 21 for seven members, but 4,368 for sixteen |
| **Combine first, and challenge the five after a failure** | one more round trip, once per liar in 10 minutes |

A member's shares are ignored until it proves the one in doubt. Omitting proofs only removes messages from the adversary's view.

Wrong guess: that a challenge could name the log entry. A CRL leaves the history within seconds, so an honest member would have stayed in doubt. It names the
digest and the share instead, and a member proves only a share that equals its own. That signs nothing for a peer that lacks the share.

## The state

An RSA root is apart from the FROST roots, whose list assumes one key ceremony and consecutive IDs. Its ID is a log index, which a recovery never reuses.
Each certificate entry repeats the root's name, key identifier and modulus, about 350 bytes, so that a receipt still verifies alone and for ever. A batch has at most 128, since a fetch must hold any batch.

Shares and certificate are two operations. One would have been simpler, but a company's CA takes days, and some member rotates the key that its share is encrypted to about once a day.
The encrypted shares stay in the log, so a member's signing key of that day is as valuable as its share.

## The CRL

| Option | Against |
|---|---|
| A third list in each publication | a root without five holders would stop every revocation, or a relay could omit the list unnoticed |
| Log each signature | a second entry per CRL, and hosts could rarely match it to their list during a mass revocation |
| **Derive it from the logged list, and fetch only its signature** | a second call for the hosts that trust an RSA root |

## Who trusts it

A dealer or a parent CA is outside the five promises. Putting the root in every bundle would have extended that to the whole fleet, so a workload opts in.

## Further names

An operator sets networks freely. If any host could certify an address in its networks, an operator could get a certificate for any database's address. So that, and each DNS suffix, takes the admins.
`RotateRoot` first had a list of names. Deriving the constraints from the grants needs no flag, and cannot disagree with them.
