// Package frost implements the FROST3 threshold signature scheme (ePrint 2022/550 and 2023/899) on
// edwards25519. Its signatures are ordinary Ed25519 signatures. The package performs no I/O and has
// no dealer. docs/threshold-signatures.md states what the security proof assumes.
//
// With base point B, key X, signer set S, message m, and signer i's share xᵢ and Lagrange coefficient λᵢ:
//
//	GenerateNonces   Dᵢ = dᵢ·B, Eᵢ = eᵢ·B
//	SumCommitments   D = Σ Dᵢ, E = Σ Eᵢ
//	NewBatch         b = H(X, S, D, E, m), R = D + b·E, c = SHA-512(R, X, m)
//	Sign             zᵢ = dᵢ + b·eᵢ + c·λᵢ·xᵢ
//	Aggregate        the signature is (R, Σ zᵢ)
//
// Invariants: a nonce signs at most once; a signer derives b and c itself, and computes or verifies R;
// every point that enters a hash has prime order; computation on secrets takes constant time.
package frost
