// Package edsig is the Ed25519 validity rule that all replicas share.
//
// Invariant: whether a signature is valid depends only on its bytes, the key and the message. The
// rule is ZIP-215, under which single and batch verification agree on every input. It accepts a few
// signatures that crypto/ed25519 rejects, so it is not for signatures that stock clients will check.
package edsig

import "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

var options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Verify reports whether signature is a valid signature of message by publicKey.
func Verify(publicKey [32]byte, message []byte, signature [64]byte) bool {
	return ed25519.VerifyWithOptions(publicKey[:], message, signature[:], options)
}

// An Item is one signature of a batch.
type Item struct {
	PublicKey [32]byte
	Message   []byte
	Signature [64]byte
}

// VerifyBatch returns the ascending indexes of the items that Verify rejects.
func VerifyBatch(items []Item) (invalid []int) {
	verifier := ed25519.NewBatchVerifierWithCapacity(len(items))
	for i := range items {
		verifier.AddWithOptions(items[i].PublicKey[:], items[i].Message, items[i].Signature[:], options)
	}
	_, isValid := verifier.Verify(nil) // checks each item if the batch fails
	for i := range items {
		if !isValid[i] {
			invalid = append(invalid, i)
		}
	}
	return invalid
}
