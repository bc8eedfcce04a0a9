# Measurements up to the first release

These are the runs behind commit ef92d7e and its predecessors. "Three sites" is seven 4-core VMs, 20 ms apart. "Loopback" and
"emulated sites" are one 32-core VM. [Later runs](release-comparison.md) compare that commit with its successor.

## Latency at 270 requests a second

```sh
GOMAXPROCS=4 septet-fleet sites --fault FAULT --faulty REPLICAS --fault-after 5s -- \
    --instances 8100 --rate 270 --hosts 1000 --resolvers 1000 --lookups-per-second 200000
```

Emulated sites, commit 9d0b978, three runs of 30 s each. No request failed and no lookup was refused. Times are in ms.
A view change affects more than 1% of so short a run. The last column is one run of 100 s, at commit 68a682a and with a tenth of the lookups.

| `FAULT` | `REPLICAS` | p50 | p99 | p99.9 | Stall | p99 over 100 s |
|---|---|---|---|---|---|---|
| none | | 57 | 87, 84, 89 | 122, 123, 180 | 75, 67, 126 | 73 |
| `kill` | r1,r4 | 64 | 103, 103, 100 | 146, 153, 143 | 73, 75, 78 | 100 |
| `pause` | r1,r2 | 65 | 375, 396, 396 | 642, 646, 654 | 500, 507, 526 | 117 |
| `slow-leader` | r1,r2 | 57 | 281, 279, 281 | 472, 474, 484 | 302, 178, 307 | 141 |
| `false-estimates,bad-shares,bad-votes` | r1,r2 | 64 | 120, 160, 130 | 208, 403, 319 | 159, 315, 304 | 113 |
| `equivocate,flood` | r1,r2 | 71 | 150, 155, 149 | 197, 209, 184 | 162, 97, 114 | 183 |
| `discard-requests,bad-shares,bad-votes` | r4,r5 | 59 | 201, 200, 201 | 243, 218, 222 | 98, 107, 135 | 198 |

With `septet audit` following each of r1, r4 and r6, healthy runs of 20 s had a p99 of 93, 95 and 92 ms, against 90, 90 and 91 ms in turn
without. Three earlier runs with auditors, in which other tenants took 10% to 55% of the machine, had 579, 271 and 1,669 ms, and the last refused 130 lookups.

With 4,050 hosts of one request each, and r4 and r5 discarding requests, p99 is 183 to 191 ms in three runs if the liars give
false estimates, and 222 ms in one run if they give true ones.

### In three sites

```sh
septet-fleet storm --instances 27000 --rate 270 --hosts 1000 --resolvers 1000 --lookups-per-second 200000
```

Commit 2feaa66, which has no early hedges and replaces leaders later, with the load in twelve shards. Healthy runs last 22 s. The others last 100 s,
one run each, and the fault begins after 10 s. No request failed and no lookup was refused. Times are in ms.

| Fault | p50 | p99 | p99.9 | Stall |
|---|---|---|---|---|
| None | 72, 73, 74 | 102, 145, 115 | 133, 225, 147 | 131, 184, 135 |
| The leader and a backup killed | 90 | 183 | 296 | 167 |
| The leader and its successor paused | 98 | 193 | 944 | 988 |
| Both lead just under the timeout | 89 | 257 | 495 | 330 |
| Both discard requests, with false estimates, bad shares and bad votes | 105 | 537 | 910 | 608 |
| Both equivocate and flood | 129 | 558 | 759 | 322 |

## Storms

```sh
septet-fleet storm --instances 160000 --hosts 1000 --lookups-per-second 200000
```

One machine, with 64 resolvers and three runs each. No request failed and no answer was wrong. All requests start together, so p99 is within
0.8 s of the total for 160,000. On one machine the generator is still sending for most of the storm, so the replicas hold only about a third of it at once.

| Case | Commit | Seconds | Longest stall, s | Lookups refused |
|---|---|---|---|---|
| Loopback | 9d0b978 | 10.4, 9.5, 12.0 | 0.11 | 0 |
| The tag `baseline`, run alternately with it | c256e0b | 25.2, 22.7, 22.0 | 5.7 | 42,917; 150,558; 4,107 |
| Emulated sites | 7a9454a | 11.5, 8.9, 9.3 | 0.36 | 0 |
| The same, r1 and r2 killed after 3 s | 7a9454a | 12.0, 10.8, 10.9 | 0.38 | 0 |
| The same, r1 and r2 with `false-estimates,bad-shares,bad-votes` | 7a9454a | 12.5, 12.7, 12.0 | 0.37 | 0 |
| Loopback, 40,000 hosts in four shards | 9d0b978 | 22.4, 14.3, 13.1 | 0.52 | 0 |
| Loopback, 1,600,000 instances | 9d0b978 | 130, 102, 98 | 0.50 | 0 |

