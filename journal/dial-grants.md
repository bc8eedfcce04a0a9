# Replicas ration the fallback with dial grants

[One fallback](fallback-design.md) has replaced this design.

## Problem

A host left its relays once f+1 replicas [reported a light load](relay-routing.md#the-replicas-say-when-to-come), and otherwise after up to 16 minutes. Anyone could
[cause a heavy load](bugs/names/forged-load-holds-a-renewal.md), so lying relays let a certificate of one minute expire. Shorter delays had twice brought
[100,000 hosts to the replicas](large-fleet-on-separate-machines.md), which then committed 13 to 1,400 entries a second.

The load was the wrong question. A busy replica can serve one more host, and an idle one cannot serve 100,000. What matters is how many hosts want to come.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Count only the load of enrolled keys | A relay has one, and can cause a real backlog with its hosts' requests. |
| Fall back near the certificate's expiry, whatever the load | After an outage of half an hour, a million certificates near their expiry within 12 minutes, so every host dials within about 70 s. That is run g again. |
| A proof that the relay has delivered the request | In a burst a correct relay queues it for up to a minute, and has no proof. |
| Requests over UDP | The reply has several kB, which needs fragmentation and a defence against amplification. |
| Grants for a MAC under the heartbeat key | A replica holds that key only for hosts with an incarnation. Others would cost it 55 µs for each forged probe. And it shares handshakes by source address anyway. |
| **Grants at a fixed rate, with a reserve for each proven source address** | Chosen. |

I had rejected a token bucket before, for two reasons. Each has a remedy:

- *A relay can empty it with datagrams.* Half of the bucket is a reserve, from which an address gets one grant in 30 s. A cookie, as in DTLS, proves the address. To keep the reserve
  empty takes 32 × 30 = 960 real addresses.
- *A host needs tokens of f+1 members, so under contention nearly all are wasted.* It keeps them. In a short backlog few hosts collect three, and in a long one no grant is lost.

The load now only selects the rate. The rate of sessions as a load and the separate probe for syncs are deleted. Syncs have a second bucket of the same kind, so forged addresses no longer use up theirs.

**Wrong guess:** that the forced delay could go too. The second reader noted that a subnet usually shares one /64, so a liar in it takes the subnet's grant in each period, for ever.
A host therefore still admits itself after 4 to 16 minutes. That was 1 to 16, and bursts of 76 s brought up to 1,922 sockets.

## The rate

32 a second admits 32 × 7 / 3 = 75 hosts a second. If all relays of 100,000 hosts lie and keep the replicas busy, each host comes once in 22 minutes on average, and a certificate of an hour has 24 left at its latest renewal.
Two replicas that grant everything raise that to 160 hosts a second, or 70 dials for each replica. They can also withhold their grants and then give all at once, which admits every host that holds one correct grant, within the 16 s of its probes.

## Silence

Blocked UDP and stopped replicas look alike. A host that has fewer than f+1 refusals falls back after a delay that follows the fleet's size, so after a long outage every running host had done so, and dialled the replicas within
a second of their return. Such a call now probes before each dial, and dials only a replica that grants it or stays silent for 200 ms. A host dials once a second, so about a fifth of them still have a probe pending when the replicas return.

The same holds for a host whose relays all refuse the connection, which used to dial at once. In a cold restart hosts may start before their relays, and one at full size had 65,000 dials within 4 s of the replicas' start.
That cause is inferred from the code.

## At the full size

100,000 hosts on separate machines, with the most sockets of a replica. The commits also differ in other ways, so the durations are no gain of this change.

| Phase | With the load probe | With grants |
|---|---|---|
| A burst of 1,000,000 with two paused replicas | 248, 387 and 465 sockets; 1,922 in a burst of 95 s | 246 and 288, in 61 and 53 s |
| A cold restart with expired certificates | 1,352; and 9,228 after a power loss | 892 and 985, in 61 and 64 s |

No run with grants lasted as long as the delay for blocked datagrams, 72 to 144 s, or had lying relays in a burst.

## The cost of probes

Each probe opens a UDP socket. With two paused replicas, a silent one at first made the host ask all seven, so a round averaged 2.7 datagrams. It now asks the next, which makes 1.4.
In a burst of 250,000 simulated hosts, 13,900 shared one machine's 28,000 ephemeral ports. The probes used those up, so heartbeats had no datagrams either and took their TCP path, which needs no grant: 13,599 sockets, and 65,770 hosts marked.
A real host has its own ports. That run was not repeated.

## What was open

- That fifth is an estimate.
- Hosts behind one NAT address or in one /64 shared one grant of the reserve, so a liar among them could [hold their renewals](bugs/names/liar-with-the-hosts-address-holds-a-renewal.md).
