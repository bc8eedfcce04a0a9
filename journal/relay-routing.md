# Hosts call relays, and replicas only when those fail

## Problem

The same 160,000 certificates cost a replica 2.9 times as much from 40,000 hosts as from 1,000 (48 against 16.5 core-seconds). The hosts dialled 213,000 times, and a
replica had 15,686 descriptors. Relays carried only name syncs: with 15,000 idle hosts behind relays, a replica still had 2,144 connections. Pacing and hedge admission
rationed that load and removed none of it. By estimate, 400,000 hosts would need 57,000 connections per replica and 29 core-seconds of handshakes per restart.

Relays must stay untrusted, in any number. That gives two requirements which pull apart: a host must reach the replicas whatever its relays do, and a whole fleet must not
reach them because they are slow.

## Requests go to two relays at once

| Option | p99 with 5% of relays dropping results | Verdict |
|---|---|---|
| Second relay after the first's p95 | the delay plus a whole request, about 400 ms by estimate at 70 ms between regions | A host of the large fleet sends a request every 40 s, so it has no p95, and most requests are its first at that relay. |
| An end-to-end acknowledgement from the entry replica, and a hedge 10 ms later | the same, against a relay that forwards and drops the reply | |
| **Both at once, the second copy optional** | that of the other relay | Chosen. A loaded relay declines the copy, so bursts are not doubled. |

The two relays usually prefer different entry replicas, which masks a faulty one too. That has a cost: the host cancels the slower copy, so a relay would never see its own
entry replica fail. At a light load it therefore keeps a cancelled request for 2 s.

A relay first counted all its requests as load. One host with a backlog then took the second path from every other host, so it counts at most 16 of each.

## A host earns its share of the window

With only the rule that a host may use as much of the window as is free, ten hosts that sent garbage held 2,300 of 2,560 slots, and so the 512 of each near replica. In the simulator a quiet
host's slowest request then took 392 ms instead of 165. A host now starts with 32 slots, gains one for each commit and loses half at a rejection: under 250 ms.

## The relay is a dense host

It submits with the calling policy of a host, and verifies each reply. A policy of its own was sketched (latency scores, a hedge budget, abandonment), and turned out to be
the existing one again. Without verification a lying replica could pass garbage through both relays and send their hosts to the replicas. Verification is 39% of a relay's
time in a burst.

It first checked the signatures of requests, because a replica paused a connection for an invalid one. Replicas now charge each refusal to the host that the relay names, and
a hostile host can earn refusals with valid signatures just as well, so the check bought nothing and was removed.

A consistency call has sizes and no roots, so the relay cannot verify the proof. It takes one on which f+1 members agree. Its head changes only every 200 ms, so the hosts that
enrol with one token share that proof.

## Refusals are signed

TLS authenticates a refusal only as far as the relay.

| Option | Verdict |
|---|---|
| Treat a relay's refusal as a hint, and ask the replicas | Kept for reads. For requests it fails after an outage, when the whole fleet is refused as expired. |
| A MAC under the host's heartbeat key | The relay could not verify it, so a replica could frame the relay. A host that enrols has no such key. |
| **A signature over a nonce of the call** | Chosen. Without the nonce a relay could replay the quota refusals of a request's first transmission after the second has committed. |

## When to leave the relays

A relay that says "the replicas are busy" may be lying, and the host cannot tell by asking it.

1. *A fixed 40 to 80 s, or two thirds of the caller's deadline.* Renewals have a timeout of at most 30 s at first, so in a burst of 45 s every agent would have turned to the replicas.
   And the simulator's liveness check of one minute failed with three lying relays.
2. *Verified heads as evidence.* A log that grows by 1,000 entries a second cannot be faked. Without that evidence the wait is 5 to 10 s for each known relay, since a fleet with
   few relays is too small to overload the replicas. Wrong guess: dividing the growth by the whole wait. A relay's head is up to a second old, and 1,730 entries in 1.4 s of log age failed the test.
3. *Only a command's deadline shortens the wait.* On a starved machine the evidence itself arrived late, and background calls with timeouts of a few seconds made 16,045 dials of replicas from 5,000 hosts.
   Those calls are retried anyway, so their waits add up instead. They add up for each type of call: with one record for all reads, a relay that served
   heartbeats and withheld the CRL kept its hosts from the replicas for over a minute.
4. *A certificate's expiry is such a deadline too.* Two of 150 random histories with lying relays failed at a lifetime and a retention of 10 s: the relays had withheld a result until its entry was
   pruned. That showed two faults. A short certificate could expire during the wait, and the replicas' refusal of a pruned commit was reported as a rejection, although this call had changed the log.

## The fallback must not feed the overload

100,000 hosts that started at once on one machine collapsed for five minutes and did not recover. Saturated relays looked silent, hosts fell back after 2.5 s, and 46% of a replica went
into handshakes, which made the relays slower still. 6,000 hosts confined to four contended cores reproduce it:

| | Relay dials | Replica dials |
|---|---|---|
| Fixed delays | 27,935 | 72,297 |
| Delays in proportion to the number of relays, at most three relay connections, handshakes shed after 5 s in the queue | 17,999 | 46,275, none of them for a call |

