# The name trie announces the latest CRL

## Problem

A CRL was verified as signed and logged, but one replica chose which. A home replica that replayed a list,
even one that had expired 30 days before, made `cert verify` print "verified" for a revoked certificate. Hosts
polled once a minute, a different replica each time, so two liars could triple that. A revoked host was no longer
enrolled, could not fetch the list that named it, and stayed ready. A restarted agent forgot its own `crl.pem`.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Poll a quorum every 5 s | 40,000 calls a second and five connections per host | kept only for single reads under state version 1 |
| The CRL's index in the seal | 8 bytes a sync | released agents cannot parse another seal |
| The index in each attestation | a second signature per round, for released resolvers | the client must take the largest of five claims, so a liar's false one can never be satisfied or disproved |
| The index as the last sibling in the nonce tree | 32 bytes a sync, no format change | a member that is one CRL ahead cannot sign the round, so a series of revocations would stall DNS |
| A proof of the cluster record under the state root | a second trie in syncs and relays | works under version 1, but clients would parse a record that changes with the state version |
| **One reserved leaf in the name trie** | below | chosen |

Only the last was built. It needs no new message, relays already carry it, and it is a function of the head, so no
replica has a say. Mean bytes of a sync's delta on a trie of 160,000 endpoints, over 100 random selections:

| Cached names | 15 changes a second | 270 a second |
|---|---|---|
| 100 | 704 → 705 | 5,894 → 5,921 |
| none | 33 → 160 | 33 → 323 |

A Go program with an identity and no lookups did not sync before, and now does.

## What a push costs

Polling spread 40,000 downloads over a minute; an announcement puts them in 800 ms. With 20,000 entries that is
17 GB for one more revocation. So the client names the hash of its list and gets a patch: 292 bytes in place of
415,583, for one new and 500 expired entries (`TestPatchLengthFollowsTheChange`). Replies over 4 KiB share 16 MiB/s
per replica, one per key at a time. A fetch hedges after 1.5 s and not the usual 100 ms, which a threshold signature
can exceed and which would then dial from every host. By arithmetic, seven replicas send 40,000 hosts about 130 new
entries a second, so one revocation of more than about 500 certificates misses the 5 s. This was not run at 40,000 hosts.

Polling remains only as the behaviour of a client that has no announcement: no quorum, or state version 1. A loss
of freshness alone must not trigger a fetch, since it hits the whole fleet at once; a refusal of the host's key does.

## Results

Seven replicas on loopback, on a machine busy with other tests. Time from `cert revoke` to another host's `crl.pem`:

| | Before | After |
|---|---|---|
| One revocation, with 20,000 listed | 43, 51, 61 s | 0.12 to 0.49 s (six) |
| The revoked host reports it | not within 75 s | 4.8 s, when its last sync runs out |

## Wrong guesses

- "A CRL never goes back" is false after a recovery that loses entries: a stored list with a higher number would
  block every later one. A list is dropped once a head that was fresh after its arrival announces a lower index.
  For the same reason a patch's base is a hash and not an index.
- A list that lacks a certificate says nothing once that has expired, by either the local clock or the list's.
  `cert verify --allow-expired` now reports the revocation as unknown.
- Files are not always prompt: one delivery took 4.7 s, because an agent keeps each generation for 5 s.
