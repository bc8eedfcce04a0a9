// Package transport carries length-prefixed frames over TLS 1.3, between replicas and from clients
// to replicas. A replica has one listener, on which the ALPN selects one of three protocols:
//
//   - The normal channel between peers, authenticated by transport certificates from the log.
//   - The recovery channel between peers, authenticated by signing keys. It is used only while the
//     normal channel is refused, and is replaced as soon as a normal handshake succeeds.
//   - The client protocol, authenticated by the replica's signing key and an optional host key.
//
// Between peers, messages flow from the end that dialed: each replica keeps one outbound connection
// per peer and lane, and only heartbeats flow back on it.
//
// A client's connection has no goroutine at the server. A poller of its own reports its socket, and a few
// workers read and write in the order of a fairshare.Queue. See journal/client-priority.md.
//
// Invariants: no session is resumed; no normal connection outlives either certificate; no peer
// connection survives an Update that retires the peer's key; sending never blocks; every queue,
// and the number of connections and handshakes, is bounded; no source address can take the
// slots of a member, a granted relay or another source; replacing a live connection loses no message; and
// a peer's messages on one lane are never reordered, also across its restarts.
package transport
