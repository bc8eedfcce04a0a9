# Where the time goes in the large fleet

[speed-at-full-size.md](speed-at-full-size.md) has the later table, without polling of idle cores.

## Questions

One machine is saturated by the full size, so its shares of time say nothing about a fleet. [The last runs on separate machines](large-fleet-on-separate-machines.md) left these open:

1. In a burst, a cold restart and peak churn, do the machines compute or wait, for what, and who finishes last (H8, H9, H1)?
2. Why did `revocation` not finish (H7), and why did a cold restart mark three hosts?
3. What do two lying replicas with lying relays cost, and a region that is partitioned and not only paused (H1, H6)?
4. Does a replica's memory level off below 4 GB in an hour of churn (S6)?
5. Do 250,000 hosts keep a replica below 500 connections (H5), what is H2, and at which churn does the fleet break?
6. What do today's changes gain, alternating with 83329d92 on the same machines?

The fleet takes the 145 cores of the earlier runs. Question 4 needs the full state and rate but few hosts, so it gets a second fleet of 43 cores with 10,000 hosts.
A third fleet like the first ran beside it from the middle on, so that each comparison fitted the time. All three took 485 core-hours.

## Set-up

AMD EPYC VMs whose network is a tunnel in user space, with 70 ms between sites. Seven replicas have 4 threads on 5 cores, 18 relays 2 threads on 3 cores, and 18 machines of 4 cores run 72 shards.
The fleet has 100,000 hosts, 2,000 of them with a resolver, and 1,000,000 instances. Fsync is on, and every answer is verified.

    tools/fleet/print-layout 6 6 4 "${MACHINES[@]}" > layout
    bin/septet-fleet large --layout layout --machine "$MACHINE" --dir DIRECTORY --round-trip 0 --timeline=2s --profile-dir profiles PHASE...

Each machine samples `/proc` and its servers' `/metrics` once a second, and the report adds up the samples until 90% of the hosts have finished.

## The first table

