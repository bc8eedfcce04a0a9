# Samples that stay while other endpoints change

## Problem

At peak churn, 21 of a relay's 29 processor seconds went into deltas, and 16 of those into the nodes within services. Two thirds of that were first loads of nodes.
A [sample](names-samples-by-rank.md) is 32 leaves from a rank that is a fraction of the service's size, so any start or stop in a large service moved it. One sync of 100 services
then coded 51 leaves and 1,234 nodes within services, although only a few of the resolver's endpoints had changed. The nodes along the edges of a window are those that no other resolver reads.
Each move also replaced a record, and so an endpoint in the answers of DNS.

## Options

| Option | Result |
|---|---|
| Prefetch all paths of a delta in lockstep, in both versions | The third attempt at prefetching. It took 238 µs of its own, and the total stayed at 583 to 588 µs on a loaded machine. Not committed. |
| Whole subtrees of up to 8 or 16 leaves whose first rank is in the window | The load stays exactly even. 1,093 or 999 nodes in place of 1,234, and as many leaves, since a move then brings a whole subtree. A sample would have 17 to 47. Not committed. |
| A window from a key | It never moves, but a host can choose keys that enlarge its share. |
| **The server shifts the window by up to 8 ranks** | Chosen, ed68bc28. |
| On top of that, an array with one cache line for each changed node of a large service | No gain. Added in 720cabc6, removed in 9a2b20ae. |

## Design

A request has one signed byte for each selector: how far the held window is from its rank. The encoder follows the window's first leaf through the changed nodes, and states the new offset, within the limit.
Below the changed nodes both cursors are then equal, so the existing codec writes one bit. Servers keep no state for it, and a delta without a base starts at 0. The limit is part of the `Sample`, so hosts of state version 3 get the same bytes as before.

The offset is a random walk between two walls, and the window moves only at a wall. The limit trades that against a liar's choice: with 8, half of the sample is in every window that a liar can prove.
A correct server's offsets do not depend on who owns a leaf, so the load stays even (`TestOffsetsKeepTheLoadEven`).

## Each change

`go test ./internal/names/delta -run '^$' -bench Sync/rate=2000`, three alternating runs on an idle 32-core EPYC. One sync after 1.1 s:

| | Encoder, µs | Decoder, µs | Bytes |
|---|---|---|---|
| Before | 180, 234, 257 | 693, 842, 2,119 | 20,838 |
| Only the array | 181, 182, 185 | 701, 701, 710 | 20,838 |
| **Offsets** | 108, 114, 133 | 604, 622, 634 | 18,251 |
| Offsets and the array | 100, 110, 118 | 610, 688, 805 | 18,251 |

Two changes in the server followed. A worker reset its encoder's index after each batch, and a round of 200 syncs was five batches (6d8886ef). A relay's resolvers now refresh in the cohorts of 100 ms that
replicas already had, so their requests arrive together and those of a round have one base (079eb0c6). They were timed only together, with
`septet-fleet large --hosts 2100 --instances 80000 --resolvers 2000 --dedicated-relay --duration 8s churn`, and **gained nothing measurable**: 2,695, 3,071 and 3,086 hosts per core before, and 2,933, 2,964 and 3,082 after.
At that size the encoder is only 18% of the relay. They stay because every run at the full size below had them, and their own effect there is not known.

## At the full size

One run each on separate machines, with 1,000,000 instances at peak churn. Those VMs lost about half of their time to other tenants.

| | Before | With offsets and both server changes |
|---|---|---|
| 4,000 resolvers on one relay of two threads: hosts per core | 2,704 | 2,873 and 2,799 |
| Their p99 of a name change | 1,736 ms | 1,308 and 1,350 ms |
| 100,000 resolvers on 48 relays, which also carry all requests and heartbeats: cores | 63, or 1,580 hosts each | 48, or 2,100 hosts each |
| What those relays send | 1.8 GB/s | 1.65 GB/s |
| The encoder, in 20 s of one of them | 18.0 s | 12.4 s |

The generator lagged in both runs with 100,000 resolvers, so they give no valid latency.

## Wrong guesses

- **The array would save most of what the offsets left**, since it reads a third of the cache lines. But the changed nodes of a large service are in the cache anyway.
- **The encoder is most of a relay's time at any churn.** At 150,000 instances it was a quarter, and system calls and wake-ups took more.

## Open

- Most of a delta is the hashes beside the paths to 100 services, about log2 of the changed subtrees over 100 for each. If a service's sections for datacenters shared its key prefix, half as many subtrees would change, which by
  calculation saves 3 kB. That needs a new layout of the trie.
- A resolver copies the block of each changed service, about 350 kB a sync, although most of a block now stays. That costs a real host 0.03% of a core, and matters only to the load generator.
- A reply of over 16 kB takes two system calls, and is copied four times before TLS gets it. Writes are 10% of a relay, and the copies 5%.
- On those VMs the nodes within services are still a third of a relay, mostly as cache misses. The array was timed only on an idle machine, so it may gain there.
- A sync that changes its selection does not use the encoder's index at all. That is a fifth of the encoder in the generator's load.
