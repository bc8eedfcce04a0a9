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

## Congestion

Writes were sampled by bytes, so whoever drew most supplied the samples, and 9 of 16 sufficed. Now each
key has one equal chance a second, and a majority of at least 32 samples must be late. By calculation,
detection takes about 0.9 s instead of 0.5. The scale model of [sync-congestion.md](sync-congestion.md)
was not run again.
