# Signed digests in place of Merkle paths: built, and removed

Commit 542a6a1 added them and ca35ced removed them. The shorter header and delta of ab71686 stay.

## Problem

40,000 resolvers of 100 names filled the replicas' links at 270 name changes a second. Seven links of 40 MB/s carry 7 kB/s per
resolver, and five carry 5. A sync's header alone was 3 kB/s. The rest was mostly hashes: any change in the fleet alters the
top of the trie, so a resolver paid for changes that did not concern it.

## Options, from a model of the trie alone

kB/s per resolver of 100 names, with 120 million log entries, before anything was built. Syncs were 0.8 s apart, or 2 s from 3,000 changes a second.

| Changes a second | Proofs | Changed prefixes in the seal | The same, tuned | Digests | Lookups that wait, with prefixes |
|---|---|---|---|---|---|
| 15 | 4.1 | 3.7 | 2.0 | 2.0 | 3% |
| 270 | 12 | 8.5 | 3.5 | 2.2 | 19% |
| 3,000 | 18 | 22 | 6.1 | 1.3 | 33% |
| 160,000 created, at 8,000 | 32 | 27 | 9.3 | 4.4 | 35% |

- **Changed prefixes** also had counterexamples: an address that goes A, B, A within an interval; a lease expiry, which has no entry;
  a miss that skips an interval. One host can grind prefixes that collide with popular services in 0.3 s, and cost every resolver 32 kB/s.
- **A trie ordered by popularity** saved 12 to 19%, and one ordered by recency cost more. **A broadcast** takes 29 kB/s at 3,000 changes a second.
- **f+1 signatures or MACs** of a result would be safe against two liars, but the record would not be quorum-signed.
- **Relays that carry requests** would save 4 of 30 core-seconds in a cold burst, and could forge refusals.
- **One signed tree of changed services** for all resolvers needs no selections at the members. I estimated 25 hashes a sync beside the paths within services, over the 2.5 kB/s. Not built.

## Each step by itself

`go run ./tools/syncmodel`: the real code in virtual time, replies in kB/s without TLS, instance IDs of 16 characters, and a log of
160,000 entries, which flatters the first column. Requests add 0.16. A star marks syncs that the replica stretched to 2 s.

| Case, changes a second | Before | Short header | Trimmed delta (ab71686) | Digests (542a6a1) | Between replicas; with two liars |
|---|---|---|---|---|---|
| Rest, 15 | 3.48 | 2.79 | 2.39 | 1.70 | 0.34; 0.64 |
| Storm, 270 | 6.99* | 6.74* | 5.37* | 1.95 | 0.34; 0.64 |
| Largest service redeployed, 200 | 3.65 | 2.98 | 2.77 | 1.98 | 0.34; 0.64 |
| Datacenter restart, 3,000 | 17.9* | 17.7* | 14.4* | 3.32 | 0.34; 0.64 |
| Burst, 8,000 | 40.0* | 39.8* | 35.7* | 8.57* | 0.34; 0.61 |

The liars attest, sign nothing and claim to lack every selection. They changed no reply.

The short header needs no new state: a resolver's head already holds its log's compact range, in the seal's proof. It rebuilds both
proofs and verifies them as before. The trimmed delta omits leaf keys, and the shape of inner nodes that keep it.

## The design

The first proposal had each member sign if the head covered what it had cosigned on receiving the nonces. Two liars that attest
early and then sign nothing would force another head. Instead a signer **verifies the five attestations**, as the resolver would have.
The freshness rule is unchanged and only delegated, and any member that has executed the head can sign. The Promela model rejected a signer
that skips the check, and a signature without the epoch.

Members compute the very bytes of the reply and hash them, so a resolver needs no trie. Samples are windows by rank, so the changes are
edits by rank; hashing each resolver's window would have cost an estimated 30 µs a sync at every member.

Selections are named by an ID of the entry replica, not by their hash. With hashes, a host could have two sessions share one, replace it in
the first, and stall every round through the second. The price is that a resolver that moves is defined again, at 1.9 kB for each peer.

## On real links

One run each. With `septet-fleet sites --bandwidth 4`, 2,000 hosts and 270 requests a second on one busy machine, at ff54ee5:

| | Proofs | Digests |
|---|---|---|
| Healthy | 0.7% refused, request p99 3,355 ms, 9.5 kB/s a host | none, 302 ms, 5.3 kB/s |
| `bad-digests,slow-names` on two | 4.0%, 3,070 ms | 4.1%, 2,198 ms |

On separate machines with 40,000 hosts and 4-core replicas, one run each, with the [load rules](resolver-load.md) of the time:

| Case | Proofs | Digests |
|---|---|---|
| 270 a second | 3 lookups refused, request p99 1,216 ms, 9.3 kB/s a host | none, 449 ms, 3.2 kB/s |
| The same, two replicas paused | 39% refused, 1.0 GB | 43%, 1.5 GB |
| 160,000 at once | done in 39 s, 72% refused | 74,000 done in 45 s, 73% refused |

**Decision: proofs.** Digests win where the link is the limit, and they alone reach 2.5 kB/s. But these replicas lack processor
time first, digests met no further target there, and they made a burst slower than the first release. I first declared them the
winner on one healthy run, in which proofs refused 13% because of an eviction rule that I then fixed. Faster processors may reverse the choice.

## Costs and wrong guesses

- I estimated 3 µs a sync at each member. On the test machines it was about 25, or half a core at 20,000 syncs a second. Those replicas are short
  of processor time before bandwidth, so they stretch syncs to 2 s, and a change took 2.2 s to appear.
- With 1,000 hosts a round has few resolvers, which share nothing. Digests took half of every replica's processor in a burst. From 4d81c51 a replica used them only from 1,000 sessions.
- Late resolvers started 50 rounds a second, each verified by all. They then joined the next cohort.
- One missing selection keeps a member from signing a whole round. Retransmitting definitions made peer traffic exceed the replies, until it got a rate limit.
- Digests are not logged, and nothing checks them against the seal afterwards. Forging one takes five members.
- Proofs remained for misses, mirrors, relays and the first release, so digests were a second verification path of 1,800 lines with their tests.
