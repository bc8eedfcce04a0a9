// Package recovery is a member's side of an admin recovery, which is one link of the epoch chain.
//
// A Participant passes through four phases. Each derives from the key directory, the chain and the log alone, so a
// restart resumes it.
//
//	idle ──signs a plan──▶ promised ──stores the link, reopens──▶ applying ──pads the log──▶ resuming ──first head──▶ idle
//
// A member that has signed nothing goes from idle to applying when the link arrives. A promised member returns to
// idle if a committed head shows that its plan can never gather a quorum.
//
// Invariants:
//   - A member stores a control record before it cosigns the batch that changes it, and signs no plan with an earlier one.
//     From state version 5 on, it may drop a record that it has not confirmed, unless the kept tree has that. A later one needs
//     the reports of more than f members, or of the one that the admins name.
//   - It signs a plan only if its log has never exceeded the plan's maximum size. Any two quorums share a correct member,
//     so no committed head exceeds that size, and a lossless plan keeps every committed head.
//   - It signs each generation once, in ascending order, and only on the latest epoch of its stored chain.
//   - While it is promised, it signs only plans that need a quorum of the members of each plan that it has signed.
//   - From its signature until the link, it signs no vote, cosignature or attestation, and releases no share.
//   - A log, a WAL and every component in memory are of one generation: a link takes effect only when the replica opens.
package recovery
