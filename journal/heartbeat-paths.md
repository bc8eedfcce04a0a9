# Heartbeats take a relay, then datagrams, then a connection

## Problem

[Heartbeat rows](heartbeat-rows.md) could be forwarded by anybody, but only a replica did so. Each of 100,000 hosts therefore kept a replica connection for
one call every 4 s. Moving that to relays is easy. The difficulty is the fallback: any number of relays may drop rows, so a host needs a direct path, and
a host cannot tell a lying relay from three stopped members. A fallback that dials would send the whole fleet to the four members that still run.

## Decision

One round lasts at most 2 s and has up to three paths. Their acknowledgements add up.

1. The relay sends each member a column every 100 ms, on connections that carry nothing else.
2. When its reply has fewer than five valid acknowledgements, or after 1.2 s, the host sends a datagram to each member that is missing.
3. After 8 s without a delivery on those two, one member that neither has reached forwards the round over TCP.

| Option | Why it lost |
|---|---|
| TCP as the only direct path | The loss of all relays makes 14,000 to 36,000 handshakes per replica, at the lowest priority, within the 17 s that remain. |
| Datagrams as the first path | A study measured 5.4 µs each and up to 6% loss at 100,000 a second. A row in a column takes 0.4 µs. |
| Datagrams from the round after a failure | A relay can alternate the members that it serves, and a host that has paused for 15 s has only one round left. |
| A TCP connection to each missing member | Five or more connections for each host where UDP is blocked, against one. |
| Relays vouch for their hosts; XOR-aggregated MACs | See [heartbeat-rows.md](heartbeat-rows.md). |

**Only unreached members are dialled.** A member answers every datagram, with zeros for a row that it cannot verify, and repeats a random number that a relay
does not know. So in an outage hosts dial only the stopped members. A host that is marked down, or whose key a starting member has yet to derive, dials none.

**A forwarder does not wait for up to f members that have left their last column unanswered.** It waited 700 ms for them in every batch, so the loss of a datacenter left hosts
400 ms before their datagrams, just when the machines are busiest.

**A relay is demoted only on proof,** which is that another path has delivered the round. Demoting it for too few acknowledgements would rotate every host through
its relays during an outage, together with its syncs and requests.

**Acknowledgements replace the check of a key.** A relay asked a replica about each connection's key every 30 s. Now a heartbeat that f+1 members call current
renews the admission. The relay cannot bind a row to the connection's key. It therefore never admits on that ground, and ignores stale rows, which members also acknowledge.
A revoked host then keeps its access only with fresh rows of an enrolled accomplice, which could read the names for it anyway.

**Wrong guesses.**

- The third path first cycled through the members and skipped the reached ones. A relay decides who is reached, so it could skip exactly the correct members and keep the host
  between two liars. Members that have failed now come last.
- It first began when fewer than five members were reached. Two liars that answer datagrams, and two correct members behind a firewall, then leave five reached and three counting.
- On a saturated machine the third path kept [a collapse](relay-routing.md) going, so a member that had recently answered a datagram was never dialled. But relays can make hosts use datagrams and then
  flood that port. Such a member is now dialled only in the last four rounds before the mark, which happens once and cannot sustain itself.
- A relay that failed at once used up the eight prompt retries before those rounds. Rounds with an unreached member are now 2 s apart.
- I took every late answer for the relay's fault. In a burst of a million certificates the generator's event loops lagged, and its hosts opened 18 million UDP sockets, which kept them lagging.
  A throttled container would do the same to itself. A host whose own timer is over 150 ms late now takes no further path and no early retry, except in those four rounds.
- The function that demotes a relay first came with its reply, so a silent relay was never demoted. A test that counted demotions found 62 of 75.
- Members abstained when they heard under a quarter of the hosts. Relays and two liars can show three correct members a third of the live hosts each. With one region of three dead
  that is 22%, which kept the region in DNS for two more minutes. The threshold is now a fifth. Some gap is inherent: a threshold t holds while more than 3t of the hosts live.

## No path is suspended

The two rules for the last four rounds marked live hosts. Those rounds were counted from the last delivery, while members count from the end of an outage or from the
commit of an incarnation. After either, a host never dialled a member that had once answered a datagram, and a late host sent no datagram at all. A late host also ignored
every acknowledgement, so after a restart of the members it never learned their clocks, and none of its rows counted although all arrived.

