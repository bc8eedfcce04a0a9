// Package renewal makes a replica's own requests: for its transport certificate, the rotation of its signing
// key, and its steps in key ceremonies.
//
// Invariants:
//   - What is due derives from the committed state and the keys alone, so a crash loses nothing.
//   - A signing key or a ceremony's secret is durable before the request that depends on it is submitted.
//   - The transport key is never stored.
//   - Each task has at most one unanswered request.
package renewal
