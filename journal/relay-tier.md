# Untrusted relays for names

## Problem

In a datacenter restart 40,000 resolvers of 100 names need about 95 MB/s from each of seven replicas.
Our real machines carry about 40, and 35 to 40% of the lookups were refused
([sparse-hosts.md](sparse-hosts.md)). The bytes are proofs that each resolver needs, so only more senders
help. More members would slow consensus, and a trusted cache would give up the promise about answers.

## Freshness

| Option | Result |
|---|---|
| Forward each sync upstream | Not built. It saves sockets and no bytes. |
| The relay asks the members for attestations itself | Not built. Every relay would need seven connections, and members would sign for each relay instead of for seven peers. |
| Serve the mirror under the mirror's own deadline | Not built. A resolver cannot check when another machine created a nonce. |
| Nest: the root of the relay's nonce tree is its mirror's nonce | Chosen, aeb893c. No signed or stored format changes. |

The inner root enters the outer tree as a leaf, with the leaf prefix, and the resolver checks two ordinary
inclusion proofs. Splicing them into one path would not give an RFC 6962 proof, since the trees differ in shape.
A relay's mirror rejects a nested proof: a lying replica could otherwise hand it a valid one that it
cannot pass on. The mirror is an ordinary `Resolver` and the serving side an ordinary `Server`, so hedging,
epochs, deltas and session limits exist once.

## Consistency proofs

A relay has no log, and each resolver needs a proof from its own last head.

1. **Fetch one for each pair of heads** (aeb893c). It adds a round trip to every round. The promise check
   also showed that one enrolled host could take all 64 fetch slots with invented heads, which sent the
   relay's other resolvers to the replicas.
2. **Derive them** (cc935c4, chosen). The mirror receives the proof between each two consecutive heads.
   Every hash of the proof from an earlier head to the latest is in one of those, or is computed in
   checking it. The relay keeps 6 s of these hashes. Only a resolver that arrives from elsewhere needs a
   fetch, and those are limited to 40 a second.

The second commit also stops a relay's sync from waiting for a 200 ms cohort at the replica. I had expected
10 rounds a second, and saw 4 to 5. The two changes were not measured separately. It also fixes a nil
dereference that the promise check found: a timer that fired early gave the mirror a sync without a nonce.

## Failing over

Among replicas, f+1 attempts reach a correct one. Among relays no number does, so they get a time budget:
what is left of the deadline after 1.5 s for the replicas. Two things keep 40,000 resolvers from leaving
merely slow relays for replicas that cannot carry them. A dial is speculative while a relay's reply is
pending, so a saturated replica declines it. And a resolver backs off from the relays only when a replica
has really answered, not when the whole exchange fails for lack of a quorum.

I chose one backoff for the tier over one for each relay. With 24 silent relays and a backoff for each,
nearly every sync would wait for two that are due again.

## Access

Names are for enrolled keys only. Proving enrolment against the state root was not built: one replica's
word admits a key, since that replica could disclose the names itself. A denial is put to f more, or one
liar could close a relay to all new connections. Keys go in batches, because a connection may make only
200 queries a second and a restart brings each relay over a thousand keys at once.

## Measurements

Loopback, on a shared 32-core machine with a load average of 10 to 80. The replicas had six cores, the
generator eight or nine, and **a relay one**. No run had a wrong answer. The command was

```sh
septet-fleet storm --instances 30000 --rate 2000 --hosts 1667 --resolvers 1667 \
    --lookups-per-second 8335 --relays 127.0.0.1:27200 [--cold-start]
```

| Warm caches, single runs | Sent by the relay | Relay's core | Rounds a second | Refused |
|---|---|---|---|---|
| aeb893c | 39 MB/s | 33% | 4.4 | 0 of 135,670 |
| cc935c4 | 36 MB/s | 32% | 7 | 0 of 134,845 |
| aeb893c, 3,334 resolvers | up to 85 MB/s | 52 to 88% | 3.5 to 6 | 7,476 of 263,318 |

