package ordering

import (
	"github.com/lomafreight/septet/internal/base/workcount"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/crypto/edsig"
	"github.com/lomafreight/septet/schema"
)

// A voteSigner is a pbft.Ed25519 that verifies faster, with the same results.
type voteSigner struct {
	pbft.Ed25519
	verifier edsig.StrictVerifier
}

// Verify implements pbft.Verifier.
func (s *voteSigner) Verify(key schema.PublicKey, message []byte, signature schema.Signature) bool {
	workcount.Add(workcount.SignatureCheck, 1)
	return s.verifier.Verify(key, message, signature)
}
