# Pacing syncs without a configured bandwidth

[Two simpler rules](sync-overload.md) have replaced these.

## Problem

[The earlier rules](resolver-load.md) stretched the interval above 12 MB/s of deltas and evicted names above 80. Both numbers guess at the hardware: an idle
relay delayed changes by 2 s. Each 200 ms, a replica wrote several megabytes of replies ahead of its votes. And evictions raised a host's syncs from 0.5 to 1.9 a second.

## Rules

| Signal | Effect |
|---|---|
| More than f peers answer a round 10 ms later than their minimum, or a cohort's replies take 50 ms to build | The interval grows by 100 ms, up to 2 s. It shrinks by 100 ms a second. |
| A round or the wait for a worker takes 200 ms, or TCP delivers late: *congested* | The interval is 2 s. A delta above 16 kB is refused, and the resolver repeats the sync with a quarter of its names. |
| The wait for a worker takes 500 ms, or TCP delivers late | That limit is 4 kB. Each new name adds 1 kB to either. |
| Congested, and half of the resolvers await a reply | The replica's window of requests is 128. |
| The interval exceeds 0.9 s | A sync that adds names is charged the excess and twice its latency. A resolver may owe 30 s, or nothing while its server is congested. |

All signals but TCP's need 1,000 sessions, since fewer resolvers cannot be the cause. A relay has no votes to protect, and uses only the second and third.
A cohort's replies are spread over 80 ms. The server reserves each refresh in a future cohort, which replaces the resolver's random shortening of an interval.
The two rates, the 200 ms cohorts and the 15 s of congestion after one slow round are gone.

A lying replica can claim congestion, and so delay its own resolvers' uncached names by up to 2 s.

## In the model

`go run ./tools/syncmodel -bandwidth 32`, which has a link and no processor time. Both columns have the packed format.

| Case | Earlier rules: syncs a second, lookups refused | 956982a |
|---|---|---|
| 270 new instances a second | 1.86, none | 1.19, none |
| 3,000 changes a second | 1.66, 0.4% | 1.18, none |
| 8,000 new instances a second, unsorted | 1.03, 25% | 1.20, none; 47% wait, for up to 3.1 s |

## On separate machines

Seven 4-core replicas, 40,000 hosts, no relays, one run each. Dials and ordering also changed between the rows. No answer was wrong.

| Each row adds to the last | 270/s: request p50 and p99; change p99; refused | 160,000 at once: time, refused | Datacenter restart: refused |
|---|---|---|---|
| Before | 142, 847 ms; 2.3 s; 21 lookups | 34 s, 63% | |
| Packed format and pacing (f40aa63) | 191, 1,044 ms; 2.4 s; 9 lookups | 38 s, 71% | |
| Larger batches (0c771bc), and the [sweep](backlog-sweep.md) | | 25 s, 26% | 6% |
| Eviction in proportion, more slack (956982a) | 81, 384 ms; 2.2 s; none | 22.5 s, 15% | none |
| Requests yield (16de311) | | 34 s, 3.5% | |
| The 4 kB limit for slow workers (46cb10e) | | not run | |

The restart is the case `sparse-restart`: 1,520 of a datacenter's hosts at 270 requests a second, half at new addresses. Neither the restarted hosts nor two that
overflow their caches had a refusal. Request p99 was 493 ms.

**Requests yield** although the burst takes half as long again, with the same median: losing names is worse than a late certificate. An earlier trial, from a
quarter of the resolvers on, gave 10% instead of 26% and had not finished after 40 s.

**Missed:** a change within 1 s at 40,000 hosts, and 0.01% in a burst. With 6,000 hosts a change took 868 ms at p99, and a request 91 ms.

## Wrong guesses

- **The link is the limit.** Replicas sent 50 to 66 MB/s at times. In a burst the two reply workers get about one core, which builds about 35 MB/s.
- **Batches of 64 keep a relay's wait short at no cost.** A worker waits for the loop after each, which probably was what held a saturated replica near 2,000 syncs a second.
- **With batched misses, eviction is safe.** I kept resolvers at their names of the last 2 s for as long as the server was congested. Proving the evicted names again kept it
  congested, even at 270 requests a second. It also emptied the caches while the restart case was being set up, which made its first run a cold start.
- **A queue of 20 ms is a good signal.** The replicas then ran near saturation, with no slack for the hosts of a failed one.
- **One limit of 16 kB is enough.** Caches grow back until every delta is just below it.

## Relays

One run each. The first three had 24,000 hosts, half of them on six relays and half in a site without any, before 956982a. Eleven of twelve generators reported.

| Case | Lookups refused | Change p99 | Notes |
|---|---|---|---|
| 270/s | none | 1.7 s | The relays kept 0.8 s, each with 2,000 resolvers, 17 MB/s, 0.8 core and 110 MB. The generators stalled for seconds. |
| All six paused at 270/s | none | 3.5 s | No view change. |
| All six corrupt during 64,000 requests at once | 2.3% | 3.0 s | No wrong answer and no view change. Some refusals were the generator's limit on waiting lookups. |
| The only relay killed at 2,000/s; 1,100 hosts on an overloaded machine | 0.15% | 4.5 s | No wrong answer. |

**160,000 hosts** could not be simulated whole: the generators' processors suffice for about 40,000 resolvers of 100 names. With 160,000 enrolled and connecting hosts, of
which 48,000 resolve 4 names through six relays, three of twelve generators could not start their resolvers within 30 s. The other nine had no refusal, a change p99 of 835 ms
and a request p99 of 262 ms at 200 a second. A relay served 8,000 resolvers with 1.3 cores, 27 MB/s and 200 MB.

The probable cause is connections. A host keeps one to a replica even with relays, and needs one to discover them, but those machines allow a process 20,000 files, or about 105,000 hosts
in all. I did not confirm it. With the packaged file limit a replica takes 65,536.