The rest were those of heartbeats, which dial a member that has not answered a datagram. That path exists for networks without UDP, so a member that has answered one in the last ten minutes
is no longer dialled. 4,502 of the relay dials were third relays of requests whose hedge a relay had accepted: it was slow with few requests in progress, so it now also declines by latency.

That was not enough. At full size the windowed start then made no dial of a replica, but a burst of all 1,000,000 instances with two paused replicas still collapsed: the generator's loops, with 4,200
hosts each, fell seconds behind, and every host took its own late timers for failures of its relays. It issued 322,737 certificates in 193 s, with 18 million datagrams and 3.1 million dials, and live hosts were
marked. A timer that fires late now starts no third relay, and [heartbeats](heartbeat-paths.md) follow the same rule. A real host has a loop of its own, but a starved one should not add load either.

The price was that relays which all lied could hold a request of a fleet with 30 relays for up to five minutes, and a CRL for 80 s.

## The replicas say when to come

[Dial grants](dial-grants.md) have since replaced the load probe of this section, and its last delay.

All those delays guessed at something that the replicas know. The log's growth was no evidence either: peak churn alone adds over 1,000 entries a second.

| Option | Verdict |
|---|---|
| A higher rate in the verified heads | A backlog on slow machines stays below any rate, and heads say nothing of handshakes. |
| A bit in the acknowledgements of heartbeats | Free, but commands and enrolling hosts send none. |
| A token bucket of admissions at each replica | A relay can empty it with datagrams. And a host needs tokens of f+1 members, so under contention nearly all are wasted. |
| **A datagram asks for the load, and f+1 light ones admit the call** | Chosen. It has no state for a flood to use up, and the accepted connections feed back into the answer. |

A host asks one replica first, and all only if that one reports a light load or is silent. So a backlog of 30 s costs a host about five datagrams, however many calls it has.
The distinction of silent and responding relays, the factor for handshakes and the check of heads are deleted. Timers remain for networks without UDP, and for relays that cause the load themselves.

| In the simulator, with relays that all lie | Before | Now, as the tests require |
|---|---|---|
| A renewal behind 16 relays | up to 160 s | 5.5 s; 10 s with two replicas that claim load; 130 s without UDP; 545 s with all loaded |
| A CRL behind three relays, with two silent replicas | within a minute | 15 s |

**Wrong guess:** that one to two minutes would do as the last delay, under a heavy load. A burst of a million certificates on slow machines lasted longer. At 60 s its 65,000 waiting hosts dialled
the replicas, which then had 16,400 sockets each and committed 13 to 600 entries a second. Each call had drawn its own delay, so a host with ten came at the start of the range.
A host now draws once, and the range grows with the fleet. So relays that all lie, and also keep the replicas under a heavy load, can hold a call of a fleet with 30 relays for 16 minutes.

A relay that withheld only heartbeats got them back every 30 s, since each sync that it served reset the doubling of its penalty. Demotions now have a count of their own.

## Relays fail together

The policy for replicas assumes that at most f fail. Reusing it for relays saved a second implementation, and needed these changes, each found in a trace:

| Symptom | Cause | Change |
|---|---|---|
| After the loss of a region's relays, a host dialled three replicas | It gave up after two or three local relays | The third relay is a remote one. A silent connection does not count toward the limit of two. |
| A relay was demoted for 30 s for a read that took 120 ms | The hedge delay followed the local round trip, and the relay was waiting for a remote replica | At least 500 ms |
| A resolver dialled replicas 201 times in an outage of three minutes | Each sync fell back | Once the replicas have confirmed the outage, every 5 to 30 s: under 60 dials |
| Three relay dials per host at a start, not two | Queued handshakes and refusals looked like failures | Four times the timeout during a handshake; a refusal justifies no dial for 15 s |
| The requests of a busy host went to the replicas | Those behind its window had no answer, which looked like silence | Any frame from a relay ends its silence. A rule for each call missed those sent just before the timer, and a liar can acknowledge anyway. |

After a long outage every relay's lease has lapsed, so the log lists none for a few seconds. A host therefore keeps a connected relay that has left the list, for two minutes.
If all relays of a datacenter are marked down, the service keeps their endpoints, as any service does. Hosts then probe one every 30 to 45 s, which also brings them back.

Electing relays among the agents was considered and is not needed: a dead relay is marked down, and hosts move to the others.

## Results

On one machine with 32 cores, one run each of `tools/fleet/measure-hosts`, before the rule for late timers:

| Case | Result |
|---|---|
| 100,000 hosts start 1,000,000 instances, 24,000 requests at a time | 126 s; 202,847 dials of relays and none of a replica; 88 sockets at a replica |
| `h5`: a burst of 160,000 from 1,000 hosts without relays | 4.3 s; 11.8 core-seconds per replica; 569 sockets |
| `h5`: the same from 40,000 hosts behind 12 relays | 8.6 s; 17.7 core-seconds, or 1.5 times as many; 62 sockets; no dial of a replica |

