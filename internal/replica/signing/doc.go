// Package signing connects the threshold issuer to the log, and serves the signed revocation list.
//
// Invariants:
//   - A share is released only for a message derived from this replica's own durable log.
//   - Shares are used only under the committed sharing, and only if they verify against it.
//   - An unusable sharing does not stop the replica, which must be able to commit its repair.
package signing
