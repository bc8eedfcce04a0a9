# Peer channels: renewal without loss, and recovery without a flag

## Problem

Replicas authenticate each other with 6-hour certificates that they issue themselves. Fabric, Consul
and SPIRE have each needed manual repair after expired certificates blocked their own renewal. The
channel must also change certificates several times a day without disturbing consensus.

## Options

These were compared by reasoning; only the chosen ones were built.

**After expiry.** Skipping or shifting the expiry check would put an exception in the verifier that
every connection uses. We use a second ALPN, authenticated by the signing keys, and count its
connections, so that a test can assert that there were none. A dialer uses it only when it has no
connection and the normal handshake is impossible or was refused. A network failure is not a reason,
and neither is a refused replacement for a connection that still works. That last rule is what
keeps a renewal off the recovery channel when the peer learns of the new key late.

**Direction.** One connection per pair needs a tie-break for simultaneous dials, and agreement on
when to replace it. With one per direction, the sender alone decides. It costs 24 sockets per replica
in place of 12. Two processes with one key need no special case: both are heard, within a limit of
eight inbound connections per member. At the limit the newest is refused. Evicting the oldest would
not bound memory, since its goroutine may be blocked in the callback with a 4 MiB message.

**Order across a replacement.** Sequence numbers with retransmission would duplicate what PBFT does,
and ordering at the receiver needs a session identity. The sender opens the new connection,
half-closes the old one, and waits until the receiver has delivered everything and closed it. The
lane pauses for one round trip per renewal. The first version ended the stream with TLS
`close_notify`. On review, `crypto/tls` gives that write a fixed five seconds, which backpressure
can exceed, so it is now a TCP half-close.

**Learning of the peer's renewal.** The receiver's heartbeat holds its current transport key. The
sender dials when that key is logged and differs from the one in use, so it does not poll a peer
that has no certificate.

**Heartbeats** have their own goroutine. Replies from the reader would make backpressure look like
a dead peer.

## Measurements

Two processes on loopback, on a shared VM, 12 runs. Time from the signal to the channel callback:

| Event | Time |
|---|---|
| SIGKILL | 14–49 ms |
| SIGSTOP | 2.0 s, the silence timeout |
| SIGCONT | 3–49 ms |

The silence timeout is long on purpose: closing a connection loses messages, and replacing a paused
leader is the job of the consensus timers.
