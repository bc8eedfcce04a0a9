// Package livenessv3 is package liveness for the endpoints of state versions 2 and 3, which follow the heartbeats in
// the syncs of their host or sender. Under version 4 it serves only those that the upgrade has left.
//
// Each member tracks the latest heartbeat of every monitored host, and tells the others which hosts it
// suspects, with a nonce. When a quorum suspects a host, one member polls them with those nonces, and logs
// their signed votes in a schema.MarkHostsDown. See journal/dead-hosts.md.
//
// Each process with a schema.SenderID is tracked and marked like a host of its own.
//
// Invariant: a member votes for a host only if, from the creation of its nonce until the vote, it held no
// verified heartbeat from the last heartbeat.Timeout. All those intervals contain the creation of the last nonce.
// A fresh sync delivers a heartbeat to a quorum, so no quorum can vote so for a host that keeps syncing.
package livenessv3
