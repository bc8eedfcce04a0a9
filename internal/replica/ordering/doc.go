// Package ordering turns requests into durable log entries. The Proposer batches requests as the leader and
// monitors the leader otherwise, the Consensus drives the pbft core and its WAL, and the Executor
// verifies proposals and applies decisions to the ledger.
//
// Invariants:
//   - A vote is sent only after its WAL record is durable.
//   - Only decided batches are executed, in slot order, and none of an epoch after its boundary.
//   - At most one job appends to the ledger, and its batches are reported only once they are durable.
//   - A sender's invalid request delays the verification of no other sender's.
//   - Each member pays for the waste that it sends, and a correct leader stays within what its backups allow.
//   - A correct leader exceeds no limit of a batch, and drops no request that a correct member times.
package ordering