The baseline runs its resolvers in the generator's saturated process, which starves them. Other tenants took
about a tenth of the machine in the slowest run of 40,000 hosts. A replica reached 6.0 to 7.0 GB with 1,600,000 instances.

In three sites, with `--resolvers 1000`, at commit 2feaa66, no request failed either.
The healthy runs' stall is their first second, in which the replicas admit the backlog.

| Case | Seconds | p99, s | p99.9, s | Stall, s | Lookups refused | Largest replica |
|---|---|---|---|---|---|---|
| Healthy | 14.6, 13.4, 13.3 | 14.5, 13.2, 13.2 | 14.6, 13.4, 13.3 | 1.6, 1.3, 1.3 | 0 | 0.97 GB |
| The leader and a backup killed after 5 s | 18.4 | 18.1 | 18.4 | 1.6 | 0 | |
| The same, paused | 17.6 | 17.3 | 17.6 | 1.4 | 0 | |
| Two discard requests, withhold shares and send bad votes | 33.1 | 25.2 | 26.6 | 4.0 | 0 | |
| 40,000 hosts, commit 934af41 | 21.5 | 21.3 | 21.5 | 4.1 | 0.07% | 1.3 GB |
| 1,600,000 instances | 176 | 171 | 176 | 1.6 | 0.02% | 4.9 GB |

A replica's own renewal behind a backlog of 17,000 to 58,000 requests took 164 to 539 ms, in 74 renewals of three runs on loopback, at commit 308059e:

```sh
go test -v -run TestReplicasRenewAheadOfABacklog ./test/renewal -instances 160000
```

## The cost of syncs

```sh
go install ./cmd/septet ./tools/synccost
tools/synccost/run /tmp/synccost 0-1 2-5 143:15 143:270 5714:15 5714:270
```

Loopback on a shared machine, commit 0fe37cf, with 160,000 endpoints. One replica has two cores to itself and serves a seventh
of the fleet's resolvers, of 100 services each. The cost is its CPU time with the resolvers less that without, so it
includes TLS, system calls and attestations for the other replicas. One resolver in 64 verifies its replies.

| Fleet | Changes a second | Cores | Syncs a second | MB/s |
|---|---|---|---|---|
| 1,000 | 15 | 0.03, 0.08, 0.04 | 179 | 0.4 |
| 1,000 | 270 | 0.08, 0.16, 0.21 | 178 | 1.6 |
| 40,000 | 15 | 0.45, 0.45, 0.44 | 7,140 | 20 |
| 40,000 | 270 | 0.34, 0.42, 0.39 | 2,620 to 2,860 | 38 to 41 |

The cost at 3,600 changes a second is not measured at this commit.

## 40,000 resolvers

```sh
septet-fleet storm --instances 5400 --rate 270 --hosts 40000 --resolvers 40000 --lookups-per-second 200000
```

Three sites, one run each. Each resolver follows 100 services, and the storm creates all of them, so
it is harder than a restart. No request failed and no answer was wrong.

| Changes a second | Syncs served by | Commit | Lookups refused | Request p50, p99 |
|---|---|---|---|---|
| 270 | the replicas | 98dabfb | 0 of 4,017,630 | 129 ms, 667 ms |
| 3,600 | the replicas | 934af41 | 35% | 4.0 s, 12 s |
| 3,600 | 48 [relays](../docs/relays.md) of one core | 98dabfb | 39% | 4.7 s, 10 s |

At 3,600 changes a second each replica would have to send 95 MB/s, and the relays were saturated at
14 MB/s each. Resolvers then fell back to the replicas, which starved the relays' own syncs. The second row
had 48 cores of load generators, which may have limited it too; the others had 195. Larger relays and a
faster network are not measured at this size.

