// Package frost implements FROST(Ed25519, SHA-512), the threshold signature scheme of RFC 9591.
// Its signatures are ordinary Ed25519 signatures. The package performs no I/O and has no dealer.
//
// Invariants: shares and signatures are bit for bit those of the RFC; a nonce signs at most once;
// every commitment that enters a signature has prime order; computation on secrets takes constant
// time.
package frost
