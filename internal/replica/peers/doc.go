// Package peers tracks the other replicas: who they are, how to reach them, what they have announced, and
// which of them misbehave.
//
// Invariants:
//   - The peers derive from the durable epoch chain and the executed state alone.
//   - Announcements are untrusted: the common wait is one that more than f voters claim.
//   - A transport key that a retired signing key requested is accepted only for a grace period.
//   - Send, SendOn and Broadcast do nothing once the replica has stopped.
package peers
