# Freshness: batched nonces, and a deadline on the resolver's own clock

## Problem

A lookup must be at most 5 s behind the latest committed change, or refuse. A quorum-signed head does
not say whether a larger one exists, and a lying replica can serve an old one.

## Options

| Option | Why not |
|---|---|
| Trust the time in the seal | It needs synchronized clocks and a batch every second. A view change would refuse lookups, as leader elections did in Consul. |
| Each resolver asks five members | 40,000 resolvers would cost 200,000 signatures a second: 5.6 cores at 28 µs, and five connections each. |
| A replica batches nonces in a Merkle tree | Chosen. At most 50 rounds a second per replica, whatever the number of resolvers. |

The first two were rejected on paper. With the third, 7,142 syncs a second cost 0.11 core, all seven
members' signatures included.

## Details that needed a decision

- **800 ms, not 1 s.** At 1 s, the p99 of visibility is a second plus the sync's latency, which misses
  the goal of 1 s. A push would need an index from names to sessions on every replica. Measured on
  `septet dev`, from the end of `name register` to the agent's DNS answer, over 50 changes: median
  0.49 s, maximum 0.82 s.
- **Attestations do not bind the epoch.** The verifier takes the keys from the head, so a key rotation
  voids only that member's attestation, and open rounds survive it.
- **A claimed size is never waited for.** A round completes when any quorum is covered by the replica's
  head. Signatures are checked only when they would complete it, so a huge size costs a comparison.
- **No retransmission.** The nonces of a round that is 200 ms old also join the next round, and the old
  one stays open in case it is only slow.
- **A miss carries no nonce.** A larger head inherits the deadline, so a miss takes one round trip.
- **The hedge delay follows the measured latency**, from 150 to 600 ms, and is 600 ms after f+1 members.
  A liar can raise the average and delay its resolvers by 600 ms. A fixed short delay would prevent
  that, but would double the load exactly when replicas are slow.

On `septet dev`, with four pairs of replicas paused in turn for 7 s each, about 10,600 cached and
uncached DNS queries had no wrong answer or refusal, and the slowest took 0.31 s. With three paused,
the agent refused after 4.90 s, and answered again 0.05 s after they resumed.

## The clock was most of a lookup

The deadline must count suspension, and Go reads `CLOCK_BOOTTIME` only by a real system call. A cached
lookup took 520 to 560 ns, against a goal of 200. A suspension moves the wall clock against the
monotonic clock, and `time.Now` reads both without a system call. `sched.BootTime` now keeps the
offset of the boot clock and asks the kernel again only when that difference moves by 1 ms. A lookup
takes 130 to 190 ns. The wall clock is only a trigger: a step causes one system call and no error.
The test simulates a suspension by editing the offset; no machine was really suspended.

## The rules as built

**Proofs.** Each seal has the root of a Merkle [trie](../docs/formats.md#tries) in which a service is a subtree. The first lookup of a name
fetches that subtree from a replica, with the hashes that prove it complete or absent. Of a large service it fetches a proven random
sample: 32 consecutive leaves from a rank that the resolver draws. The server may shift that rank by up to 8, to keep the same leaves while others come and go, so a liar chooses at most half of a sample. Later lookups only read memory.

**Sync.** Every 800 ms the resolver sends a nonce to one replica or [relay](../docs/relays.md). The reply has the newest head, the proof that it extends the
resolver's last head, and the changes to the resolver's names. The resolver verifies all of it, and switches atomically.
Replicas and relays keep the trie of every batch for 15 s, so a resolver that is late or moves to another server also gets only the changes.

**Mirrors.** A relay, or an agent with `agent.mirror_names`, holds every name. It fetches them in pages of 32,768, each verified against the newest head,
and then the changes of each batch, which a replica encodes once for all mirrors. A mirror that falls 15 s behind fills again. Meanwhile a relay sends its resolvers to other relays.

**Freshness.** The replica puts the waiting nonces in a Merkle tree. Each member signs that root together with the size of the largest
head that it has cosigned. A head is fresh if a quorum attests no larger size, because a larger committed head would share an honest
signer with that quorum. The resolver then answers until 4.9 s after it created the nonce, on a clock that runs during suspension.
This needs no leader and no wall clock, so a change of leader refuses no lookup.

**Faults.** If a sync is refused, invalid or slow, the resolver [asks other replicas](calling-policy.md#the-rules-as-built) before its
deadline. So two faulty replicas, or a cut link between two sites, cause no refusal while the correct replicas answer within 1.5 s and are not
[saturated](../docs/names.md#capacity). Without a quorum, a new resolver refuses within 3 s.
A sync also waits for the heads that its quorum has cosigned to commit, for up to 2.5 s.

### Measurements

A cached lookup takes 130 to 190 ns and allocates nothing, on one core of a busy 32-core AMD EPYC VM
(`go test ./internal/names -run '^$' -bench Lookup`). On `septet dev` there, 50 registrations reached the agent's answers in a median
of 0.49 s, and at most 0.82 s. [performance.md](../docs/performance.md) has the other figures.
