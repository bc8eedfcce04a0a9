// Package liveness finds the incarnations that have stopped sending heartbeats, and has the log mark them down.
//
// Each member verifies and acknowledges its rows of all heartbeats, keeps an array of deadlines by index, and tells the
// others which indexes it suspects, with a nonce. When a quorum suspects one, a member polls them with those nonces,
// and logs their signed votes in a schema.MarkIncarnationsDown. See journal/dead-hosts.md and journal/heartbeat-rows.md.
//
// Invariants: only a verified row extends a deadline. A member votes against an incarnation only if, from the creation
// of its nonce until the vote, it has acknowledged no row from the last heartbeat.Timeout. All those intervals contain
// the creation of the last nonce, so no quorum can vote against a process whose heartbeats a quorum acknowledges.
package liveness
