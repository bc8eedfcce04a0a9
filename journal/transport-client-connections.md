# Client connections: framed TLS, and what each one costs

## Problem

A replica may hold 40,000 mostly idle client connections within a 1.5 GB process, and all of them
may reconnect at once. That must not delay the replica's peers.

## Framed TLS or gRPC streams

Framed TLS was chosen before anything was measured, because the messages already have a canonical
encoding and the connections need their own authentication. We measured afterwards, to see whether
the choice held.

Setup: an echo server and a client in two processes with `GOMAXPROCS=2`, on loopback, on a shared
32-core EPYC VM with Go 1.26.8. gRPC 1.85.0 had default options, one bidirectional stream per
connection and a pass-through codec, so it paid nothing for protobuf. Both used mutual TLS 1.3 with
Ed25519 and X25519. Messages had 300 bytes. Three alternating runs; the figures are the server's.

| | Framed TLS | gRPC stream |
|---|---|---|
| CPU per echo, one connection, 64 in flight | 3.4–3.6 µs | 7.0–8.4 µs |
| CPU per echo, spread over 10,000 connections | 23–28 µs | 59–69 µs |
| CPU per echo, one in flight | 114–123 µs | 127–145 µs |
| CPU per new connection | 509–566 µs | 702–870 µs |
| Resident memory per idle connection | 15.4–15.7 KB | 48.7–50.0 KB |
| The same at the client | 7.5–7.8 KB | 70–72 KB |
| Goroutines per connection | 1 | 4 |

For 40,000 connections that extrapolates to 0.6 GB against 2.0 GB. The file limit of 20,000 kept us
from opening that many in one process. gRPC's buffers can be tuned, and we did not try. With one
message in flight the two are close, presumably because waking threads dominates.

The framed side is small because a connection has a writer goroutine and a write buffer only while
it has something to write, and its reader is a new goroutine without the handshake's stack.

## Changes after the first measurement

**Read buffers never shrink.** We had assumed that an idle connection returns to its initial size.
After one 32 KiB message, every connection kept 40 KB more, with gRPC too: `crypto/tls` keeps its
input buffer. For a fleet that is another 1.6 GB. The sender's record length decides the size
(one run for each short length):

| Client's records | Memory kept by the replica | Replica's CPU per 32 KiB echo |
|---|---|---|
| 16 KiB | 39.7 KB | 188–382 µs |
| **4 KiB** | 8.3 KB | 231 µs |
| 2 KiB | 5.6 KB | 281 µs |

Clients write 4 KiB records. Replicas still write 16 KiB, because their CPU is the scarce one and an
agent has few connections. A load generator pays the 40 KB, and a hostile client can still make the
replica pay it.

**One TLS configuration for all clients**, in place of one with a closure per connection, cut live
memory from 12.4 KB to 11.4 KB per connection (14.1 KB resident).

**X25519 only.** Go's default hybrid with ML-KEM cost the replica 706 µs per connection against
519 µs, and 2.2 KB more memory (one run each). No request carries a secret, so client connections do
without it. Peer connections keep the default.

## Handshake floods

The ALPN is visible in the ClientHello, so clients and peers are admitted separately from there on.
Counting connections is not enough, since thousands of runnable handshakes queue ahead of everything
else in the Go scheduler. A slot held for a whole handshake would let silent clients take them all.
So a slot covers only the computation, from the ClientHello to the server's first write, and there
are half as many slots as cores.

4,000 simultaneous dials to a 2-core replica, while a peer connects repeatedly; three runs each:

| | Slowest peer connection | Time for the 4,000 clients |
|---|---|---|
| No slots | 502–654 ms | 0.9–1.2 s |
| **Slots** | 94–106 ms | 1.2–2.4 s |

The clients pay for it with up to half of the handshake rate.

One of the runs with slots failed 469 dials. The likely cause was the cap on connections without a
ClientHello, then a fixed 2,372, which evicts the oldest. Those connections may now also use the free
client slots. Six more runs failed none (slowest peer 94–138 ms, clients 1.6–2.2 s).
