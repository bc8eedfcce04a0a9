# Why a backlog fed itself

## Problem

Behind correct relays, a long backlog brought tens of thousands of dials to the replicas, which slowed them further. On one core every build had collapsed, also those that granted no dial while busy.
Nobody knew which path the dials took, or whether live hosts were marked down.

## Method

    tools/fleet/measure-hosts h12                                      # seven replicas on two cores
    tools/fleet/measure-hosts h12 --replica-cpus 0 --instances 72000   # on one

Both have 12,000 hosts, 200 resolvers and six relays. A temporary patch counted each dial, datagram, signature and reply by its cause. It could also switch off each path to the replicas.
**The reference** has no fallback of calls, of syncs or of heartbeats over TCP, and keeps the heartbeats' datagrams. Hosts and relays had three to five other cores of a shared machine. Each figure is one run.

## The causes

One core, at 8ae55878:

| | As released | No grants while busy | The reference |
|---|---|---|---|
| First issuance, s | stopped after 165, at 90 entries a second | 148 | 131 |
| The burst, s | | 71 | 79 |
| Dials of replicas: granted calls | 73,000 | 0 | 0 |
| Calls that bypass the relays after one success | 9,000 | 0 | 0 |
| Syncs | 5,800 | 2,149 | 0 |
| Heartbeats | 52 | 11 | 0 |
| CRLs; forced admissions | 0; 0 | 0; 0 | 0; 0 |
| Sockets on a replica | 2,195 | 127 | 48 |

**The fallback was the whole cause.** The reference kept its rate, signed no request twice, refused no lookup and marked no host.

1. **Grants did not follow the capacity.** 55 hosts a second were admitted, and each dialled three or four replicas. Direct hosts took half of all commits, and sent 1,500 hedges a second that the replicas declined.
2. **A refused handshake needed no new grant.** After 90 s the queue of handshakes exceeded its timeout. Each admitted call then dialled once a second: 900 dials a second, of which 95% failed. The rate fell from 400 entries a second to 90.
3. **The forced admission had no rate.** A host's wait added up across backlogs, and after four minutes it admitted itself. With six busy loops beside the replicas, the build without grants admitted 73 hosts that way in the 40 s before the run was stopped.
   That is the likely reason why such builds had stalled later on a slower machine. The generator also fails a request after four minutes, whatever its cause.
4. **Heartbeats demoted correct relays.** With two members paused, one late column fails the round for all hosts of a relay, and their datagrams then succeed. 3,850 to 12,000 demotions each moved the host's queued requests to the end of another relay's queue.
5. **Syncs left for replicas that were no faster.** A relay's round and a replica's wait for the same quorum. Lookups are refused when neither answers within 3 s; relays and replicas both reported that too few members had attested in time.

**Wrong guesses.** Expired requests and new signatures play no part in a burst, since a request is valid for ten minutes. View changes do not either: the reference had 26 views in 150 s among correct leaders, and kept its rate.

**Live hosts are marked down.** No run above marked one, but a faulty burst of 100,000 hosts on separate machines marked 13, and refused 286,123 lookups. A replica went from 548 to 12,968 sockets between seconds 12 and 14.
That matches the heartbeats' third path, which began after 8 s without a delivery and needed no grant. Those dials were not counted by cause.

## A cold restart on slow replicas

    septet-fleet large --hosts 18000 --instances 36000 --resolvers 100 --relays 6 --replica-cpus 0 cold-restart

This collapsed **even the reference**: 50 to 100 entries a second in place of 500, and 1,035 live hosts marked in 230 s. It has five times the hosts for each core of a replica that the large fleet has, and the shards ran out of files.

- **Datagrams have no budget.** Once the columns are late, each host sends seven datagrams in every round, and repeats its rounds early. That made 30,000 a second, and the columns stayed late.
- **Openings expire in the queue.** One is valid for 30 s, and 18,000 hosts signed 34,000. Replicas refused five expired copies for each request that they committed.
  A relay also kept a cancelled opening for 30 s, so the next one lost its priority. It now drops it (`relay.BacklogKeepsACancelledRemovalAndDropsACancelledOpening`).
- **A host without a recent head asked the members** when its probes were not answered: 48,519 dials in 15 s.

## With one design for the fallback

[That design](fallback-design.md) against the reference of the same commit, one run each, the design first. The one-core runs are at 36df1126 and shortly after 61a50ae6.

| | Two cores | Its reference | One core | Its reference |
|---|---|---|---|---|
| First issuance, s | 45.6 | 47.1 | 139; 114 | 120; 91 |
| The burst, s | 28.1 | 26.9 | 73; 69 | 58; 45 |
| Its dials of replicas | 594 | 0 | 4,540; 17,587 | 0 |
| Sockets on a replica | 125 | 49 | 141; 553 | 49; 48 |
| Lookups refused; hosts marked | 0 | 0 | 0 | 0 |

**Two cores meet H12's 5%, and one core misses it,** although nothing collapses. In the second first issuance, the profiles give the fallback about 6% of a replica, half of it for 1,200 dial requests a second.
Work that both builds do alike took 14% longer too, so the shared machine explains part of that gap. In the bursts, 53,000 and 73,000 dial requests had no answer within 200 ms. Hosts took that for blocked datagrams, and dialled 3,231 and 16,357 times without a grant.

At 224d8198 a replica counts as silent only after 1 s, and no host dialled without a grant. One core then took 124 s against 90 for the first issuance, and 74 against 55 for the burst, with 135 sockets, while other work loaded the machine heavily.
With the reference first, the first issuance took 101 s against 89. So the gap is not only the machine's: it was at least 13% in all four pairs. In the last, datagrams and handshakes were a quarter of the extra time and the event loop a fifth; I did not find the rest.

A cold restart of 12,000 hosts and 24,000 instances on one core collapsed at c234388e, with 10 to 30 entries a second and 1,426 live hosts marked in 130 s. At 1661fbc4 it took 156 s and marked none, with 774 sockets.
It still lost its first minute to 132,000 dials without a grant and a million datagrams, and the hosts signed 25,500 openings. I did not find which commit made the difference, and two runs cannot exclude chance.

My explanation of those marks is that [late members could not count a host after their restart](bugs/endpoints/late-members-mark-live-hosts.md). That is fixed, and these runs were not repeated.

## Open

- A backlog of openings that exceeds 30 s makes them expire. Serving the newest first would keep them valid, but half of that queue is at the replicas. A longer validity would let a liar revive a dead process for longer.
