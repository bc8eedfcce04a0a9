# Overload of syncs: two rules in place of pacing and hedge admission

## Problem

Seven replicas served 40,000 resolvers by rationing: [five pacing rules](sync-pacing.md), three limits that made resolvers evict names, a spreader, and [hedge admission](hedge-admission.md)
with three urgencies. That was about 600 lines, and it left two bugs: a burst [refused lookups](bugs/names/burst-refuses-lookups.md), and a loaded replica's declines let
[a liar hold its hosts](bugs/names/liar-holds-hosts-under-load.md). Relays remove the load, but a relay can be overloaded too, and if all relays fail, 100,000 hosts reach the replicas.

## Rules

A resolver has one sync in flight. If its server needs T to answer all its resolvers once, it is fresh while T and its own latency add up to less than 4.9 s.

1. **The interval is 800 ms plus the time that this reply has waited for a worker**, up to 2 s. It is 2 s if TCP delivers late. This has no state. A resolver that returns later by its wait finds a shorter queue, so 4,000 that
   arrive together spread within two cycles, and the interval returns to 800 ms as soon as the queue is gone.
2. **A server with 2,048 resolvers and a wait of 800 ms, or a late link, takes no further one.** A sync that spells out its selection comes from elsewhere, so the rule needs no flag. Granted relays are exempt, and keep their own queue.

In virtual time, 10,000 resolvers arrive at a server that builds 2,560 replies a second. Those that it takes stay fresh (`TestSaturatedServerKeepsItsResolversFreshAndTakesNoFurtherOne`).

No server declines a hedge any more, so the resolver limits them. It waits 1.5 times its last latency, or the wait that the server has stated, but only as long as a reply of that latency could still be in time. Each hedge has a nonce of its own.
With the first attempt's nonce, a hedge that won after 1.4 s gave a view that was already that old, and the next sync came too late.

Longest staleness behind one or two liars that are silent, slow, refuse, or race the hedge; virtual time, three seeds of 180 s:

| Latency of the correct replicas | 0.5 s | 0.9 s | 1.8 s |
|---|---|---|---|
| Hedge admission | 0 | 0.1 s | 11 s |
| Now | 0 | 0 | 0, but 1.35 s in one of 21 cases |

In that case two liars start to refuse at the moment when the latency jumps from 40 ms, and the sync's timeout of 3 s ends the third attempt just before its reply. Postponing that timeout while the view is fresh ended it, and
made a cut link between two sites refuse lookups, since the sync then stayed with three replicas that had no quorum. I kept the timeout.

## Costs

- Above a latency of 1.4 s at an interval of 2 s, a resolver cannot wait for its primary and still reach another in time, so it hedges every sync. Rule 2 stops that at a large server. At one with fewer than 2,048 resolvers, the load can triple.
- A saturated server still leaves a liar its hosts. That needs over 10,000 hosts without working relays.
- Without relays, 40,000 hosts used to get evictions and about 2% refusals in a burst. Now some get refusals for as long as the overload lasts, and the others keep all their names.

## The fallback of 100,000 resolvers

The first run with a resolver on every host, behind 48 relays on separate machines, collapsed. Relays and hosts were short of processor time, so syncs reached their last 1.5 s, and each then dialled three replicas. Rule 2 refuses a
sync, but only after its handshake. A replica had 16,000 sockets and 70,000 packets a second, and with two replicas paused the log fell to 300 entries a second and stayed there.

| Option | Verdict |
|---|---|
| A delay or a probability that follows the number of relays | Not built. Three lying relays would then refuse one host's lookups while the replicas are idle. |
| The [load probe](relay-routing.md) of requests | Not built. It reports the last 250 ms, in which a quarter of the fleet would already have been told "light". And it reports a burst, in which a replica can still serve resolvers. |
| **Each replica grants dials by datagram** | Chosen, 94e1443a. It counts its own answers, so nothing overshoots, and a liar can decline only its own connection. |

