# JWT-SVIDs

## Problem

A JWT should be "logged like a certificate". But a certificate is public, and useless without its key, while a JWT is a bearer token. On the path of a certificate, the entry replica combines the
signature, a relay forwards it, any member can ask for the shares of any entry, and anybody can replay a logged request to get the reply. So one liar, or one reader of the log, would have had every workload's token.

## Keeping the signature secret

| Option | Result |
|---|---|
| A secret in the JWS header. The host gives the SHA-256 state after it, and the members hash the claims onto that | Rejected. The members cannot see that the prefix is only a header. A host could hide a second payload in it, which a parser that splits at the first and the last dot would read. |
| Each member encrypts its share to the host, which combines | Rejected. Neither the entry replica nor a relay could tell a wrong share. A lying entry replica could make a relay look faulty, and an honest one would have to wait for all seven. |
| Blinding, with the factor's hash in `jti` and no proof | Not taken alone. The argument needs a full-domain hash, which PKCS #1 v1.5 is not. |
| **Blinding, with a proof that the host knows the factor's root** | Chosen. Every hop verifies the blinded signature, and the combination, the challenges and the backlog are those of certificates. |

The host draws r and logs R = r^e. The members derive x from the entry, and sign x·R. That gives σ·r.

- **Secrecy.** R is uniform and used once. Whoever derives σ from σ·r has r = R^d, and has inverted RSA.
- **No other signature.** Without the proof, a host would log R = x'/x and get the signature of any x'. The proof is that of Guillou and Quisquater, in eight parallel rounds with challenges of 16 bits, since a challenge must be below e.
  A host that knows r could compute σ·r from σ, so it learns no more than σ.
- **One blinding for each JWT.** `jti` is the hash of R, and the proof is bound to the instance, the audiences and the key. Otherwise the same x under a known and under an unknown blinding would reveal the latter.

Blinding and the proof are textbook constructions, written from memory. **Their combination with Shoup's scheme has this argument and no published proof.** It affects only JWT keys: a root signs no blinded message.
The signers check the proof, not the state machine, so a replay pays nothing for it. An entry with a wrong proof is logged, charged to its host, and never signed.

### A second reading

A model that had not written the code looked for attacks, and found none.

| Question | Answer |
|---|---|
| Can a host guess the challenges? | One hash gives all eight, so it must guess 128 bits. Two answers to one round differ by less than the prime e, and give r. |
| Does the log help to get a token? | No more than a forgery: for any x, R = t^e/x has the public blinded signature t, and the proof and `jti` can be simulated with a random oracle. |
| A host uses x·R of another's entry as its factor, whose root is public | It gets σ'·σ·r, and so only its own σ'. |
| A later holder of the instance replays R and its proof | Both signatures have one r, so whoever has the first token derives the second. That has the same subject and audiences, and the holder could have had it anyway. |
| `proveShare` takes any x from a peer | It only confirms a share that the peer has. With four shares, the peer can check that by combining. |

What is missing is a reduction for many adaptive requests: extracting each r rewinds the host, which is the known gap of such Fiat-Shamir proofs. The host's arithmetic on r does not take constant time.

## The state

| Question | Choice | Alternative |
|---|---|---|
| The key | An added RSA key becomes either a root or a JWT key. Acknowledgements, rotation, margins and the rules of a recovery are shared. | A second list of keys would repeat all of those. |
| The entry | A certificate entry whose hash is that of the JWS signing input. | A new type would need its own path through replay, completion and signing. |
| The instance | The host must hold its lease, and the record does not change. | As the instance's latest request, a JWT would supersede a concurrent renewal. |
| JSON | Concatenation, with audiences and URLs that need no escaping. | The escaping of `encoding/json` may change between Go versions, and the state must not. |
| The lifetime | A setting of the key, at most an hour. | Revocation would need a list that no JWT verifier reads. |
| Discovery | An agent serves it from its verified bundle. | A replica could serve a key of its own. |

I read the JWT-SVID standard and section 6 of the Workload API standard in github.com/spiffe/spiffe.

## Open

- The blinding needs a cryptographer's review.
- The Go client, the command line and the Kubernetes controller issue no JWT.
- Throughput is not measured. The simulator has no RSA key, so JWTs are tested with liars only in `rsaissuer`.
- An entry is about 3 KB, most of it the proof. The proof could travel beside the request, outside the log.
