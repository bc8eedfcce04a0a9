# 100,000 hosts on one machine

## Problem

Every figure for the design with relays needed a fleet of 100,000 hosts with 1,000,000 instances. The storm generator gave each host a
`blocking.Client`: its own event loop, a goroutine for each pending request, and a resolver as soon as it had heartbeats. A host with a resolver
took 2.6 MB and 1.8 ms a second, so a 32-core machine held about 10,000. The generator also had no churn, and checked answers only against the
receipts of its own process, so it could not tell whether another process's stopped instance was still in DNS.

## Options

| Option | Cost of 100,000 hosts | Why not |
|---|---|---|
| Real agents | 45 MB each, 1,000 machines for 1,000 hosts | the pool has no such size |
| A `blocking.Client` with a resolver each | 260 GB and 180 cores (estimate from the figures above) | ten machines for every run |
| A model of a host that speaks the protocol | least | it would lack hedging, fallback and backoff, which is where a fleet collapses (see below) |
| **Real cores that share a loop; resolvers on 2,000** | see the results | chosen |

The host core takes its scheduler and its network from its configuration, so 5,600 cores share one `sched.Loop`. Three things had to give:

- **The reconciler watches its own incarnation**, which starts a resolver. The generator wraps the reconciler's `Cluster`, so that `Watch` does nothing.
  Such a host does not notice a mark until a request is refused. A mirror therefore compares every endpoint with the receipts after each phase.
- **An `Identity` starts the CRL tracker.** 100,000 copies of a CRL of 150,000 entries do not fit. An instance is instead a `reconcile.Owner` that calls
  `Host.RenewCertificate`, the same call as an `Identity`, and the schedule replaces the renewal timer. 96 hosts follow the CRL.
- **A process may open 20,000 files**, and a host has two connections, so there are 18 processes of hosts and 18 relays.

## Checking answers across processes

Sending each receipt to 17 other processes would be 60,000 messages a second, and a late message would make a right answer look wrong.
The receipts are instead rows of atomic integers in a file that all processes map. A stop is marked as requested before it is sent, so an answer
under a head whose receipt has not arrived yet is right either way. Instances and their hosts come from a seeded plan that each process derives alone,
also after a cold restart.

## What failed

**Starting all hosts at once collapsed.** The first full run had not finished its first issuance after five minutes. The machine was saturated, so
relays looked silent to starved hosts, and those fell back to the replicas. A replica spent 140 of its 305 processor seconds on TLS handshakes, hosts
concluded that there was no quorum, and live hosts were marked down. That was partly the generator's fault, since real hosts do not share their processors
with the relays, and partly the product's: nothing slowed the fallback of a whole fleet. The set-up now keeps 36,000 requests pending. A burst of
1,000,000 renewals collapsed likewise (323,000 in 193 s, with the hosts on 20 cores), and so did a cold restart whose hosts started over 30 s, so both can have a window too. A model of a host would not have shown this.

**A set-up from a snapshot** was considered and not built. Each run would still open 200,000 connections and adopt 100,000 incarnations, and the snapshot would belong to one commit.
Phases instead follow each other on one fleet, so one set-up serves most targets. Enrolments go over an operator's connections, which saves a handshake for each host: 100,000 take 11 s.

**A test that a killed agent leaves DNS waited for ever.** The last endpoints of a service stay in DNS by design, so a check for NXDOMAIN could neither pass nor detect a
false mark. Each service of the process tests now has a second endpoint without heartbeats.

**A run of the overload on too few instances** cancelled requests before their timeout, since the schedule came back to an instance within 5 s. The generator now refuses that.

**Making the generator cheaper did not make the fleet fit.** At peak churn the first complete run used 12.5 cores for hosts, 7.7 for relays and 8.5 for replicas.
A shard's profile is flat: verifying syncs 22%, timers and heartbeats 15%, certificates 9%, checking answers 7%. Three changes followed, and were measured only together with 300 resolvers
in place of 2,000: long timers in 10 ms groups, 18 relays and shards in place of 24, and two threads for each. Hosts then took 6.3 cores and relays 6.1. I expected that to leave
slack. It did not, because the machine's own host withheld a fifth of the processor time in that run. What remains is mostly the kernel: a heartbeat is a TLS record in each direction, 25,000 times a second.

**One admin's revocations committed at 600 a second**, and I guessed at a limit for each account. With 18 operators the rate was the same. The causes were in the entry
replicas and the calling policy, and after their repair 1,250 a second committed with a p99 of 0.7 s in a fleet of 300 hosts.

## Results

Each line is one run on a 32-core AMD EPYC VM, with sites 70 ms apart unless it says otherwise. Times are in ms. A lag above 25 ms discards a phase's latencies; its counts still hold.

### 100,000 hosts, 300 with resolvers (9810e06b)

    tools/fleet/measure-hosts churn,faulty-churn,replica-restart,disk-loss,revocation,region-loss --resolvers 300 --timeline

The VM waited 3,124 s for its processors, against 13,458 s of running. No request failed, no answer was wrong and no live host was marked, also by the check of every endpoint.
The enrolment took 10.8 s and the first issuance 153 s. **Every phase is discarded.** The run's time limit ended it during `region-loss`.

