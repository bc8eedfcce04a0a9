# One fallback: replicas grant each connection, and a host keeps one record

## Problem

The fallback from the relays to the replicas failed in both directions.

- **Too eager.** A backlog behind correct relays [fed itself](bugs/names/backlog-feeds-itself.md). Three [grants](dial-grants.md) admitted a host to all replicas, at 32 a second whatever
  the machine. It then bypassed its relays for up to five minutes, admitted itself after four, and needed no grant for heartbeats or head polls.
- **Too slow.** Each type of call had its own record and waited again. Syncs had a backoff of their own for outages, and hosts without UDP a delay for each known relay.

Every delay in the host was a guess about the size of the fleet and the load of the replicas, so each retuning moved the failure to the other side.

## Design

**The host has no such guess.** `calling.RelayHealth` is its one record, for calls and syncs. Everything always goes to the relays. The record only chooses when the replicas get it too:
after the usual wait, after 750 ms if the relays have lost the last race, and at once if they have also been silent since. One result from a relay clears it.

**Each replica decides about each connection to itself.** The `DialRequest` has a purpose, the host's key and a MAC. It is a datagram, and then a ticket in the ClientHello.
Where datagrams are blocked the ticket alone gets the same decision, before the replica computes anything for the handshake.

| Bound | Mechanism |
|---|---|
| Time | A token bucket for each of calls, syncs and expiring certificates. During a backlog it fills by log entries, so it is a share of the machine's capacity. A grant covers one dial, and calls that can wait need a new one after 30 s. |
| Sockets | 352 for enrolled keys and 48 for others. Grants for syncs end at 256 resolvers. From 320 hosts on, calls get 32 a second. A further connection evicts the oldest of the host with the most, once that is 3 s old, and spares the resolvers. |
| Datagrams | A refusal has a RetryAfter from a virtual queue of 50 requests a second: from 0.5 s up to 60 s for calls, and 30 s otherwise. A host asks nobody while f+1 refusals hold. In an outage, heartbeats send datagrams in every second round. |
| Fairness | A bucket has three parts: for anyone, for a proven address, and for an enrolled key. An address or a key takes one grant in 30 s. |

## Options

Only the chosen one was built. The others lose by argument, or by the figures of an earlier build.

| Option | Verdict |
|---|---|
| No grants while busy | Lying relays can keep the replicas busy, and then hold every renewal. Heartbeats and the forced admission still collapsed it. |
| Bypass the relays while the replicas are faster | A direct request overtakes the relays' queues, so in a backlog they always are. That is why a grant for calls expires. |
| Bound all client connections while a relay is connected | A datacenter without relays would lose its hosts' connections, and an admin could not connect during a backlog. The ticket names the hosts that have another path. |
| Decide only in the handshake | A refused dial costs an accept, a goroutine and the client's key share, against one datagram. It stays as the path without UDP. |
| A share of the replica's wall time | Seven replicas on two cores would each take that share of a whole core. |
| Read a certificate's expiry from the state | It needs a scan of the host's instances for each datagram. A claim is as good, since a false one gains its key one grant in 30 s. |
| Sign the request | A forged one costs 55 µs each time. The MAC's key costs that once for each enrolled host. |
| Keep the f+1 grants | One admission then caused dials of replicas that had not counted it. Now a liar's grant brings the host only to the liar. |

## Safety

The fallback chooses paths and nothing else. Every reply is verified as before, and a grant gives no authority. The tag is a MAC under the heartbeat key with a domain of its own, so it is no row and no
acknowledgement. It covers only the purpose: a replay gets the grant for the same host, whose own request in that period is then granted without a token. A response is shorter than its request.

A replica believes a ticket that claims a grant. A faulty host could omit the ticket anyway, and the fair shares of connections and of the loop bound it as before. The grants bound *correct* hosts, which are the many.

A replica of state version 4 ignores the new datagram and the ticket. Until the raise, a host follows 200 ms of silence with the old probe. A new replica answers old probes from the same buckets.

## Liveness

Let all relays lie, keep the replicas busy and have any addresses, and let two replicas lie.

