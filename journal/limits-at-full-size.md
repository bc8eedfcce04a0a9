# The limits at full size

## Questions

One machine saturates at 100,000 hosts, so these need separate machines:

1. Does a replica's memory level off in two hours of peak churn, and at which size?
2. Does a burst of 250,000 hosts with two paused replicas still mark live hosts, or exceed 500 sockets?
3. How long does a burst take while relays lie?
4. What happens when a lost region returns?
5. Why are correct leaders deposed?
6. What do the fixes of these limits cost, and how long does a burst take with two lying replicas, or a quorum that needs two lagging ones?

All figures are single runs of 652d57dc, with three sites 70 ms apart and seven replicas of four threads, as in [the runs for speed](speed-at-full-size.md).

## 250,000 hosts

`--hosts 250000 churn faulty-burst cold-restart`, on 74 machines with 36 relays. Nothing collapsed, no request failed, no lookup was refused and no live host was marked.

| Phase | Time or p99 | Sockets on a replica | Dials of replicas |
|---|---|---|---|
| `churn` | 281 ms | 114 | 0 |
| `faulty-burst` | 35.0 s | **984**, in the fifth or sixth second | 240,751 |
| `cold-restart` | 53.9 s | **538** | 14,216 |

So H5's 500 sockets are missed at this size. The hosts sent 1.9 million datagrams for grants. My guess is that some were dropped, so that with two replicas paused
a host saw three silent ones and dialled with a ticket. The sockets would then be handshakes that were about to be refused. No counter separates those.
The machines also allowed only 20,000 open files, or about 15,000 connections, and these relays had 14,000 each before two were paused. So full relays may be the cause.

## A burst behind lying relays

`--faulty-relays 9 --relay-fault drop-outcomes faulty-burst`: half of the relays forward each request and withhold its outcome, and two replicas are paused.
All 1,000,000 certificates arrived, half within 27 s, 90% within 74 s and the last after 142 s. No lookup was refused, and a replica had at most 245 sockets.
The log had all entries after 43 s. The rest of the time, hosts worked through their relays, and the replicas signed each repeated request again, on 14 to 16 cores until 86 s.

## A region's loss and return

With 2,000 resolvers, `region-loss` left DNS after 27.8 s, with a p99 of 579 ms and no refusal. A change took 1,509 ms at p99, just above H4's 1.5 s.

For the return, the network cut off the second site for 50 s of `--hosts 18000 --resolvers 18000 --agents 18 --duration 150s churn`, with 1,000,000 instances.
Its 6,012 hosts were marked after 18 to 23 s, and no other host was. Half were back 11 s after the cut ended, 99.6% after 20 s and all after 30 s, each with one new incarnation.
The generator knows no partitions, so it called the absent endpoints wrong, and that run checks no answer. A replica had 1,034 sockets at the return.

That run showed that [the marks saturate relays](bugs/names/region-loss-saturates-relays.md) once every host resolves names. Such runs left DNS after 29.7 to 33.4 s.

## Memory under churn

`--hosts 30000 --resolvers 200 --duration 15m` and eight `churn` phases, with 1,000,000 instances on 14 small machines without delay. The run ended after five phases and 105 minutes, with 17.5 million entries.

| Minute | 15 | 30 | 45 | 60 | 75 | 90 | 105 |
|---|---|---|---|---|---|---|---|
| The largest replica, GB resident | 2.50 | 2.70 | 3.05 | 3.44 | 3.54 | 3.54 | 3.54 |

**The run answers only that question.** I gave it three relays, and did not notice that the machines allow 20,000 open files, fewer than the manual's two for each host.
Each relay was full at 15,048 connections, and hosts dialled relays 5,800 times a second throughout. I watched the memory and read the report only at the end.

The generator lagged by up to 10 minutes. In the last two phases a quarter of the requests failed, and in the fifth it reported 16,657 answers that lacked endpoints of live hosts.
The kernel then killed a shard for lack of memory. My guess is that starved hosts without a relay were marked down, but I did not trace it. The leader also changed 18 times.
The log grew by 3.2 to 3.3 million entries in each phase, but those took 18 to 24 minutes, so the churn was 60 to 85% of the peak. At the full rate the tombstones would take more.

## After the fixes

41e02e3f against 652d57dc, alternately, one run each, with 1 to 2% stolen from the busiest replica:

| | 652d57dc | 41e02e3f |
|---|---|---|
| p99 at peak churn; with faults, ms | 331; 403 | 273; 409 |
| First issuance, s | 36.0, 34.8 | 37.5, 37.9 |
| Burst with two replicas paused; lying, s | 28.9; 41.7 | 30.4; 35.2 |
| A region leaves DNS, s | 29.5 | 30.4 |

The newer build replaced its correct leader during both first issuances, and the older one in neither. One member's request had waited 1.4 s for a proposal. The cause is not established.
The question on lagging members stayed unanswered, since the paused ones were those of the lost region.

On one machine, 9e78b8a3 against 652d57dc in three alternating runs: loopback p99 23 to 26 ms against 28 to 31, 104 to 108 ms against 110 to 111 with two replicas paused, and 160,000 at once in 3.8 to 4.1 s against 4.0 to 4.3.
