# Sharing connections before a key is proved

## Problem

The ALPN alone gave a connection one of 256 peer handshake slots, and the dialer chose the curve. A host
without a key evicted the members' handshakes faster than they completed, which blocked a cold restart.
One address could also take every client slot, the clients' buffer and, through the HTTP listeners, every
descriptor. Nine hosts that did not read their replies made a replica report congestion.

## Peer handshakes

| Option | Result |
|---|---|
| Accept peers only from their logged addresses | Not built. It fails behind NAT, and for a member that moved. |
| Share the slots by source address | Built, but not enough against many addresses, or one that a member shares. |
| A MAC under a key derived from both signing keys | Not built. It would use a signing key for key agreement. |
| **A signature in the ClientHello** over the genesis and the acceptor | Chosen. It selects that member's own 32 slots. |

The ticket has no time, since a cold restart must work with wrong clocks. An eavesdropper can replay it,
and then shares one member's slots by address. It is optional, since an acceptor may have missed the
dialer's rotation; such a handshake competes with clients. Peers now accept only X25519MLKEM768.

With 3,000 keyless ClientHellos a second from the member's own address, and a round trip of 20 ms, the
member connected in 23 to 31 ms.

## Everything else goes by address

A full set evicts the oldest connection of the address that has the most, or of its /64. Blocking the
listener at a limit would let idle connections lock out health checks. A fixed limit per address would
be wrong behind a load balancer.

A replica declines hedges while its slots are nearly full. That count omits the address with the most connections. Otherwise
one host without a key could keep the hosts of a lying replica from ever leaving it.

## What TLS holds

The budget for buffers counted only frames, on the wrong guess that TLS holds one record. With a list of 1,300 certificates, an
anonymous connection retained 2.6 MB, and there are 65,536 slots. TLS also buffers 256 KiB of an incomplete handshake
message, even after the handshake. So the socket yields at most 17 KiB without plaintext, and a second certificate is refused.

## Syncs

The limits of syncs were per connection, and the workers had one queue. Behind one host's 2,000 connections, each asking for
the whole trie, another host got reply 1,936 of 2,001. At 160,000 instances each of those has 9 MB.

| Option | Result |
|---|---|
| Four pending syncs per host | Not built. A host's agent and programs share its key, and meet in one round. |
| One rate limit per host | Not enough. The cost of a reply is known only once it is built, so the burst admits 500. |
| **That limit, and one sync per host at the workers** | Chosen. A host's other syncs wait, and are refused once it is overdrawn. |

A relay charges keys and not addresses here, since many hosts may share an address.

## Congestion

Writes were sampled by bytes, so whoever drew most supplied the samples, and 9 of 16 sufficed. Now each
key has one equal chance a second, and a majority of at least 32 samples must be late. By calculation,
detection takes about 0.9 s instead of 0.5. The scale model of [sync-congestion.md](sync-congestion.md)
was not run again.

## The rules as built

Each member and each granted relay has its own slots, which a signed single-use ticket in its ClientHello selects. Other client slots, handshake
time and buffers are shared among source addresses. A handshake has at most 17 KiB and one certificate.
An HTTP listener holds 1,024 connections, or a sixteenth of the file
limit if that is less, and then closes the least recently used one of the address that has the most.