Those commits lack [congestion signals and the relays' priority](names-freshness.md#the-rules-as-built), which are measured only in a
[scale model](sync-congestion.md) of 700 resolvers on loopback with shaped links. Lookups refused, in three runs each:

| Links | Without | With, commit b1753e2 |
|---|---|---|
| 6.8 Mbit/s a replica | 9.9%, 12.9%, 9.9% | 0.4%, 3.3%, 4.8% |
| 4.5 Mbit/s a replica | 58%, 55%, 54% | 29%, 27%, 28% |
| The same, and three relays of 8 Mbit/s | 32%, 34%, 32% | 15%, 18%, 20% |

## The fleet

The [fleet scenario](../tools/fleet/README.md#a-scenario-with-an-agent-on-each-machine) ran once at commit 8fd8459 on **90 machines**: the seven replicas in
three sites, and 83 machines of two cores. Those held 993 enrolled hosts, about twelve each. Every host had its own key, a
real agent with files for 161 instances, and a DNS client on a socket. The 40,000 services were only names and
certificates. Three auditors followed the log until the power loss. There are no results from 1,000 machines.

![Certificates, request latency and DNS queries through the scenario](first-release-timeline.svg)

| Step | Result |
|---|---|
| Enrolment and first issuance | every instance had its files after 20 s |
| 15 requests and 200,000 lookups a second | p50 59 ms, p99 78 ms; lookups p50 0.39 ms, p99 3.3 ms |
| 270/s with two liars, one of them the leader, for 20 s | p50 97 ms, p99 554 ms, p99.9 734 ms, stall 384 ms |
| 270/s with one liar, and the leader killed | p50 89 ms, p99 265 ms, p99.9 361 ms, stall 99 ms |
| 160,000 renewals at once | 18.7 s, stall 332 ms |
| The site of two replicas restarts | p99 250 ms, stall 104 ms, no lookup refused |
| The site of three is cut off, from second 250 to 285 | no write succeeded, lookups were refused within 5 s, and both recovered within 3 s of the repair |
| Power loss everywhere, and the clocks advance 7 hours | no operator; first certificate after 3 s; 160,000 new entries, seals included, after 27 s; half of the agents ready after 25 s, 99% after 68 s, all after 99 s |
| Lookups rise | 2,000,261 answered a second, p50 0.33 ms, p99 14 ms; none refused, and 15,400 in 30 s unanswered |

None of the 204,250 scheduled requests failed, and no answer was wrong. `septet-fleet check` found no violation in six
hosts' records, and `septet audit` replayed all 557,560 entries. The largest staleness with its TTL was 4.90 s.

The last agents of the cold restart were on two machines, where they read their stored credentials one at a time behind
their own writes. Since commit 13da46a they read 32 at once. Twelve agents of 161 expired instances on two cores, on loopback with a
cold cache, are then ready in 6.0, 6.5 and 5.1 s instead of 15.9, 15.8 and 15.3 s. Beside 24 busy loops they take 17, 16 and
19 s instead of 46, 41 and 42 s. The fleet is not measured at that commit.

The hosts' machines were half busy at 200,000 lookups a second, and saturated in the cold restart and at 2,000,000, so
lookup latency and the last agents' times include their wait for a processor. The power failed after the load's phase of that name had
ended, and the replicas' own renewals fell due just after the burst.

## Other faults on real machines

Seven 4-core replicas placed 2+2+2+1, 20 ms apart, at commit a815bd7, with 270 requests and 200,000 lookups a
second for 530 s. None of 143,100 requests failed, and lookups were refused only while all replicas were down.
`septet-fleet check` found no violation in six clients' records. It ran without the final log, so only the
generator checked the contents of answers. One replica lost up to half of its processor time to other tenants.

| Fault | Slowest request |
|---|---|
| Power loss on the leader | 0.5 s |
| Power loss on all seven, for 8 s | 10.9 s; issuance resumed 2 s after the restart |
| Disks of the leader and its successor limited to 20 operations a second | 3.2 s, then 0.2 s |
| All disks limited to 300 operations a second | 0.8 s |
| 1% and 5% of the replicas' packets lost | 0.5 s and 0.9 s |
| Two replicas cannot send; two cannot receive | 2.3 s; 2.2 s |
| Each of the four sites cut off for 15 s | 3.0 s, 0.9 s, 2.8 s, 3.6 s |
| A machine destroyed, and replaced by a new member | 0.7 s; it served 16 s after its start, with 202,000 entries |
