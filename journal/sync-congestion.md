# Syncs on a congested network

## Problem

Three faults of [sparse-hosts.md](sparse-hosts.md) and [relay-tier.md](relay-tier.md) had one cause: a replica did not know whether its
replies arrived.

- It called itself saturated above 20 MB/s, which 40,000 resolvers draw at rest. A resolver takes a saturated replica for
  a slow one, so one slow replica could make its resolvers refuse lookups while the others were fast.
- Resolvers shed names only after seconds of queueing, and then by refusing lookups.
- Resolvers that left slow relays filled the link on which the relays' own syncs depended.

## The signal

| Option | Result |
|---|---|
| A configured bandwidth | Not built. An operator rarely knows it, and it changes with other tenants. |
| The duration of attestation rounds, or of a declined dial | Not built. Fair queueing passes small flows while large ones wait. |
| Sample writes, and ask TCP 400 ms later whether they were acknowledged | Chosen, 697b9de. Linux only. |

## Scale model

`septet dev` in its own network namespace, with each replica's output to clients shaped by `tc` (HTB over one FIFO), and the
replica's rate constants divided by about 57. The shaping script and that patch are not committed. Six shared cores.

```sh
septet-fleet storm --instances 6000 --rate 300 --hosts 700 --resolvers 700 --lookups-per-second 3500
```

6.8 Mbit/s stands for 40 MB/s and the unscaled receipts. Runs with relays had 9,000 instances. No request failed and no answer was wrong.

| Change, each on top of the last, at 6.8 Mbit/s | Lookups refused |
|---|---|
| Before | 9.9%, 12.9%, 9.9% |
| A congested server's replies ask resolvers to evict names that are idle for 4 s (697b9de) | 5.0% |
| It refuses a resolver's first refresh, so that the eviction precedes the delta (1e1c393) | 3.3% |
| It also does so above 80 MB/s of deltas, with a burst of 150 ms (1e1c393) | 0%; 6.0% at 0fe37cf |
| A burst of 300 ms, since 150 ms once fired at a mean of 41 MB/s | 7.6%, 0.9%, 8.6% |
| Samples from distinct keys (aba66f8) | 11.4%, 7.2%, 9.4% |
| Idle for 2 s (b1753e2) | 0.4%, 3.3%, 4.8% |

I believed the single run with 0% for half an hour. The middle rows are within the noise of each other. What they do show is that
refusals begin after 12 to 20 s instead of 5, when the services have filled and each miss has become large. At 4.5 Mbit/s
the link carries too little in any case: 58%, 55% and 54% before, and 29%, 27% and 28% after.

The refusal is `NotFound`, which every released resolver answers by repeating the sync at the same replica. So no format changed.

**The price** is more misses, also on a fast network in a storm above 80 MB/s. With two replicas limited to 1 Mbit/s and five
to 200, replicas sent 92 MB instead of 141 to 144, in 55,000 syncs instead of 26,000. Their CPU time was not compared. Lookups
refused in that case, the slow replica's, were 0.1% in each of three runs before, and under 0.05% in four runs after.
On a congested link the p99 of the answered lookups rose from 0.2 s to 2 s, since misses wait that were refused or cached.

## Relays first

Three relays of 8 Mbit/s, and replicas of 4.5.

| Version | Lookups refused |
|---|---|
| Before | 32%, 34%, 32% |
| A congested replica that serves a relay refuses resolvers that have relays (8265e86) | 17%, 10%, 20% |
| It turns them away for only 900 ms (aba66f8) | 38%, 37%, 27% |
| The same, and names are evicted after 2 s (b1753e2) | 15%, 18%, 20% |

**The second row broke a promise.** The promise check had one host claim to be a relay and never read its replies. Samples were
weighted by bytes, so it supplied all of them, and seven idle replicas refused the resolvers that fell back from it: 475 of 922
lookups. Now the last 16 samples come from 16 enrolled keys, and a resolver marks a sync as a fallback only while a relay's reply is
pending and its deadline allows. The same check then refused 0 of 902.

That cost the whole gain of the priority, and what remains is probably that of eviction at the relays. A strict priority needs
relays that the log names, and an operator who accepts that their failure refuses lookups. Not built.

## Also found

Use of a name was recorded once a second, so with a window of three names the busiest could be evicted. It is now 100 ms.
