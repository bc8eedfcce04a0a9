package verify

import (
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/crypto/edsig"
	"github.com/lomafreight/septet/schema"
)

// CheckGenesis checks that the genesis is valid and that the threshold of its admins approved it.
func CheckGenesis(signed *schema.SignedGenesis) error {
	genesis := &signed.Genesis
	if err := genesis.Validate(); err != nil {
		return fmt.Errorf("invalid genesis: %w", err)
	}
	if err := CheckApprovals(&genesis.Admins, genesis.ApprovalMessage(), signed.Approvals); err != nil {
		return fmt.Errorf("genesis %s: %w", genesis.Hash(), err)
	}
	return nil
}

// CheckApprovals checks that every approval is an admin's valid signature of message, and that the
// distinct signers reach the threshold.
func CheckApprovals(admins *schema.Admins, message []byte, approvals []schema.Approval) error {
	signers := make([]schema.PublicKey, len(approvals))
	for i, approval := range approvals {
		if !slices.Contains(admins.Keys, approval.Key) {
			return invalid.Errorf("approval by key %s, which is not an admin key", approval.Key)
		}
		if !isValidSignature(approval.Key, message, approval.Signature) {
			return invalid.Errorf("approval by admin key %s has an invalid signature", approval.Key)
		}
		signers[i] = approval.Key
	}
	if count := admins.CountSigners(signers); count < int(admins.Threshold) {
		return invalid.Errorf("%d admins have approved, expected at least %d", count, admins.Threshold)
	}
	return nil
}

// The verifiers are shared by all chains, so that a process has one table for each member and root. A root signs
// every certificate, and a member only one head for many.
var verifier, rootVerifier = edsig.StrictVerifier{}, edsig.StrictVerifier{UsesWideTables: true}

// isValidSignature applies the rule of crypto/ed25519, which stock clients apply too.
func isValidSignature(key schema.PublicKey, message []byte, signature schema.Signature) bool {
	return verifier.Verify(key, message, signature)
}