| Option | Verdict |
|---|---|
| Repeat the four rounds when the set of reached members changes | Seven members that stop, and return behind a firewall, change nothing that the host sees. |
| Repeat them every 21 s | Four dials in 21 s are the rate of one in each round. |
| **Delete both rules; a starved host waits longer** | Chosen. With a loop delay of 1 s and a relay that takes 3 s, it sends no datagram and dials nobody in five minutes, where it sent 14 and dialled 2. |

A host that no member answers now dials one in each round. A replica bounds the cost of that itself: a fifth of a core while a relay is connected.
So `OverloadMakesAHostWithDatagramsDialOnlyBeforeItsDeadline`, which allowed four dials in five minutes, asserted the bug. `SilentClusterGetsOneCallInEachRound` replaces it.

## Costs that followed the fleet

`BenchmarkLargeFleet` times each step on the event loop at 250,000 hosts, while the deadlines of a third of them pass. These are single runs on a busy 32-core Xeon.

| Step | Before | After | Change |
|---|---|---|---|
| Counting the heard hosts, each tick | 14.6 ms | 2 µs | a count for each 100 ms, in place of a scan of a map |
| Choosing what to poll, each tick of a failure | 22 ms | 3.6 ms | one array of counts, in place of up to 13 binary searches for each index |
| Looking for uncertain deadlines, each tick and twice for each status call | 1 ms | 0.1 µs | no scan from 42 s after a start |
| Listing the silent ones, each tick | 3 to 5 ms | the same | |
| Adopting deadlines, once after a start | 25 ms | the same | |

Keys were derived by one job of 60 ms at a time, 13 s for this fleet, and after a rotation no new incarnation was tracked until that had ended. New hosts now get eight jobs of 7 ms, and a
rotation one beside them. Storing the keys would save the remaining 4 s on three cores. It was not built: they are secrets that a rotation must erase, and a starting member counts no silence before it has a key.

## The rules as built

Every 4 s a process creates a heartbeat, with an authenticated row for each member, and needs five acknowledgements within 2 s.
When a quorum has heard nothing for 21 s, their signed votes mark it down in the log. A heartbeat has three paths:

| Path | Used |
|---|---|
| A [relay](../docs/relays.md), or without relays one replica, which sends each member the rows of all its hosts together | always |
| A UDP datagram to each member that has not acknowledged, at the member's address | if the first path returns too few acknowledgements, or none within 1.2 s. After a round without any, [f+1 members get theirs first](cold-restart-work.md#datagrams) |
| A connection to a member that neither path has reached, which forwards the rows | after 8 s in which the other two have failed, if the host has relays |

The third path needs a [grant](fallback-design.md), and the last rounds before a mark take it [through f+1 members](bugs/names/relays-pause-marks-without-udp.md).
A starved host, whose own timers are over 150 ms late, waits longer on each path, up to 10 s for a round.
A host dials no member while f+1 answer that they cannot verify its rows, as after a start. It avoids a relay for about 30 s, and twice as long at each repetition, once another path has delivered what the relay did not. Open the replicas' port for UDP too: otherwise the
loss of all relays makes every host connect to a replica.

- A process whose heartbeats a quorum acknowledges at least every 19 s is never marked, whatever two lying replicas and any number of relays do. That admits a pause of 15 s, or a network cut of 12 s.
- Nor can they delay a mark past the 30 s, except by withholding the request with which a process has just started or returned, for the 30 s that it is valid.
- Heartbeats wait for no other call. A restarted agent sends them from its start, and so keeps its predecessor's endpoints for up to 2 minutes while it waits to adopt them.
- Rolling restarts, key rotations and the replacement of a member delay no mark. A member that has just started adopts the deadlines of a
  quorum of the others; until it has them, or for at most 24 s, it counts as one of the two faults, and `safe-to-stop` waits for it.
- After 3 s without a quorum, a change from nine members to seven, or a lag of 10.5 s in tracking the processes of the log, processes get 24 s to reconnect, so the 30 s count from then.
- If no host reaches the cluster, or fewer than a fifth after an outage, during a backlog of connections or while only relays are heard, it [assumes a network fault](bugs/endpoints/few-live-hosts-keep-the-dead.md). Until a fifth are heard, or some
  for 2 minutes, it marks a process only after 10 more minutes of silence.
- One batch marks at most 8,192 processes and withdraws or restores 1,792 endpoints, and the leader proposes batches until all are done.
  So the loss of a region delays no request by more than one such batch.