| Phase | p50 | p99 | p99.9 | Stall | Lag | Refused | Change p99 | Busiest replica | Relays | Hosts | Dials to replicas; UDP |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `churn` | 558 | 1,351 | 1,753 | 179 | 128 | 0 | 1,174 | 1.55 cores, 2.2 GB, 71 sockets | 6.1 cores, 19 GB | 6.3 cores, 21 GB | 0; 0 |
| `faulty-churn` | 508 | 2,064 | 2,936 | 375 | 65 | 0 | 910 | 1.82, 2.2, 68 | 6.4, 19 | 7.1, 21 | 0; 38,080 |
| `replica-restart`: serving after 19 s | 554 | 1,309 | 1,686 | 221 | 77 | 0 | 956 | 1.70, 2.3, 73 | 6.3, 19 | 6.6, 22 | 0; 0 |
| `disk-loss`: serving after 26 s | 566 | 1,070 | 1,434 | 224 | 64 | 0 | 1,048 | 1.76, 2.3, 73 | 6.1, 19 | 6.4, 22 | 0; 0 |
| `revocation` | 2,198 | 6,308 | 8,523 | 311 | 1,056 | 576 of 996,297 | 2,986 | 1.63, 2.7, 147 | 5.6, 21 | 9.1, 35 | 1,195; 40,831 |

All 150,000 revocations committed, with a p99 of 79 s. From the receipt to the CRL of each of 96 hosts took 3.5 s at p99 and 8.2 s at worst, and an entry added 93 bytes of live heap.
A replica's largest part in `churn` is threshold signing: 4.3 of 28 s for shares and 2.2 for nonces. Request checks take 2.8, execution 2.4 and the collector 2.3.

### A fifth of that: 20,000 hosts, 400 with resolvers (the same commit)

    SCALE=5 tools/fleet/measure-hosts churn,faulty-churn,faulty-burst,cold-restart,region-loss

The rates are a fifth too, and no window applies. The lag was at most 3 ms, and no request failed.

| Phase | Result | Lookups refused | Largest replica |
|---|---|---|---|
| `churn` | p50 169, p99 209, p99.9 216, stall 167; change p99 809 | 0 | 1.0 GB, 47 sockets |
| `faulty-churn`, with one of six relays paused | p50 199, p99 583, p99.9 763, stall 268; change p99 905 | 0 | 1.0 GB, 47 sockets |
| `faulty-burst` | 200,000 in 19.9 s | 0 | 1.0 GB, 47 sockets |
| `cold-restart` | 200,000 in 31.3 s; **2,202 of 8,000 services then lacked an endpoint of a live host** | | 4.3 GB, 266 sockets |
| `region-loss`, directly after it | p99 9,597, stall 6,455; out of DNS after 22.9 s; **12,353 answers and 501 services were wrong, and 537 live hosts opened another incarnation** | 24,043 of 214,426 | 5.1 GB, 368 sockets |

**The last two were [diagnosed later](bugs/endpoints/heartbeats-wait-for-the-listing.md).** Each wrong answer that was printed omits a live host's endpoint, and the new incarnations suggest that live hosts were marked down after the restart. A simulated host
without a resolver stays marked until its next request, where an agent would return by itself. A replica's memory also grew fourfold in the restart, and the loss of a region was not run
on a fleet without it. Cold restarts of up to 3,333 hosts had passed the same check.

`h11 --hosts 3000` did not finish its first issuance within the remaining 105 s.

### 40,000 hosts at 270 a second, sites 20 ms apart (the same commit and VM)

    tools/fleet/measure-hosts h2 --resolvers 300 --duration 15s

| Phase | p50 | p99 | p99.9 | Stall | Lag | Refused | Busiest replica |
|---|---|---|---|---|---|---|---|
| `steady`, discarded | 70 | 667 | 889 | 95 | 64 | 0 | 1.23 cores, 53 sockets |
| `faulty-steady`: misses 150 ms | 114 | 338 | 411 | 193 | 23 | 0 | 1.09 cores, 53 sockets |

### Earlier commits

| Commit | Run | Result |
|---|---|---|
| 76bb80ab | `churn`, full size, 2,000 resolvers | discarded (lag 260): p99 1,678, none refused, change p99 1,249, 81 sockets |
| 623491d4 | `h11` | discarded: 1,842 resolving hosts for each relay core, before busy relays lengthened their interval to 1.1 s; change p99 2,004 |
| 623491d4 | `h5` | 17.7 s of a replica from 40,000 hosts against 11.8 s from 1,000: 1.5 times, with 62 sockets. The burst took 8.6 against 4.3 s |
| 623491d4 | `faulty-burst` at full size, without a window | collapsed: 323,000 in 193 s, and live hosts were marked |
| 4236069d | `h10 --duration 15s`, on a Xeon with other work | 86.3% of the commits reached a caller, and a quiet host waited up to 3.7 s: both missed |

### The cold restart again (99a7cb3e, `SCALE=5`)

Alone it took 26.9 s, with 0.9 GB and 1,209 sockets on a replica. After `churn,faulty-churn,faulty-burst` it took 31.6 s, with 3.6 GB and 3,357 sockets. The two paused replicas
then restarted 96,000 entries behind the others. Neither run marked a live host, so the false marks were not reproduced. Nothing between the two commits was meant to fix them.

## Later

The full size now runs [on separate machines](large-fleet-on-separate-machines.md), which has every later run. Messages have replaced the mapped file of receipts, and the false marks above are fixed.
