// Package ingress takes a client's request from its arrival at a replica to its answer: admission, fair queues,
// the window that is forwarded to the leader, and the assembly of the receipt and the certificate.
//
// Invariants:
//   - A call that is accepted and not cancelled gets at most one final reply.
//   - A request is verified before it is forwarded, and its receipt is under a committed head.
//   - The backlog is bounded, and each waiter is charged to an account until it is answered. A relay's accounts share
//     one bound, and a connection can cancel only its own calls.
//   - A request that has not been forwarded is dropped once all its calls are cancelled, unless it is a removal or a control request.
//   - Control requests have a queue and a window of their own, so service requests cannot starve them.
package ingress