1. A call stalls after at most 5 s. No relay can restart that timer.
2. The host asks replicas until one grants it or f+1 refuse. One of those is correct, so the host asks again within 72 s, or 36 s near an expiry, and takes the replicas in turn.
3. The last part of a bucket goes only to enrolled keys, once in 30 s, and every token goes there first. It has 32 grants for calls and 128 for expiry. So addresses take none of it, and
   fewer hostile keys than that cannot empty it.
4. In the last quarter of its lifetime a certificate makes its host use the bucket for expiry, which no waiting call and no sync drains, and which ignores the number of connected hosts.
   For ten minutes that leaves 150 s. Seven busy replicas give 56 such grants a second, and 35 more for each 1,000 entries a second.
5. A liar that grants and then discards gets one of the call's f+1 attempts. The others ask correct replicas.
6. Relays may withhold the epoch with a replica's new key, so that the tag fails. The replica says so while it has a token, and a host with an expiring certificate then dials.

In the other direction, a correct replica completes a handshake with a correct host only for a token, whatever liars and relays say. The exceptions are step 6, which ends
with that connection, and a repeated request of a key in its period. The bound on sockets holds for both.

## Measurements

`septet-fleet large --hosts 8000 --instances 32000 --resolvers 200 --relays 6 --replica-cpus 30,31 faulty-burst` on an idle 32-core machine, alternately. The reference is the same commit, just after 8b037a27, with every fallback removed.

| Each run | This design | No fallback |
|---|---|---|
| First issuance, s | 27.0, 26.5, 25.9 | 31.0, 23.6, 24.8 |
| The burst, s | 12.9, 14.0, 13.7 | 15.0, 13.1, 12.3 |
| Its dials of replicas | 417, 363, 467 | 0 |
| Its sockets on a replica | 106, 103, 105 | 47, 45, 49 |
| Lookups refused | 0 | 0 |

The medians are 6.9% and 4.6% longer, inside the reference's range. Much of that is the first 42,000 datagrams, which a longer backlog does not repeat.

The same at 9c3f82b9, whose refusals last longer:

| Each run | This design | No fallback |
|---|---|---|
| First issuance, s | 23.4, 22.5, 23.8 | 28.1, 21.8, 22.4 |
| The burst, s | 12.8, 13.4, 12.5 | 13.3, 11.3, 12.4 |
| Its dials of replicas; its datagrams | 405 to 433; 9,400 to 9,900 | 0; 1,900 to 2,400 |

The medians are 4.5% and 3.2% longer. The machine lost processor time during the reference's first run, and without that run it is 6% and 8%. So the 5% are not shown, and no backlog of minutes was compared on an idle machine.

With all replicas on one core, 12,000 hosts and 72,000 instances, every earlier build collapsed. 8b037a27 took 141 and 93 s, with 2,400 and 2,300 dials, 182 sockets and no refused lookup.
In another pair it took 139 and 73 s against 120 and 58 s without any fallback, which misses the 5%. At 9c3f82b9, with compilations on that core, a first issuance of 24,000 still left two services without endpoints of live hosts.

## What remains

- Heartbeat datagrams need no grant. In a cold restart of 12,000 hosts with all replicas on one core, they slowed the replicas until live hosts were marked. [One cause of those marks](bugs/endpoints/late-members-mark-live-hosts.md) is fixed, and the run was not repeated.
- Step 4 has a capacity: 352 sockets of 3 s each are 117 connections a second for each replica, or 32 beside 256 resolvers. More hosts than that, all behind lying relays, are served in turn.
- Lying relays that stay connected leave the syncs of about 1,800 hosts to the replicas, where the earlier bound was 14,000. That is the price of 500 sockets.
- A host that has yet to enrol has no key, so an attacker with its address and all its relays can delay its enrolment. It admitted itself after 4 to 16 minutes before.
- Hosts of state version 4 send no ticket. They get the new rates, and keep their own bypass and forced admission.
- A few explicit operations poll all members without a grant: the grant of a connector, a head after a rejected call, and the error of a CRL fetch.
- Anyone's refused datagrams lengthen the RetryAfter of all refusals. A flood can so add 30 s to an outage for the hosts whose relays lie.
- Without UDP and behind relays that drop heartbeats, each host that returns from a pause needs f+1 grants in its last round. A replica has 144 at once, and a refused ticket
  keeps a heartbeat from that replica for 4 to 60 s.
- A flood that loses the host's datagrams and handshakes is a denial of the network, which no grant prevents.

## Wrong guesses