The generator was saturated in the last run, so it does not show the relay's limit. With 1,667 resolvers the
relay had at most 180 MB resident. Without it the replicas answered 41,799 syncs with 865 MB in such a storm;
with cc935c4 they answered 139, most of them the relay's. With aeb893c it was 1,882, and I did not find out why.

| Cold start, alternating | Refused, of about 130,000 | p99 of a lookup | Rounds | Relay's CPU time |
|---|---|---|---|---|
| aeb893c | 528; 14,302; 0 | 2.4; 7.7; 1.6 s | 77; 73; 77 | 8.6; 5.8; 8.6 s |
| cc935c4 | 0; 0; 0 | 1.3; 1.5; 2.6 s | 130; 142; 136 | 9.4; 9.4; 8.7 s |

Other work probably caused the worst run, so the rounds are better evidence than the refusals. A cold start
costs more than a warm one, about 55% of the core, because each new name is a sync of its own.

With 1,000 resolvers on two relays and 1,000 changes a second, I killed one relay, paused one, and paused
both, in one run each. None of about 60,000 lookups was refused in any of them.

A resolver draws about 23 kB/s in this storm, so on a network of 40 MB/s a relay runs out of bandwidth at
1,700 resolvers, long before it runs out of processor. I had planned 24 relays for 40,000; it should be 48.

## 40,000 resolvers on real machines: no gain yet

Seven 4-core replicas and 48 relays of one core in three sites, with 3,600 changes and 200,000 lookups a second.
One run each, and no request failed.

| Commit | Generators | Start | Lookups refused |
|---|---|---|---|
| aeb893c | 39 × 2 cores | warm | 33% |
| aeb893c | 39 × 2 cores | cold | 34% |
| 98dabfb | 39 × 5 cores | warm | 39%; none in the first 6 s |

Without relays it was 35%. In a run like the first two, the generators had 1 to 2% idle time, and I took that for
the cause. It was not the only one: with 2.5 times the cores they were 20 to 50% idle, and the result was no better.

The relay that I looked at in the last run sent 14 MB/s and had 20% idle time, of which its own process took only a third of
the core. The 40 MB/s by which we had sized the tier was a figure for 4-core machines, whose user-space network has a
core to itself. Its mean reply was 60 kB, because this storm fills every popular service from empty. Late
resolvers added a second relay and then the replicas, whose dials and replies delayed their attestations to each other
beyond a second. Then no relay could get a fresh round either.

So the fallback couples the tier to the bottleneck that it was built to avoid. Next to try: relays of two or more
cores, a replica that serves relays before resolvers that have relays, and shedding names when only relays are slow.

## Not done

The relays' priority and shedding at a slow relay came later: [sync-congestion.md](sync-congestion.md). Relays are not
discovered through the log, and cannot be chained.

## The rules as built

### Heartbeats and CRLs

Every 100 ms a relay sends each member its rows of the [heartbeats](../docs/names.md#dead-hosts) that have arrived, on a connection that carries nothing else.
One relay forwards those of up to 160,000 processes. A member spends 0.4 µs on a row.

A relay fetches each CRL once and verifies it. It keeps the changes of the last 64 lists that it has held, up to 1 MiB, and sends a host those
since the host's own list. A host with an older list gets the whole.

A host learns the number of the latest CRL from its syncs, so no relay can pass an older one for it. While its list is behind, the host reports
`septet_agent_revocation_list_current` as 0. A relay that withholds the list costs it 1.5 s. If all its relays do, it [turns to the replicas](../docs/relays.md#when-relays-fail).

### Access

Names, receipts and registrations need an enrolled key. The relay asks a replica about the key of a connection at its first use, and when
the host connects with a new key. Acknowledged heartbeats confirm the key from then on; without them the relay asks again every 30 s. It stops serving a key at most 60 s after the last confirmation, and remembers a denial for 10 s. It ignores a replica
that is over 15 s behind its mirror. While the mirror first fills, it serves registrations on the word of any replica, and no names or receipts. Whoever has a relay's address learns the requests of its hosts and the hashes of their names.
