# What a cold restart costs beyond its certificates

## Problem

A cold restart of 100,000 hosts issued nothing for 9 s, and reached its full rate after 22 to 26 s. [Earlier notes](where-the-time-goes.md) left open how much of that is the generator.

## Whose time it is

One run on 43 machines, without idle polling, took 71 s. Its profiles and logs give these figures.

| Seconds | What happens | Whose |
|---|---|---|
| 0 to 5.2 | The replicas restore their snapshots and replay their logs. The fastest takes 3.5 s. | the product |
| 5.2 to 6.1 | They hear a quorum, and renew their own certificates. | the product |
| 6.1 to 9.3 | A relay polls for the new head. A host polls its relay, lists, opens, lists again and sends its requests. | about 2 s the product, the rest the generator |
| 9.3 to 26 | The rate rises. The last host starts after 16.6 s. | mostly the generator |

**The generator.** Starting a host takes about 6.5 ms of processor time: 2.0 for three handshakes, 1.6 for twenty datagrams, 0.6 for seven heartbeat keys, and the rest for its first calls and its stacks.
That is nothing for a real host. A shard has 1,389 of them and got 0.62 cores, so it needs 15 s, and the hosts' machines were saturated for that long.
It also started only 13 hosts in each turn of its loop. On six cores the last of 8,000 then began after 32 s, and 499 were marked down before they had started. That probably explains [the three marks](endpoints-on-real-processes.md#the-three-marks-of-a-cold-restart) of an earlier run.

**The product.** Of a replica's 166 s, about 30 do not depend on the certificates. A relay has about 15 s of such work for its two threads.

| Work | Seconds | Since |
|---|---|---|
| Replica: heartbeat keys | 6.9 | 30 µs for each in place of 47 with CIRCL's ladder (abc4fd95), and then 8 with AVX-512 (8eb8f509) |
| Updates of adopted endpoints | 4.6, all on the serial stage. They held the proposer for 15% of the run. | none in state version 5 |
| Restoring the snapshot; saving the next | 4.4; 4.3 | unchanged |
| Mirrors of the relays; listings | 3.8; 3.5 | unchanged |
| Datagrams | 3.1 | three in place of seven while the members lack the incarnation |
| Relay: 17,000 handshakes; its mirror; listings | 7.9; 4.5; 2.0 | unchanged |

## Changes

**Adoptions.** An adoption queued all endpoints of its incarnation, because it may end a mark or change a rank. A live incarnation has no mark, and a rank matters only against another live incarnation of the same host.
So the adoption of a host's only live incarnation queues nothing. An update that is already queued keeps its position, and a marked incarnation that shares an instance has its own.
`state.AdoptionQueuesEndpointsOnlyIfItCanChangeOne` checks each case with the state's invariants.

**The first head.** A relay asked for a head once a second while its mirror filled. It now asks 200 ms after each answer, which saves 0.4 s on average (`sim.RelayLearnsTheFirstHeadAfterAnOutagePromptly`).

**Cancelled openings.** A relay kept a cancelled opening for 30 s, like a removal. See [the backlog of openings](backlog-amplification.md#a-cold-restart-on-slow-replicas).

**The generator** starts all hosts of a cold restart together. They do the same work as before. With 8,400 hosts on six cores, alternating, that took 19.1 and 20.5 s against 20.6 and 21.9.

Its shards also exited as soon as a cold restart was the next phase, while the machines still waited for the replicas of a faulty one. After a wait of 80 s most of the fleet was marked down before the outage, and that run took 114 s. They now run until the outage.

### Datagrams

A host sent a datagram to every member in each round that its relay had not delivered. Members answer with zeros while they load their state, derive their keys or lack the opening, which holds for the whole fleet at once.
After a round without any acknowledgement, a host now asks f+1 members first. The others get theirs at the first acknowledgement, or after 200 ms. If all f+1 answer with zeros, the round ends.

*Safety.* One of those f+1 is correct and lacks the incarnation, so it is new or marked. Other members may have it already, and count its silence. A mark needs f+1 correct ones of those, and two consecutive rounds ask 2f+2 different members,
so one of them is asked within two rounds. Its acknowledgement sends the other datagrams, and ends the rule for the next round. That costs a new incarnation at most 4 of its 21 s. A round that may be the last before a mark defers nothing.

## Result

One run of 1661fbc4 on 43 machines took **42.9 s, and misses the 35 s**. It has all of these changes, cheaper certificates and the new fallback, and its machines were quieter, so it measures no single gain.

| | Before | After |
|---|---|---|
| The first certificate; the full rate, s | 9.3; 26 | 5.9; 16 |
| The full rate, entries a second | 22,000 | 35,000 |
| Datagrams; sockets on a replica | 2,030,000; 5,294 | 990,000; 423 |
| Dials of relays | 305,000 | 360,000 |

## Not built

| Option | Why |
|---|---|
| One UDP socket for all of a host's datagrams | `DialContext` of the client opens connected sockets, for proxies and source addresses, so that would be a second path. A real host gains 50 µs for each datagram. A machine of simulated hosts needs enough ports instead. |
| One cached socket for each member | It holds seven ports for each host, which is what exhausts a generator's machine. |
| No datagrams in a process's first round | Behind lying relays that takes 4 s from the time in which an agent may restart. |
| A relay holds a call for the chain until it has a new head | Hosts poll at random times within 1.25 s, which already brings them faster than the replicas can serve them. |
| A first listing without registrations | The three paths of the proof remain, and are about three quarters of it. |
| An opening that names no predecessor | It saves one of the two listings, under 1 s at the full size, and changes what detects a clone. |
| No hedge of a listing that a relay has accepted | With 8,000 hosts the relays fetched 12% more listings than the hosts needed. That is 0.1 s, and the hedge is what masks a relay that withholds. |

## What stands in the way

- 1,100,000 entries at 35,000 a second take 31 s. The start adds 10 s: no entry commits for over 4 s, and the rate then rises until second 16. The hosts' machines and the relays are at their busiest until second 10.
- The handshakes. A host dials 3.6 relays, and the second declines its hedges for the whole storm. I did not count how many of those dials found a relay that was not listening yet.
- A replica that has just caught up has no recent snapshot. One opened its data 13 s after the others, and served no request in that run.
