package history

import (
	"bytes"
	"crypto"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
)

// verifyToken checks that the JWT of o is logged without its signature, is signed by a key of the JWK Set, and has the requested claims.
func (c *checker) verifyToken(o *observation, logged loggedIssuances) error {
	parts := strings.Split(o.Text, ".")
	if len(parts) != 3 {
		return fmt.Errorf("JWT has %d parts, expected 3", len(parts))
	}
	var claims struct {
		Aud      []string
		Exp, Iat int64
		Iss, Sub string
	}
	var keySet struct{ Keys []struct{ N string } }
	payload, payloadErr := base64.RawURLEncoding.DecodeString(parts[1])
	signature, signatureErr := base64.RawURLEncoding.DecodeString(parts[2])
	if err := errors.Join(payloadErr, signatureErr, json.Unmarshal(payload, &claims), json.Unmarshal(o.Data, &keySet)); err != nil {
		return err
	}
	digest := sha256.Sum256([]byte(parts[0] + "." + parts[1]))
	e, isLogged := logged.entries[digest]
	if !isLogged {
		if c.overlapsLoss(o) {
			return nil
		}
		return fmt.Errorf("JWT with the claims %s is not in the final log", payload)
	}
	modulus := []byte(e.rsa.modulus)
	_, spiffeID := c.formatNames(o.Service)
	// An outage excuses a refusal, and no expired token.
	isNearClockStep := c.isExcused(o, 0) && slices.ContainsFunc(c.observations[KindClock], func(clock *observation) bool { return c.overlaps(o, clock) })
	switch {
	case rsa.VerifyPKCS1v15(&rsa.PublicKey{N: new(big.Int).SetBytes(modulus), E: rsaExponent}, crypto.SHA256, digest[:], signature) != nil:
		return fmt.Errorf("JWT of entry %d is not signed by its key", e.index)
	case !slices.Contains(keySet.Keys, struct{ N string }{base64.RawURLEncoding.EncodeToString(modulus)}):
		return fmt.Errorf("the JWK Set lacks the key of entry %d", e.index)
	case bytes.Contains(c.Log[e.index], signature):
		return fmt.Errorf("entry %d has the signature of its JWT", e.index)
	case claims.Sub != spiffeID || !slices.Equal(claims.Aud, []string{o.Audience}) || claims.Iss != e.rsa.name:
		return fmt.Errorf("JWT has the claims %s, expected %s for %s from %s", payload, spiffeID, o.Audience, e.rsa.name)
	case !isNearClockStep && (claims.Exp < c.getClusterTime(o.Start).Unix() || claims.Iat > c.getClusterTime(o.End).Unix()):
		return fmt.Errorf("JWT of entry %d is valid from %d to %d", e.index, claims.Iat, claims.Exp)
	}
	return nil
}
