package pki

import (
	"encoding/base64"
	"fmt"
	"strings"

	"github.com/lomafreight/septet/schema"
)

// encodeJWTSigningInput returns the header and the claims of a JWT-SVID in the compact form of RFC 7515. No valid field needs escaping.
func (p *Profile) encodeJWTSigningInput(operation *schema.IssueJWT, entry *schema.CertificateEntry) []byte {
	key := &entry.Terms.RSAIssuer
	header := fmt.Sprintf(`{"alg":"RS256","kid":"%s","typ":"JWT"}`, schema.FormatJWTKeyID([]byte(key.Modulus)))
	claims := fmt.Sprintf(`{"aud":["%s"],"exp":%d,"iat":%d,"iss":"%s","jti":"%s","sub":"%s"}`, strings.Join(operation.Audiences, `","`),
		entry.NotAfter.Time().Unix(), entry.NotBefore.Time().Unix(), key.Name, operation.FormatJWTID(), FormatSPIFFEID(p.domain, operation.Name.Service))
	return []byte(base64.RawURLEncoding.EncodeToString([]byte(header)) + "." + base64.RawURLEncoding.EncodeToString([]byte(claims)))
}

// AssembleJWT returns the JWT made of signingInput and its signature.
func AssembleJWT(signingInput, signature []byte) string {
	return string(signingInput) + "." + base64.RawURLEncoding.EncodeToString(signature)
}
