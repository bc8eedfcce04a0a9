// Package commit turns executed batches into committed heads. The Committer collects cosignatures and the
// Publisher keeps the origin-signed checkpoint. The EvidenceStore keeps the heads that
// contradict the log.
//
// Invariants:
//   - A replica cosigns only durable batches of the latest epoch, and only while it may vote.
//   - A head is committed only with the verified cosignatures of a quorum.
//   - The committed head only grows, and is a prefix of the local log. A contradiction stops the replica.
package commit