The 1.5 misses the goal of 1.25. Wrong guess: that the second copies caused duplicate signatures, since signing was 55% of the difference between two profiles. At a quarter of the size, the replicas' counters show
41,895 signatures for 40,000 certificates behind relays, and 50,568 without. Both bursts then took equally long, and the ratio was 1.08 (4.1 against 3.8 core-seconds, on a shared machine). So the difference
probably follows the burst's duration: the generator and the relays compete with the replicas for the cores, and a replica pays for each batch and each signing session.

A relay's connection holds about 13 kB and no goroutine, and a host's has one goroutine. Neither limits the fleet on one machine, so neither was changed. A host signed and verified a certificate for each dial,
5.5% of its time at a start. No server reads that signature, so the host now puts its key into a constant certificate.

## The rules as built

A host sends each request to two relays at once, so one faulty relay delays nothing. A relay with 256 requests in progress declines the second copy; it counts at most 16 of each other host, and none that [a stall explains](latency-without-a-view-change.md). So does one whose recent requests have all taken over a second.
The host then offers it no copy until near the end of its backlog, for up to 15 s.

A relay sends each request to f+1 replicas: those of its datacenter, and then remote ones. All relays of a datacenter choose the same, since each replica with a copy has the certificate signed.

A relay has 2,560 requests at the replicas, or [up to three times as many](signed-groups.md), and submits them as a [busy host](../docs/protocol.md) does. The others wait in a queue for each host. Hosts take
turns, and one may have 32 requests at the replicas, and two more for each that commits, up to the capacity that is still free. A removal or an opening of an incarnation goes first if it is its host's only request. A request is dropped when its host cancels it or disconnects, unless it is a removal. An opening is dropped too, so that the next one goes first again.
A request that the replicas refuse as unavailable is repeated about once a second, and delays no other.
The relay verifies each reply first, so that a lying replica cannot make hosts leave it.

Members sign their refusals of a relayed request, together with a nonce that the host draws for the call. A host accepts a rejection only
with the signatures of f+1 members. A relay's own refusal never ends a call.

Admin and operator requests, status calls and polls of all members go directly to the replicas.

### When relays fail

[One fallback](fallback-design.md) has replaced the rules of this section.

A host cannot tell a lying relay from one that waits for the replicas. So once a call has stalled for 2.5 to 5 s, it asks the replicas for dial grants with UDP datagrams, at intervals that double from
1 to 16 s. It keeps each grant until it has those of f+1, which admit it for 30 s. A replica gives 300 grants a second, or 32 while it has a backlog or the log grows by 5,000 entries a second,
and none during an outage and for 5 s after it. It keeps a reserve, from which each source address gets one grant in 30 s, after a cookie has proved the address.

| The relays | A call goes to |
|---|---|
| One refuses the connection or sends an invalid reply | the next relay, at once |
| Two send invalid replies or permanent refusals, or all refuse the connection | the replicas that do not refuse a grant, at once |
| Both are silent | a third, of another datacenter, after 750 ms; four times as late if the call waits for a handshake |
| They have no result, and f+1 replicas grant a dial | the replicas too, at once. That is within 5 s of the call's start, or 10 s if two replicas lie, under any load. |
| They have no result, and at most f replicas refuse, as when UDP is blocked | the replicas that do not refuse, after 4 to 8 s for each of at most 30 relays that the host knows |
| They have no result, and f+1 replicas have no grant left | the replicas too, once the host has collected its grants, or after 4 minutes and up to 24 s for each of those relays |

Grants run out only when many addresses ask: seven busy replicas admit 75 hosts a second, and idle ones 700. So a backlog brings the replicas few hosts, and lying relays need about 1,000 addresses, or its own, to delay another host.
The delay without UDP runs from the first of the host's calls of that type that the relays have not served, or from the first attempt of a request that has timed out. Only a lack of grants can make a wait exceed two thirds of the timeout of a command or a Go call,
or of what is left of a certificate that is being renewed. While a granted relay is connected, a replica spends about a fifth of a core on other handshakes.
Once the replicas have served a call in the relays' place, the host's calls of that type go to both for 10 s to 5 minutes, until a relay answers first.
Retries and dials of relays spend one budget, and those of replicas another: each allows one dial a second. A host has at most three relay connections, unless it has over 1,500 requests pending.

A head dates a request. If the relays' heads advance, and both the host's monotonic clock and its wall clock suggest that they are old, the host asks the replicas, unless those refuse it their grants.

A sync has a deadline of its own. It tries three relays, and reaches the replicas 1.5 s before it. Faulty relays therefore cause no refused lookup while the
replicas have capacity, but they can delay a first lookup or a change by up to 5 seconds. A host first asks a replica by datagram whether to dial it. Each gives 300 such grants a second,
until it serves 2,048 hosts, so slow relays do not bring a fleet to the replicas. After a replica has answered, syncs start at the replicas for 2.5 to 45 s, and reach the relays 1.5 s before their deadline.
Once the replicas have confirmed an outage, a resolver asks them only every 2.5 to 45 s, so lying relays can prolong its refusals by that much. [names.md](../docs/names.md#dead-hosts) describes the fallback of heartbeats.
