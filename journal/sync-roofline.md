# What a sync costs in the large fleet, and its roofline

## Problem

A relay core should serve 2,500 hosts while 1,000 instances start and 1,000 stop each second. That allows 400 µs a second for each host, with its connection, heartbeats and requests.
Replies alone took 540 to 630, and a resolver took 1.7 to 2.7 ms a second and 1.7 MB on its host, without signatures.

`go run ./tools/syncmodel -cost` runs the real servers and resolvers on 1,000,000 instances of 40,000 skewed services, and `go test ./internal/names/delta -bench Sync` only the codec.
Each resolver holds 100 services, most often the large ones.

## Roofline

I counted what one delta of 800 ms holds. It has 18 kB.

| Part | Nodes visited | Coded | Hashes sent |
|---|---|---|---|
| Paths from the root to the services | 1,453 | 726 | 360 |
| Within 48 changed services | 1,002 | 214 changed, 286 unchanged, 37 leaves | 143 |

The 286 are the edges of samples. A sample is a window by rank, so any start or stop in a service moves it.

- **The resolver** must compute about 1,050 hashes, at 200 ns each: 210 µs. Ten signatures come on top.
- **The relay** must read about 500 nodes that no other resolver of the round reads, at 100 ns a miss, visit 2,450 at 10 ns, and encrypt and write 20 kB in two records: about 130 µs.

So the bytes allow the goal, at 160 µs a second, and I kept the format. Hosts of state version 3 then need no second encoder.

## Each change

Encoder and decoder in µs for one sync, by `BenchmarkSync` on a loaded machine. The two figures of a row ran side by side, except those marked †, which ran minutes apart. Rows do not compare.

| Change | Before | After | Kept |
|---|---|---|---|
| A cursor of one word, keys read only where a node skips bits, several bits in one write (1e2e705f) † | 437 and 940 | 326 and 772 | yes |
| Prefetch all paths in lockstep (677aa8c2) | 270, 301 | 299, 330 | no |
| Sort a cohort by its windows | 270, 301 | 266, 290 | no |
| Encode the paths to the services once for each pair of versions, in a compact array (cf084f69) | 343, 345 | 283, 297 | yes |
| A separate encoder for moved windows (cf084f69) | 201, 205 | 210, 211 | no, 1db5aca8 |
| Prefetch only the edges of windows (cf084f69) | 212, 229 | 210, 211 | no, 1db5aca8 |
| IPv4 addresses without package netip (1db5aca8) | not measured by itself; it was a tenth of a first sync's profile | | yes |

Before these, c5803144 replaced the resolver's tree of pointers with bytes in pre-order, one block for each service, and gave a record one string that its endpoints share. Three alternating runs on an idle
32-core EPYC, against the tries of 846c52b0:

| For each host | Before | c5803144 |
|---|---|---|
| Server, µs a second | 537 to 625 | 372 to 451 |
| Resolver, µs a second | 1,725 to 2,658 | 1,098 to 1,259 |
| Its 20 lookups, µs a second | 92 to 153 | 32 to 36 |
| Memory, kB | 1,692 | 1,083 to 1,085 |
| First sync: server; resolver, ms | 3.3 to 3.5; 7.6 to 8.8 | 2.0 to 2.3; 4.6 to 4.9 |
| While 22,000 instances start a second: server; resolver, µs a second | 1,519 to 1,657; 3,151 to 3,829 | 1,387 to 1,480; 2,274 to 2,585 |

The server's column includes the move of the tries into an arena.

**The interval.** A delta grows with the logarithm of the changes, and a third of a host's cost is its connection. So a relay with 1,000 resolvers asks for 1.1 s. A change's p99 was 34 ms above the interval in a small run, which leaves
room within 1.5 s for a relay's move to another replica.

## On real processes

`septet-fleet large --dedicated-relay churn`, one run each. The figure includes the relay's connections, heartbeats, requests and mirror.

| Fleet | Interval | Hosts per relay core | Change p99 | Refused |
|---|---|---|---|---|
| 100,000 hosts, 1,000,000 instances and 2,000 resolvers, which saturated the 32 cores; the generator lagged | 0.8 s | 1,842 | 2.0 s | 0 of 816,100 |
| 3,000 hosts, 200,000 instances and 1,500 resolvers, so a fifth of the churn; a shared machine | 1.1 s | 3,192 | 1.22 s | 0 of 455,800 |
| The same, with two replicas and a relay paused | 1.1 s | 3,314 | 1.34 s | 0 of 457,770 |

In the first, the encoder was 62% of the relay's profile. **The goal of 2,500 is not shown to be met at the full churn**: that run precedes the longer interval, which should give about 2,250 there.
The encoder's profile is now flat, so the next gain needed [samples that move less](stable-samples.md).

## Wrong guesses

- **The encoder waits for memory.** 40% of its profile was loads, but prefetching cost as much as it saved, twice. On these processors a visit is about 200 cycles, mostly instructions and mispredicted branches.
- **A tight recursion needs no index.** I dropped the [compact diff](names-sync-cost.md) with the old encoder, and then measured its gain again. Its cache of whole subtrees stays out: samples of large services share none.
- **Flat storage would make the resolver several times as fast.** It gave 1.5 times. A third of what remains is hashing, a third is building records, and each sync still allocates about 370 kB.

## Not built

| Option | Why |
|---|---|
| Push every change to every host | 2,000 changes a second are 80 kB/s, and a host would need the whole trie to check them. |
| Push deltas without a nonce, and poll only for freshness | It saves the request of 100 bytes. The delta is the cost. |
| Samples that are whole subtrees, chosen by rank | They would move a tenth as often, and save up to a third. A sample could then have one endpoint, and both formats would be needed for an upgrade. |
| Few distinct windows, so that resolvers share encodings | A service of 50,000 instances needs 1,600 windows for an even load. |
