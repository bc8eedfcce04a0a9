// Package verify checks everything that a Septet cluster signs: the genesis, the epoch chain, tree
// heads, receipts, certificates, revocation lists and name records. It also converts heads and
// receipts to and from their C2SP text forms.
//
// Clients, agents, auditors and replicas all use this package. It performs no I/O and reads no clock.
//
// Invariant: the genesis hash is the only trusted input. If at most f members of each epoch are
// faulty, whatever a Chain accepts was committed by the cluster with that genesis hash.
package verify
