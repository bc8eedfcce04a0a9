# Dead hosts: heartbeats as nonces, MACs, and votes for one instant

State version 4 keeps the votes of this design, and replaces its heartbeats with [rows](heartbeat-rows.md) and its marks with [incarnations](incarnations.md).

## Problem

A dead or cut-off host stayed in DNS until its lease ended, for up to six hours. It must leave within 30 s. Two liars
must neither remove a live host nor keep a dead one, a host that syncs every 15 s must stay, and an outage must remove nothing.
At 40,000 hosts the replicas are already short of processor time and bandwidth.

## Options

| Option | Result |
|---|---|
| Short leases, renewed through the log | 1,300 entries a second at one per 30 s. |
| Logged suspicions that a live host refutes | Only one member sees a host's syncs, and none behind a relay, so one liar keeps a dead host. Two can force 11,400 refutations, and a refutation can be queued or rate-limited. |
| A separate call to every member | Seven connections per host, and relays would save nothing. |
| **Heartbeats in the freshness round** | Chosen. A host learns that a quorum has its heartbeat, and a liar that drops one loses the host to another replica. |

The first design of the last option had agents sign their head, members receive every nonce, and members vote on the hosts
without a heartbeat since one head. Each of the three was replaced.

**MACs instead of signatures.** 10,000 signatures a second were estimated at a quarter of a core per replica. Verifying only at the deadline
would cut that, but a member must then queue unverified heartbeats, and whoever forges them through a relay decides the cost. With one
6-byte tag per member, a member checks each at once in 0.24 µs (`BenchmarkRecordHeartbeat`, 40,000 hosts), and a heartbeat has 80 bytes.
The key is the X25519 secret of the two Ed25519 keys, so no handshake or logged key is needed. That uses each key for two purposes.
A member derives 2,000 keys a second after a start or a rotation. A hash chain would be smaller, but needs a logged anchor at every start of an agent.

**The right subtree instead of every nonce.** The heartbeat's hash is the sync's nonce, and such nonces form the right half of the tree.
A member gets the left hash and the heartbeats. The resolver only checks its index, so a reply has no new field.

**Dates instead of heads.** A host that syncs every 15 s learns a head in one sync and reports it in the next, so it can look silent for 30 s.
Idle heads are also 10 s apart. A heartbeat now says how long ago a head was confirmed as the latest. A member takes the earlier of
its arrival and the time at which it saw the next head plus that duration. That is never too early, and a liar who withholds the
heartbeat gains about one sync interval. The agent's own monotonic clock was rejected: liars could feed a starved member an hour-old series at the right pace.

**Nonces instead of one head.** Liars can starve different pairs of members in turn, so votes from different times add up to a
quorum against a live host. A poll includes a recent nonce of every voter, and a vote covers the time since that nonce.
Votes are bitmaps, since one host that liars revive could otherwise spoil every poll.

## What went wrong

- `GetAttestation` signed any root for anybody, so a liar could have obtained a fresh reply without delivering the heartbeat. It now hashes its argument as a leaf.
- "Abstain if most hosts are silent" let liars that serve most hosts silence a correct member, and so keep a dead host. A member that hears fewer than a quarter now still votes if f+1 others hear enough.
- That rule had no end, so a fleet that shrank by four fifths at once would never have marked a host again. It now ends after 2 minutes in which some host is heard.
- Any loss of the quorum first made a member abstain for 42 s. Peer channels drop for 200 ms in a burst, so only an interruption of 3 s counts now (`TestBriefLossOfTheQuorumDelaysNoWithdrawal`).
- The first run at 40,000 hosts marked nothing, and the abstention was the wrong guess for it: the generator had sent no heartbeats.

## Results

In the simulator a dead host is marked after 18.8 to 21.5 s, with and without two liars. On real processes with two replicas killed, it
left DNS after 22.5 s and was back 0.8 s after its agent resumed (`TestDeadHostsLeaveDNSAndReturn`).

One run on separate machines had seven 4-core replicas in three sites, no relays, and
`--instances 160000 --hosts 40000 --resolvers 40000 --lookups-per-second 200000 --min-duration 77s --heartbeats`. A patch made six of its 18 shards exit after 50 s.

| Measure | Result |
|---|---|
| Hosts marked in the burst, while the other shards had 6 to 31% of the run's lookups refused | none |
| Hosts marked of the 13,334 that died | 13,334, after 16 to 24 s, in 158 entries |
| Decoding, hashing and checking heartbeats, in 6 s of profiles from 43 s on | 0.6 of 77.5 processor seconds, or 0.014 core a replica; TLS is not counted |
| Valid heartbeats per replica | about 525,000, or 44 MB at 83 bytes, against 1.5 to 1.8 GB of replies to syncs |

The entries named each host twice on average, because the next member's turn starts before the first entry commits. The run was not repeated with
relays or with two replicas stopped.