A replica grants 300 source addresses a second, until 2,048 hosts sync with it. A host waits 200 ms for the answer and otherwise dials, so a fleet without UDP has no such bound. One that is declined asks again after 8 to 16 s, and its attempts at the relays go on.
Whoever can forge 300 source addresses a second can use up the grants, which matters only while a host's relays fail too.

The same run then did not collapse: a replica had at most 1,709 sockets, and the log kept its rate. The first churn after all caches had filled at once still refused 3.5% of 42 million lookups, the second 0.004%, and the one with faults 24 lookups.
About eight of the 48 machines of hosts were saturated throughout, and the 48 real agents refused none. So the cause of the 3.5% is probably the generator, but that is not shown. A cold fill of all caches took 21 s, in which hedges and abandoned syncs are built too.

## Options that lost

| Option | Why |
|---|---|
| Keep the pacer, with one signal | Not built. Resolvers that start together stay together, so their queue would hold the interval at 2 s at 40% load. The old pacer needed its reservations for that. |
| A fixed limit on a replica's resolvers | Not built. It refuses hosts that an idle replica could serve, and the heartbeats of hosts of state version 3 with them. |
| Send a nonce every interval, without waiting for the reply | Not built. It would survive a constant delay of 4 s. But on a full link two replies in flight double the latency, and each new head would need a proof from one that the resolver has not seen yet. |
| Delete the priority of relays too | A relay's round would wait behind the hosts of failed relays, and make its own hosts stale. |

Eviction remains where only the host knows the cause: its own link is too slow for its replies.

## The rules as built

There is no bandwidth to configure. A replica or relay measures how long its replies wait for a worker, and on Linux also how long they take to arrive.

| Load | Response | Effect on lookups |
|---|---|---|
| A relay has 1,000 resolvers | The interval is 1.1 s. | A change takes that long to appear. |
| Replies wait for a worker | Each resolver's interval grows by its own wait, up to 2 s, as `sync_interval_seconds` shows. | The same. |
| A reply has waited for over 500 ms in all | The next interval is at least 1.2 s. | The same. |
| Most replies arrive over 400 ms late | The interval is 2 s. | The same. |
| Either that, or a wait of 800 ms, with at least 2,048 resolvers | The server is saturated, and takes no further resolver except granted relays. | A host that no server takes refuses lookups. |

So a fleet of over 10,000 hosts needs [relays](../docs/relays.md). A resolver whose own link is too slow for its replies evicts the three quarters of its names that it has used least recently.
A lying server can slow its own resolvers in these ways, but cannot make an answer older than 5 seconds.

A resolver of 100 services receives these kB/s, without TLS, in `go run ./tools/syncmodel`.

| Name changes a second | 15 | 270 | 3,000 |
|---|---|---|---|
| Every 800 ms | 2.3 | 7.7 | 22 |
| Every 2 s | | 4.8 | 12 |

### Limits

| Limit | Value | Beyond it |
|---|---|---|
| Names cached by a resolver | 4,095, with 50,000 endpoints beside those of the largest name | absent names that were used once are evicted first, then other absent names, then the least recently used |
| Idle time of a cached name | 10 minutes; 30 s if absent; less on a slow link | evicted |
| New names per resolver | 256 a sync, 10,000 a second, 4,096 waiting | refused; cached names are unaffected |
| Watches per resolver | 2,048 | refused |
| One reply | 16 MB, or about 500,000 endpoints | refused; this bounds `LookupAll`, and no mirror |
| Syncs of one host at one server | about 500 or 10 MB a second, enough for 400 resolvers | refused with a retry delay |
| DNS connections over TCP | 1,024 or a sixteenth of the file limit; idle for 10 s | the busiest source loses its oldest one; closed |

`agent.mirror_names` holds every name, for a host that uses more than the cache holds. At 1,000,000
instances it receives 31 MB when it starts, and its trie takes about 400 MB.
