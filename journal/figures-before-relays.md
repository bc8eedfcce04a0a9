# Figures from before relays carried requests

These were the manual's figures up to 846c52b0, and nearly all precede that commit. [`run-cases.sh`](../tools/fleet/README.md#storms-on-separate-machines) runs the cases that the tables name.

Unless a section says otherwise, the hardware was seven 4-core VMs placed 3+2+2, 20 ms apart, with the load on other VMs and 200,000 lookups a second. The network ran in user space: it took about one of each
replica's cores and carried about 40 MB/s a machine. The machines had other tenants, and their speeds differed by up to a factor of two. A single figure is one run.

## Targets of the earlier releases

| Case | Target | Result | |
|---|---|---|---|
| [p99 at 270/s](#latency-at-270-requests-a-second), healthy | 75 ms | 71, 78, 84 ms | missed in two of three runs |
| Two replicas killed | 100 ms | 99.6 ms | borderline; shorter runs had 98 to 155 |
| Any two faulty: p99, p99.9 | 150, 400 ms | up to 116, 300 ms | met |
| Their longest stall | 300 ms | up to 320 ms | missed in two of 20 cases |
| Ten hostile hosts | 150 ms, no view change | 126 ms, none | met |
| One link between sites cut | 150 ms, no lookup refused | 108 ms, none | met |
| At 270/s on one machine | p50 15 ms, p99 40 ms | 6 and 11 ms | met |
| [160,000 at once](#storms), healthy | 6 s | 5.3 to 5.8 s | met; 9.5 s on the [fleet](#1000-machines) |
| Two faulty | 10 s | 6.7 to 12.1 s | missed for one of three faults |
| Against [step-ca](../docs/performance.md#peers) `/renew` | 5 times | 2.4 times | missed |
| 1,600,000 at once | 70 s, 4 GB | 144 s, 5.3 GB | missed |
| A replica's renewal inside a burst | 200 ms | 62 and 567 ms | missed |
| [Cold restart](#1000-machines): first certificate, whole fleet | 3 s, 12 s | under 3 s, 13.7 s | met, missed |
| 2,000,000 lookups a second | p99 1 ms | 0.44 ms | met |
| A dead host out of DNS | 30 s | 22 s | met |
| [40,000 hosts](#40000-resolvers) at 270/s, healthy; two paused | p99 100 ms; 180 ms | 233 ms; 642 ms | missed |
| Their lookups refused | none | none; 0.04% | met; missed without relays |
| 160,000 at once from them | 20 s; 10 s with relays | 27 s; 13 s | missed |
| Lookups refused meanwhile | 0.01% | 1.8%; 0.05% with relays | missed |
| Their sync traffic, and p99 of a name change | 2.5 kB/s, 1 s | 5.6 kB/s, 2.1 s | missed |
| Replica memory | 1 GB | 0.8 GB when healthy at 270/s, up to 1.5 GB otherwise | missed |
| Agent memory | 50 MB | 45 MB; 114 MB after a mass revocation | missed for that |
| [Restart after three years](#ageing) | 1.5 times a new cluster's | 1.8 times | missed |

[Storage](log-store-layout.md#measurements-at-120-million-entries), [auditing](audit-replay-pipeline.md#measurements-of-an-audit) and [names](names-freshness.md#the-rules-as-built) have their own figures.

## Latency at 270 requests a second

1,000 hosts for 40 s, with the fault after 10 s. No request failed and no lookup was refused. A name change reached other hosts with a p99 of
0.8 to 1.2 s. Times are in ms.

| `latency.cases` | p50 | p99 | p99.9 | Stall |
|---|---|---|---|---|
| `healthy-1` | 64 | 78 | 84 | 70 |
| `healthy-2` | 59 | 71 | 77 | 66 |
| `healthy-3` | 66 | 84 | 93 | 66 |
| `killed` | 73 | 100 | 127 | 93 |
| `paused` | 72 | 104 | 222 | 233 |
| `slow-leader` | 61 | 74 | 257 | 269 |
| `slightly-slow` | 65 | 104 | 148 | 107 |
| `equivocate-flood` | 72 | 105 | 183 | 188 |
| `discard` | 62 | 83 | 91 | 77 |
| `invalid` | 69 | 116 | 300 | 309 |
| `flap-pause` | 66 | 97 | 229 | 236 |
| `flap-discard` | 63 | 94 | 164 | 101 |
| `slow-names-site` | 65 | 83 | 88 | 74 |
| `censor` | 72 | 102 | 151 | 126 |
| `contention` | 70 | 103 | 152 | 106 |
| `everything` | 81 | 114 | 196 | 204 |
| `equivocate-starve` | 70 | 88 | 148 | 125 |
| `hostile` | 84 | 126 | 149 | 102 |

| `worst.cases`, from the [search](latency-bound.md) | p50 | p99 | p99.9 | Stall |
|---|---|---|---|---|
| `stall-1` | 66 | 82 | 148 | 157 |
| `stall-2` | 71 | 102 | 267 | 297 |
| `stall-3` | 69 | 93 | 298 | 320 |
| `p99-1` | 73 | 106 | 174 | 182 |
| `p99-2` | 91 | 116 | 121 | 108 |
| `p99-3` | 69 | 102 | 108 | 123 |

| `conditions.cases` | Condition | p50 | p99 | p99.9 | Stall |
|---|---|---|---|---|---|
| `leader-slow-disk` | r1 has 200 IOPS | 74 | 91 | 127 | 105 |
| `all-cloud-disks` | 3,000 IOPS and 125 MiB/s each | 73 | 92 | 100 | 81 |
| `leader-slow-link` | r1 has 10 Mbit/s | 79 | 109 | 183 | 147 |
| `link-cut` | sites a and b cannot reach each other | 71 | 108 | 114 | 77 |
| `leader-one-way` | r1 receives nothing | 68 | 86 | 181 | 143 |
| `lossy-replicas` | r1 and r4 lose 15% of what they send | 69 | 98 | 114 | 88 |
| `jitter` | r1 sends 80 to 100 ms late | 69 | 89 | 170 | 132 |
| `loss` | 1% between all sites | 62 | 82 | 88 | 65 |
| `uneven-sites` | a and b are 2 ms apart, and c 80 ms | 46 | 138 | 158 | 108 |

## Storms

1,000 hosts request 160,000 certificates at once. No request failed, and lookups were refused only while all replicas were down.
A replica with 125 hosts or more keeps 700 MB resident even while idle, which [saves over a second](burst-roofline.md#the-heap) here.

| `burst.cases`, `restart.cases` | Seconds | Stall, s | Largest replica, liars included |
|---|---|---|---|
| Healthy, three runs | 5.8, 5.7, 5.3 | 0.3 | 0.93 GB |
| Two killed after 3 s | 6.7 | 0.4 | 0.90 GB |
| Two discard requests | 12.1 | 1.8 | 0.91 GB |
| Two equivocate and flood | 9.5 | 0.6 | 1.5 GB |
| Two restart, one with an empty disk | 6.4 | 0.3 | 0.98 GB |
| All seven killed, and started 2 s later | 10.8 | 4.0 | 0.86 GB |

`tenfold.cases` issued 1,600,000 in 144 s, and 110 of 29 million lookups were refused.

## 40,000 resolvers

Each host has its own key, connections and resolver of 100 services, and the storm creates all those services. The hosts share 18 addresses,
and a replica may open 20,000 files. The cases are those of `sparse.cases` and `relay.cases`. No request failed and no answer was wrong.

| Load | Relays of 2 cores | Requests | Lookups refused | p99 of a name change | Dials | Largest replica |
|---|---|---|---|---|---|---|
| 270/s | none | p50 88 ms, p99 233 ms | none | 2.1 s | 16,000 | 0.95 GB |
| | 24 | p50 73 ms, p99 1.2 s* | none | 1.6 s* | 21,000 | 0.91 GB |
| 270/s, two paused | none | p50 154 ms, p99 642 ms | 0.04% | 3.0 s | 36,000 | 0.95 GB |
| | 24 | p50 83 ms, p99 1.3 s* | none | 1.4 s* | 18,000 | 0.88 GB |
| 160,000 at once | none | 27.4 s | 1.8% | 3.1 s | 197,000 | 1.3 GB |
| | 24 | 13.1 s | 0.05% | 3.1 s | 138,000 | 1.4 GB |

\* Relays allow more frequent syncs, which saturated the load machines: their own lookups started 1 to 7 s late at p99. These figures are only upper bounds.

**Run [relays](../docs/relays.md) at this size.**

## 1,000 machines

One run of the [fleet scenario](../tools/fleet/README.md#a-scenario-with-an-agent-on-each-machine), with 993 one-core hosts and a real agent on each. Those agents ran with four threads, as with `GOMAXPROCS=4`.
No request failed, no answer was wrong, and the oldest was 4.9 s. Lookups were refused only around the loss of the site of three replicas.
The records of ten hosts passed [every check](../internal/testing/history/README.md#the-checks), and ten auditors verified all 878,000 entries.

![Certificates and lookups during the scenario](../docs/plots/fleet-timeline.svg)

| Step | Result |
|---|---|
| Enrolment and first issuance | 10.5 s |
| 270/s with two liars of the case `invalid`; with one liar and the leader killed | p99 266 ms; 145 ms |
| 160,000 renewals at once | 9.5 s |
| A site of two replicas restarts | p99 139 ms; lookup p99 0.8 ms |
| Cold restart after a power loss and seven hours | first certificate within 3 s, whole fleet 13.7 s; 55 lookups unanswered |
| 2,000,000 lookups a second | p99 0.44 ms, none refused |
| A new root is in every host's files | 2.9 s after the command |
| The old root is retired at once | the sampled certificate of every host is replaced within 12.3 s |
| 50 hosts die | out of the largest service after 18 to 22 s |
| 50 hosts are revoked | the CRL of 1.3 MB is in a host's files 2.5 s after the last revocation at the median, and 8 s at worst |
| Largest replica | 1.4 GB |

The power failed 24 s after a burst had ended, so this run does not show a power loss under load. While an agent rewrites all its files, its lookups have a p99 of 14 to 44 ms.

## Compared with 17dd522

Both releases ran these commands alternately, four times each, on one otherwise idle 32-core AMD EPYC VM.
By the medians, the fixes cost 2.6 ms at p50, 5.6 ms at p99 and 6% more processor time. The storm's difference is within the variation between runs.

```sh
septet-fleet sites --setup-time 6s -- --instances 4050 --rate 270 --hosts 1000 --lookups-per-second 50000
septet-fleet sites --round-trip 1ms --setup-time 20s -- --instances 160000 --hosts 1000
```

| | 17dd522 | This release |
|---|---|---|
| p50 at 270/s, ms | 54.3, 54.5, 54.3, 55.3 | 54.8, 57.1, 57.4, 56.9 |
| p99 at 270/s, ms | 68.2, 64.7, 61.6, 64.2 | 65.3, 71.3, 69.7, 70.3 |
| p99 of a lookup, ms | 1.40, 1.43, 1.41, 1.53 | 1.38, 1.61, 1.42, 1.53 |
| Dials of the 1,000 hosts in those 15 s | 26, 1, 7, 3 | 64, 93, 53, 162 |
| 160,000 at once, s | 6.55, 5.78, 5.77, 5.06 | 5.75, 6.29, 5.60, 5.30 |

No request failed and no lookup was refused.
In both releases the dials stem from the burst of enrolments before the run: a host that met a slow replica then dials another at its first request.

## Roofline

**A storm is bound by processor time**, at about 88 µs for each certificate and replica. Each replica verifies and executes
every request, and signs five in seven.

| Stage | µs |
|---|---|
| Execution | 20 |
| Garbage collection | 15 |
| Event loop | 13 |
| Threshold signatures | 11 |
| Request checks | 8 |
| Name syncs, transport and the rest | 21 |

The test network leaves a replica 2.5 cores, which allows 5.6 s. The busiest link needs under 4 s. At ten times the fleet, collection takes a third of the processor.

**Latency is bound by message delays.** A request from another site than the leader's crosses sites five
times: forward, propose, prepare, commit, and cosign together with the shares. That is 50 ms. Five fsyncs are in
sequence with them. With two replicas faulty, every quorum waits for the slowest of the other five.
[latency-bound.md](latency-bound.md) derives what they can add.

**DNS is bound by the kernel.** A batch of queries costs one `recvmmsg` and one `sendmmsg`, which are 88% of the
serving thread's time; an answer itself takes 124 ns.

**40,000 hosts are bound by processor time and bandwidth together.** Their syncs need about all that five links carry, so replicas lengthen
the interval between syncs, and let requests wait.

## Ageing

```sh
GOMAXPROCS=4 go test ./internal/log/ledger -run xxx -bench AfterChurn -benchtime 21x -timeout 30m
```

This takes ten minutes. Both ledgers have 40,000 hosts and 160,000 instances. In the second, 5,000 hosts have joined each day, half were
revoked and the others vanished, and each member has rotated its key weekly. Times are medians of 21 alternating runs on four cores
of a machine with other load. Eight bytes remain of each ended host key, so that it is never enrolled again.

| | New | Three years |
|---|---|---|
| Snapshot | 48 MB | 98 MB |
| Live heap | 174 MB | 258 MB |
| Opening the data, which verifies the epoch chain | 0.50 s | 0.91 s |
| An empty replica verifies the chain and the state, without the transfer | 1.08 s | 1.81 s |
| A command loads its chain | 0.8 ms | 7.5 ms |