- A host first took f+1 silent replicas for blocked datagrams, unless f+1 refusals held. A refusal can last half a second, so in an outage it dialled the stopped members. Now at most f may answer at all.
- Any three failed relays counted as all being unreachable. The loss of a region's three then sent its hosts to the replicas while their remote relay was connecting.
- The quorum probe of a command dialled all seven after one liar's grant. A call through relays no longer has it: the refusals already say that there is no quorum.
- Connections of every purpose counted against the grants for syncs, so calls that could wait kept resolvers out.
- That part first had 8 grants. The keys of 16 relays, used just before each request of the host, took them every time. The test passed only while the host happened to return within the same 30 s.
- 200 ms of silence meant blocked datagrams. With seven replicas on one core a quarter of the answers took longer, which caused 3,000 dials with tickets in a burst and 200,000 in a cold restart.
  A host whose relays answer now waits a second, and a refused handshake backs off for heartbeats too.
- After an outage, a resolver spent its dial budget on replicas that it could not ask yet because they had been silent. One in ten then took over 7 s. The end of a refusal as unavailable now ends those backoffs.
- A second reader found that grants for calls ended at 320 hosts while evictions began at 352, so hosts that kept their connections held all other calls for ever.
  And accounts were keys, so one host could fill them by rotating its key. They are now host names.
- The bounds on sockets lasted for 10 s after the last call of a relay, and answers last 5 s. When all relays of 1,600 resolvers were killed, a tester saw up to 31,794 refused lookups, where the release had none.
  An idle replica now drops the bounds after a second, and has refused hosts return at the rate of its grants.

## Second reader

The argument of safety held. That of liveness had three gaps, all fixed: the two last wrong guesses above, and [refused heartbeats](bugs/endpoints/refused-heartbeats-mark-live-hosts.md), which it does not cover.

| Tried on real processes, once each | Result |
|---|---|
| Agents of 717bba9d and new ones, with and without UDP, against old, mixed and new replicas. The relays were silent, dropped outcomes and heartbeats, or were killed. | No refused lookup, mark or expired certificate of 40 s. A command took up to 7.7 s of its 8. |
| All relays of 2,100 resolvers killed, and two replicas paused, on three saturated cores | 84 of a million lookups refused, and 384 at 717bba9d |
| 24 agents without UDP paused for 14.9 s, behind relays that then drop heartbeats, with two replicas paused and no network delay | No mark, on old or new replicas. Three agents of 717bba9d were marked. |
| 200,000 random dial requests and 2,700 tickets in 50 s, with paused relays | No crash, refused lookup or failed command |
| 336 idle connections under the retired keys of 21 revoked hosts | They refused an agent's lookups and requests, and no longer do. Admin commands passed in both cases. |

These limits remain:

- **Lying relays refuse lookups although the replicas have the capacity.** While one granted relay calls a replica every second, that takes 256 resolvers. So with two faulty replicas, 1,280 hosts are served.
  256 hostile hosts can hold those places at every replica, also after their revocation. See `node.TestKnownBugLyingRelaysLimitAnIdleReplicaTo256Resolvers`.
- **500 sockets are no bound.** An idle replica drops the bound if relays call it less often, and connections count only after their handshake. Relays that dropped the heartbeats of 4,500 hosts without UDP left 751 and 1,056 sockets at one replica.
- By reading: step 4 covers only a certificate that is still valid. Five busy replicas with a slow log serve 40 hosts a second there, or 6,000 in the 150 s. A certificate that has expired waits with the other calls.
- By reading: a ticket that claims a grant can evict. So 48 addresses, or 352 hostile hosts, that reconnect every 3 s keep the others of their class from a socket.
- By reading: a tag never changes, so whoever has recorded the requests of k hosts counts as k hostile keys.

## The exemption of `loss-behind-lying-relays`

That chaos scenario let every call behind relays fail. Its calls now have the same bounds as those without relays. At first, six of seven runs passed, on the seeds 1 to 6. The first run of seed 1 never completed its recovery, so nothing was checked.

The relays had no part in that. The scenario kills the replicas one at a time while the admins revoke, and two replicas had stored a revocation that a third had not. On that run's data `septet recover` rightly asks for
`--control-from`, which the scenario's operator did not pass then, and does now. After that change the seeds 1 to 5 passed.
