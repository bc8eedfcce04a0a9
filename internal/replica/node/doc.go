// Package node is a replica without its sockets. It opens the storage, wires the components (wiring.go),
// and routes events (events.go), peers' messages (dispatch.go) and clients' calls (session.go) to them.
// It keeps what spans them all: start-up, the epoch chain, disk checks and status.
//
// A Node runs on one event loop and reaches the world only through its Config, so the simulator
// runs the same code as production. A request passes through these packages:
//
//	ingress → ordering → commit → signing → ingress
//
// Invariants:
//   - Until it has heard from a quorum and caught up, and while it is a learner, a Node signs no
//     vote, cosignature or attestation.
//   - It cosigns a head, or releases a share for an entry, only after the batch is decided,
//     executed and durable.
//   - It votes in an epoch only once its link is durable in the key directory.
//   - After a failed write, or on state that contradicts a quorum, it stops.
package node