The first three columns are one run of aad33e89, and the last two one of edfb5773. Both already have some of the changes that the first runs led to; the base is in [the second table](#the-second-table).
The liars are `stall-2` of `worst.cases` on r1, which led, and r2, with one relay that withholds outcomes.

| | First issuance, 36,000 pending | All at once, r1 and r2 paused (H8) | Cold restart (H9) | Peak churn (H1) | With two liars (H1) |
|---|---|---|---|---|---|
| **Time** | 54.8 s | 60.9 s | 61.3 s | p50 217 ms, p99 310 | p50 244 ms, p99 856 |
| The limit | 9 s | 9 s | 9 s and the replicas' start | 175 ms | 175 ms |
| The busiest replica's processor time, on 4 cores | 37 s | 41 s | 42 s | | |
| Hosts: 50%, 90% and the last have finished, s | 25.4, 46.5, 54.8 | 51.6, 56.6, 60.9 | 39.9, 57.0, 61.3 | | |
| Their machines, s | 50.2, 54.7, 54.8 | 58.7, 60.9, 60.9 | 59.9, 61.1, 61.3 | | |
| The long tail | 8.3 s | 4.3 s | 4.3 s | p99.9 398 ms | p99.9 1,040 ms |
| A request's p50 and p99, s | 24.8, 53.2 | 31.4, 59.1 | 38.7, 59.3 | | |
| **Replicas that run,** % of 5 cores: computing | 46 | 44 | 47 | 33 | 33 |
| Sending and receiving: in the kernel; in the tunnel and interrupts | 5; 9 | 4; 11 | 6; 12 | 5; 14 | 5; 13 |
| On disk; stolen | 1; 6 | 1; 6 | 1; 7 | 2; 8 | 3; 8 |
| Waiting | 32 | 33 | 27 | 37 | 39 |
| **Relays:** computing; sending; disk; stolen; waiting | 21; 21; 0; 11; 47 | 10; 18; 0; 9; 63 | 22; 27; 0; 13; 38 | 12; 17; 0; 10; 60 | 12; 17; 0; 10; 60 |
| **Machines of hosts,** likewise | 24; 16; 0; 8; 53 | 21; 15; 0; 7; 56 | 30; 26; 0; 10; 33 | 17; 11; 0; 6; 66 | 17; 9; 0; 6; 68 |
| **A request waits,** mean in ms: in a relay's queue | 0 | 26,000 | 2,000 | 0 | 0 |
| In a replica's queue, for its window | 280 | 1,140 | 330 | 2 | 3 |
| For a proposal; for the decision | 150; 90 | 280; 170 | 210; 120 | 41; 83 | 69; 93 |
| For execution | 50 | 70 | 80 | 8 | 11 |
| For the signature; for the head | 200; 30 | 300; 10 | 250; 30 | 26; 34 | 29; 37 |
| Share of the time in which a replica's window is full | 98%, by account | 99%, mostly by unexecuted requests | 76%, mostly by account | 0 | 0 |
| Share in which its event loop is busy; execution | 40%; 33% | 49%; 31% | 43%; 41% | 51%; 15% | 51%; 15% |

**The limit.** [The hashes and curve operations](where-a-storms-time-goes.md) of a certificate take a replica 35 µs, so a million take 9 s on four cores. That leaves out the hosts' own signatures, which 1,000 dense hosts amortize and these do not.
A replica receives 0.7 GB, which is 0.5 s at 10 Gbit/s but 17 s in this tunnel, and its disk is 4% busy. A single request needs five one-way delays of 35 ms.

**Computing or waiting?** Both. A replica takes 135 to 160 µs for a certificate, four times the limit, and still waits for a third of its time, while relays and hosts wait for half of theirs.
Requests queue before the replicas' windows, and a request that has entered one takes 0.5 to 0.8 s, mostly for the proposal and the signature. The windows and that latency set the rate.
Of the leader's 153 µs in the burst, the event loop takes 29, request signatures 24, Go's collector 15, nonces and shares 15, tries 11 and rules 11.

**Why the last were last.**

| Phase | The last | Cause |
|---|---|---|
| First issuance | the second site, by 4 to 7 s | Probably a site with two entry replicas has a smaller share of the windows than the one with three. A machine with 53% stolen was last in a run without polling. |
| All at once | the third site, by 2 s | Waiting for others: relays serve hosts round robin, so half of the hosts finish in the last 10 s. The first 6 s run at 60% of the rate. |
| Cold restart | no site or machine | The loss is at the start: the first certificate comes after 9.3 s, and the full rate after 22 s. The hosts' machines are busy with 419,000 handshakes, and start the last host after 9.4 s. |
| Peak churn | no machine: the shards' p99 is 248 to 390 ms | One interval of 2 s has a p99 of 398, and the others 263 to 306. A trace of single requests puts the slowest 1% 26 ms behind the median in the proposal, and 34 in the signature. |
| With two liars | every request of 4 s | The fault: a stall of 576 ms and two view changes. The other intervals have a p99 of at most 338. |

## The second table

83329d92 and f5fef455 alternated on the same machines, the base first, and the base had today's generator. The first issuance's second line, H8 and the liars ran on the second set of machines, whose replicas lost up to 46% of their time.
With liars f5fef455 ran first. Latencies are in ms.

| | 83329d92 | f5fef455 | Target |
|---|---|---|---|
| First issuance, s | 60.7, 59.9, 61.2 | 56.8, 56.7, 53.4 | |
| On the second set | 57.5, 54.1, 68.0 | 48.4, 51.5, 53.7 | |
| H8, s | 66.8, 87.0, 92.3 | 58.0, 63.7, 52.6 | 45: **missed** |
| Its sockets on a replica | 131, 695, 1,620 | 283, 313, 266 | 500: met |
| H9, simulated outage, s | 61.1, 61.2, 62.6 | 58.0, 57.1, 57.7 | 60: **met** |
| Its sockets on a replica | 956, 745, 882 | 925, 6,110, 1,068 | 500: **missed** |
| H1 healthy: p50; p99 | 225, 243, 223; 325, 430, 319 | 230, 223, 224; 329, 304, 308 | 250: **missed** |
| H1 with r1, r2 and a relay paused: p99 | 872, 990, 898 | 826, 608, 872 | 400: **missed** |
| Its p99.9; longest stall | 1,028, 1,208, 1,061; 345 | 885, 776, 1,057; 199 | stalls under 1 s: met |
| H1 with two liars and a lying relay: p99; p99.9 | 508, 413; 663, 518 | 501, 617; 679, 751 | 400: **missed** |
| H6: p99 | 1,393, 1,132, 1,070 | 1,107, 1,028, 1,233 | 1,000: **missed** |
| Out of DNS, s | 32.7, 31.8, 31.4 | 32.2, 30.5, 32.1 | 30: **missed** |
| A name change meanwhile, p99 | 2,617, 2,197, 2,248 | 2,382, 2,483, 2,466 | 1,500: **missed** |

**The gains are those of the first issuance, H8 and H9.** H1 and H6 differ by less than their spread. No lookup was refused, no answer was wrong and no live host was marked in any of these runs.
I did not record which replica led at each fault. The base's second run with liars has no stall, so its leader was probably a correct one. On the first set, the same liars gave 856 at edfb5773 and 1,028 at 5224ebd6, with stalls of 576 and 713.

One more burst of the base, on the first set and with 49% stolen from a replica, collapsed: after 70 s the waiting hosts dialled the replicas, 16,017 sockets were open, 212,055 requests timed out, and hosts were marked.
The machines of hosts spent 30% of their time in the kernel, so [their shared ports](#where-it-breaks) probably added to it.

**One run of the later 53fc06a8** on the first set, with at most 8% stolen from a replica, took 53.9 s for the first issuance, **46.5 s for H8** and 54.7 s for H9, with 6,120 sockets. aad33e89 had taken 60.9 s for H8 on those machines.

These are f5fef455's second run of the first issuance, H9 and H1, and its last and best of H8:

| | First issuance | All at once, two paused (H8) | Cold restart (H9) | Peak churn (H1) |
|---|---|---|---|---|
| **Time** | 56.7 s | 52.6 s | 57.1 s | p50 223 ms, p99 304 |
| The limit; the busiest replica's processor time on 4 cores | 9 s; 41 s | 9 s; 38 s | 9 s and the start; 40 s | 175 ms |
| Hosts: 50%, 90% and the last have finished, s | 23.1, 44.3, 56.7 | 37.8, 47.2, 52.6 | 37.1, 49.6, 57.1 | |
| Their machines, s | 46.7, 54.5, 56.7 | 48.5, 52.5, 52.6 | 53.3, 56.2, 57.1 | |
| The long tail | 12.4 s | 5.4 s | 7.5 s | p99.9 375 ms |
| A request's p50 and p99, s | 23.1, 52.6 | 25.0, 50.7 | 35.7, 54.2 | |
| **Replicas that run,** %: computing; sending; disk; stolen; waiting | 50; 14; 1; 6; 28 | 48; 15; 1; 8; 29 | 50; 19; 1; 8; 21 | 34; 18; 3; 8; 38 |
| **Relays** | 22; 21; 0; 12; 45 | 9; 17; 0; 6; 68 | 22; 26; 0; 14; 39 | 12; 18; 0; 13; 57 |
| **Machines of hosts** | 24; 15; 0; 10; 51 | 19; 14; 0; 14; 52 | 29; 25; 0; 12; 34 | 18; 10; 0; 8; 64 |
| **A request waits,** mean in ms: in a relay's queue; in a replica's | 0; 50 | 19,800; 190 | 7,700; 270 | 0; 3 |
| For a proposal; the decision; execution | 160; 110; 60 | 320; 290; 120 | 230; 170; 170 | 41; 85; 9 |
| For the signature; the head | 210; 30 | 580; 20 | 390; 70 | 26; 33 |
| Share of the time in which a window is full | 74% | 83% | 69% | 0 |
| The event loop is busy; execution | 42%; 38% | 56%; 44% | 52%; 61% | 50%; 16% |
| The last | the second site, 10 s after the third | the third site, by 2.4 s | the second site, by 2.7 s | |

The wider windows moved the wait from the replicas' queues into the pipeline, mostly the signature. The tails grew, because the sites now finish further apart.

## What stands in the way

- **H8:** the busiest replica needs 139 to 161 s of processor time, so 35 to 40 s on four cores that never wait. With two paused every replica is needed, and the leader's loop was 79% busy in the run above. Twice the limit needs less than half of that work for each certificate.
- **The tail of a burst:** a site's backlog stays with its own relays and entry replicas. In two runs, two sites finished 9 and 12 s before the third. Stolen time on its machines is the likely cause.
- **H9:** the first certificate comes after 9 s, and the full rate after 22 s, while the hosts' machines handshake. Real hosts do not share processors, so part of that is the generator.
- **H1:** the median is already 48 ms above the limit, and the p99 of undisturbed intervals is 265 to 300. With a faulty leader, the 2 s after the fault are a tenth of a phase of 20 s, and so decide its p99.

## The other questions

Each figure is one run, in milliseconds unless it has a unit.

| Case | Commit | Result |
|---|---|---|
| H7: 150,000 revocations in two minutes | edfb5773 | **Met.** p99 902; in every CRL after at most 2,751; no lookup refused; a real agent grows from 46 to 78 MB. Certificates meanwhile have a p50 of 422 and a p99 of 721. |
| The same with two shards on a machine | a7f127b5 | Discarded: two shards of one machine fell 8 s behind from second 90 on, and the others waited for them. |
| H9 after a real power loss, 18 agents | b1f17fce | 76.2 s, and 16.3 s to the first certificate. The log extended the last receipt. |
| H1 with the liars `p99-2` and a relay that delays replies | 025c69fe | p50 283, p99 797, stall 168. The next three leaders, all correct, were deposed too. Repeated under a correct leader: 247 and 361. |
| The same, once requests in transit lengthen the leader's deadline | 19e2899c | p50 253, p99 562, stall 232, and no correct leader deposed. Repeated: 260 and 388. |
| H6 with the site partitioned as well as paused | edfb5773 | p99 3,121; out of DNS after 34.0 s; 775 sockets. That commit does not pace the withdrawals yet. |
| The same, with paced withdrawals | 5224ebd6 | p99 805; out of DNS after 31.6 s; 247 sockets. The leader was outside that site. |
| H2: 40,000 hosts, 270 a second, sites 20 ms apart | 5224ebd6 | **Missed.** Healthy: p50 81, 70 and 66, p99 144, 110 and 94, with 42, 34 and 7% stolen from a replica. r1 and r2 paused: p99 196, and 112 under another leader. Some relays lost 60% throughout. |
| H5: 250,000 hosts, 54 relays | 025c69fe | 146 to 176 sockets at peak churn, with a p99 of 587 and 422, and 406 in the first issuance, which took 86.8 s. |

**The unfinished `revocation` was most likely the generator.** Its repetition showed the same signs: a few percent of the entries missing, and shards that did not report. The timeline now names them: both ran on one machine, with 18% stolen over the phase.
A shard's loop takes half a core in this phase, so a machine that loses half of its time saturates it. With four shards a machine, each has half the work, and the phase was valid although one machine lost 55% in its worst second. No request failed in either run.

**None of eleven cold restarts marked a live host.** The generator starts its last host after 8 to 13 s, and a mark takes at least 33 s. The three marks of 99a005dc stay unexplained; a shard that was starved for that long would give them.

## An hour of churn

83329d92 ran 1,000,000 instances on 10,000 hosts, with 3 relays and replicas of 4 cores, at peak churn for 72 minutes. No request failed, and no answer was wrong. After the first issuance, a replica of 100,000 hosts is 0.5 GB larger.

    bin/septet-fleet large --layout layout --machine "$MACHINE" --dir DIRECTORY --round-trip 0 --timeline=30s --hosts 10000 --resolvers 150 --crl-hosts 9 \
        --duration 3m $(yes churn | head -22) replica-restart disk-loss

| Minutes | 0 | 15 | 30 | 45 | 57 | 63 | 66 | 72 |
|---|---|---|---|---|---|---|---|---|
| Largest replica, resident GB | 1.8 | 2.7 | 3.3 | 4.15 | 4.3 | 4.6 | 4.8 | 4.86 |

**S6's 4 GB is missed.** All seven had 4.7 to 4.8 GB after 66 minutes. The arena's regions were 3.7 GB of a heap of 4.1, against 3.2 in [the benchmark](churn-state.md). Tombstones begin to expire after an hour, and the growth then slowed.
It had also paused at 24 and 45 minutes, so these last six minutes do not prove that it is level.
The excess was [an old state that each replica retained](bugs/recovery/control-comparison-retains-old-state.md). The hour was not repeated after that fix.

A killed replica served again after 6.2 s. An empty one installed a snapshot of 1.7 GB after 52 s, and had its new signing key and certificate after 59 s. It was not ready within the tool's 120 s, because it still fetched 3.5 GB of old log at the tunnel's 35 MB/s.
Until it had the entry of the CRL, it tried to sign that list at each commit, and logged 3,416 warnings.

## Where it breaks

| Churn, aad33e89 | Requests a second | p50 | p99 | Busiest replica, cores | Execution is busy | Failed |
|---|---|---|---|---|---|---|
| 1× | 2,555 | 239 | 331 | 2.3 | 21% | 0 |
| 2× | 5,100 | 319 | 522 | 2.6 | 31% | 0 |
| 3× | 7,700 | 367 | 679 | 2.7 | 31% | 0 |
| 4× | 10,200 | 554 | 986 | 3.0 | 47% | 0 |
| 6× | 15,300 | 1,132 | 5,302 | 3.3 | 63% | 0.4% |
| 8× | 20,400 | 2,718 | 16,911 | 3.2 | 67% | 10% |

Requests here are starts, stops and renewals. **It breaks between four and six times the peak,** when the replicas reach 3.2 of their 4 cores and the queues move into the relays. A failure is a short-lived instance that stopped before it had its certificate.
No answer was wrong, no lookup was refused, and a name change still took at most 1,233 ms at the p99. The first row ran last, so the fleet also recovers.

**A burst of 250,000 hosts with r1 and r2 paused collapsed,** at a limit of the generator. A machine has 16,384 ephemeral ports, and hosts that wait open a UDP socket for each probe and each heartbeat to a replica.
With 13,900 hosts on a machine, `connect` took 68% of a shard's time. Heartbeats then stopped, 65,770 hosts were marked, and the checker called the answers without them wrong. 61,335 requests timed out.
Real hosts have their own ports, so this does not show that they would collapse. A replica had 10,954 sockets after 18 s, probably from heartbeats, which fall back to TCP after 8 s without a reply and need no [dial grant](dial-grants.md).

## What failed

- **Stolen time is mostly the wake-up of a halted virtual core.** That is why a synthetic load had shown none. Busy loops of the lowest priority cut it from up to 69% to under 21%, but the guest's scheduler then stacked threads on one core:
  the p50 of `churn` rose from 249 to between 265 and 329. I discarded those runs' latencies. Letting an idle core poll for 300 µs (`guest_halt_poll_ns` of the `haltpoll` governor) gave 217, and all tables use it.
  Every machine then shows 5 to 10% stolen, and single ones still lose half of their time for seconds. Polling counts as waiting above, and keeps the host's cores busy.
- **A simulated outage after a faulty phase never began.** Five replicas were killed while the other two still caught up. The machines now wait for each other.

## Open

- A cold restart opens 900 to 6,100 sockets on a replica, between seconds 10 and 14. The base never exceeded 956 in three runs, and two of today's four runs had about 6,100, which is near the hosts of one relay or one machine.
  Heartbeats that fall back to TCP while the relays handshake are my guess; count the dials by their cause.
- Repeat the hour of churn, for two hours, now that the old state is released.
- Repeat the burst of 250,000 hosts with at most 5,000 on a machine.
- Let a faulty phase choose the current leader, and report it. The set-up's storm deposes r1 in some runs.
- The tool's "serving after" waits for the whole old log, and S6 only for the first vote. Report both.
- A replica that lacks the CRL's entry should wait between its attempts to sign the list.
- H2, the liars and the partition have too few runs, on machines with too much stolen time, to rank commits.
