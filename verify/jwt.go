package verify

import (
	"slices"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/crypto/thresholdrsa"
	"github.com/lomafreight/septet/schema"
)

// VerifyBlindedJWT checks that receipt proves the commit of expected, which is a schema.IssueJWT, and that blinded is the
// signature of the logged JWT under the blinding of that request. Only its author can derive the JWT from the two.
func (c *Chain) VerifyBlindedJWT(blinded []byte, receipt *schema.Receipt, expected *schema.Request) error {
	entry, err := verifyEntryOfType[*schema.CertificateEntry](c, receipt)
	if err == nil {
		err = c.checkRequest(receipt.Index, entry, expected)
	}
	if err != nil {
		return err
	}
	operation, isJWT := entry.Request.Operation.(*schema.IssueJWT)
	if !isJWT || !thresholdrsa.VerifyMessage([]byte(entry.Terms.RSAIssuer.Modulus), thresholdrsa.Message{Digest: entry.TBSHash, Blinding: string(operation.Blinding)}, blinded) {
		return invalid.Errorf("the reply lacks the blinded signature of a JWT in entry %d", receipt.Index)
	}
	return nil
}

// FindActiveJWTKey returns nil if the bundle has none.
func (b *Bundle) FindActiveJWTKey() *schema.JWTKey {
	if index := slices.IndexFunc(b.JWTKeys, func(key schema.JWTKey) bool { return key.Status == schema.RootActive }); index >= 0 {
		return &b.JWTKeys[index]
	}
	return nil
}

// HasJWTKey reports whether the key with id is in the bundle, and so not retired.
func (b *Bundle) HasJWTKey(id schema.RSARootID) bool {
	return slices.ContainsFunc(b.JWTKeys, func(key schema.JWTKey) bool { return key.ID == id })
}
