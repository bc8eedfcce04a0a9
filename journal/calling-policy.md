# One calling policy, with one budget

## Problem

The client had a rule for each fault that had been found: estimates, probes, signed backlog reports, early hedges, trials
and a survey before the deadline. With its connections that was 1,771 lines and 44 constants, and the simulator ran none of
it. Still, p99 was 202 ms when both replicas of a site discarded requests. Each call retried by itself, so an outage of a few
seconds cost 45 to 67 dials per host, and each request was sent 8 to 20 times.

## Options

The first four figures are simulated p99 from a prototype on ef92d7e, with two entry replicas that withhold replies.

| Option | Result |
|---|---|
| Hedge timers and estimates, as before | 219 ms |
| Hedge unless the entry proves progress | 167 ms. A liar proves progress and then withholds the reply. |
| **Send to f+1 replicas at once** | 101 ms, for up to three times the signing at a light load |
| The same against the worst pair found | 117 ms over open connections, 160 ms if hosts must dial |
| Read the load from proposals too | Rejected: the leader controls those. |
| Keep the backlog at the host, with a window for each replica | Not built. It does nothing for a host with four requests, and hides deadlines from the replica's queue. |
| Let a loaded replica park the copies | Not built. Every request of a burst would travel three times. |

The copies are the existing `Hedge` call, and the load signal is the `RetryAfter` of its refusal, so the client protocol did
not change. State is per replica, not per call: after a failure one attempt tests the replica for all of a host's calls.

There are now 21 constants. The code is no shorter, about 1,800 lines, but half of it is deterministic and shared with the simulator.

## Measurements

`septet-fleet sites` on a shared 32-core machine with a load average of 25 to 115, one run each, the parent of fb2c8a0
against 302a828. Times are noisy, and counts are the better evidence.

| Load | Before | After |
|---|---|---|
| 270/s, 1,000 hosts, healthy: p99; dials | 198 ms; 1,493 | 71 ms; 0 |
| The same, one site discards | 207 ms; 1,087 | 79 ms; 0 |
| The same, 2,700 hosts without connections, load average 60 | 289 ms; 6,810 | 350 ms; 8,100 |
| 24,000 at once: healthy; two killed; two discard | 4.3; 2.9; 4.3 s | 2.7; 3.1; 5.8 s |
| 16,000 at once from 4,000 hosts without connections | 5.3 s; 12,632 dials | 5.0 s; 12,027 dials |

At 80fe029, p99 was 83 ms with the link between two sites cut. On separate machines, which lost much processor time to other
guests, 160,000 at once took 16.9 s with 160,175 required transmissions and 11,173 copies. With two replicas that discard and
withhold shares it took 21.1 s. With two killed it had reached 137,105 when the run ended after 28 s: the one replica left in a
site got all of that site's hosts, and had a backlog of 38,000. That imbalance remains.

## How many connections an idle host keeps

With one site discarding, p99 was 108 ms for hosts that had recent connections and 165 ms for hosts without (80fe029, 2,160 hosts
of one request). A connection cost a replica 15 KB ([transport-client-connections.md](transport-client-connections.md)), so three from
each of 40,000 hosts are 260 MB on each replica, against 90 MB for one. 165 ms is within that fleet's target of 180 ms. So the two extra
connections close 30 s after the last request: 1,000 hosts at 270/s keep them, and 40,000 hold about 16,000 at a time.

The price is that a burst from idle hosts dials three times. Only the replica's limit on optional handshakes bounds that cost.
Asking the primary first would let one liar hold the host.

## Wrong guesses

- I judged a primary by the time since its last result. A liar can trickle results, and a correct replica may serve a host in
  runs. The count of results now decides (e891317).
- I assumed that declines arrive one at a time, so an overdue request needed no check of the budget. After accepted copies had
  opened the window, 63 declines came together, each became a duplicate, and the budget was overdrawn for many seconds. Healthy
  bursts then had 197,191 transmissions, and last requests that took over 60 s. Only the first decline of a run now counts (80fe029).
- A replica that drained early was offered every remaining request, 28,801 copies in all. It now gets a sample of a draining backlog.
- The first-ranked replica could spend the whole budget by declining with a short delay. Replicas now take turns.
- Offering only the oldest request never exposed a slow primary, which always served that one next.

## What was given up

At first a request no longer probed the other members before its deadline, so its error said "no quorum" only if the survivors did.
The probe is back, with optional dials and at most once in 30 s for each host. Within the budget it missed the loss of the quorum
in 8 of 20 runs in which two survivors kept claiming load, so it may overdraw the budget. It is skipped after a declined dial.

At a light load a discarding primary keeps its rank, which costs its hosts one round trip between sites.
[hedge-admission.md](hedge-admission.md) replaced the quota of optional handshakes, and removed the imbalance.

## The rules as built

Each client picks a random replica of its datacenter as its primary. It sends each request there, and a copy to two replicas
of other sites, so two faulty replicas cause no timeout. A busy replica declines the copy and reports the wait in its queue.
Reads go to the primary alone, and to the next replica after four round trips or 100 ms, whichever is longer.

While the primary has acknowledged nothing for that long, further requests go to the other connected replicas.

A client tries another replica when its primary is unreachable, refuses, sends an invalid reply or is far slower than another.
It then stays with the replica that answered for 1 to 30 s, and twice as long on each repetition. Dials and retries share a budget of one dial or
four retries a second, so an outage causes no retry storm, and a client notices its end within about a second.
If three dials stay unanswered for a second, it tries the addresses in `Replicas` and the other members in turn. On Linux it replaces
a connection whose packets have been lost for 3 s. A refusal of a request as `overloaded` delays only requests.

A client keeps three connections for 30 s after their last use, and then only the primary's. `Client.Stats` counts dials,
requests, copies (`Hedges`) and declined copies (`Probes`).
