package schema

import (
	"crypto/sha256"
	"encoding/base64"
	"regexp"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/wire"
)

// Limits on JWT-SVIDs.
const (
	MaxAudiences      = 8
	MaxAudienceLength = 255
	// MinJWTLifetime and MaxJWTLifetime bound the setting of a key. Nothing revokes a JWT.
	MinJWTLifetime         = MinCertificateLifetime
	MaxJWTLifetime         = time.Hour
	maxBlindingProofLength = 16 + 8*MaxModulusLength
)

// IssuerJWT is the element of Grant.Issuers that allows JWT-SVIDs. It signs no certificate.
const IssuerJWT IssuerKind = "jwt"

// The patterns admit no character that JSON escapes, so the claims have one encoding.
var (
	audiencePattern  = regexp.MustCompile(`^[ !#-\[\]-~]+$`)
	issuerURLPattern = regexp.MustCompile(`^https?://([A-Za-z0-9.-]+|\[[0-9a-f:]+\])(:[0-9]{1,5})?(/[A-Za-z0-9._~-]+)*$`)
)

// ValidateAudiences checks the audiences of a JWT-SVID.
func ValidateAudiences(audiences []string) error {
	if len(audiences) == 0 || len(audiences) > MaxAudiences {
		return invalid.Errorf("JWT has %d audiences, expected 1 to %d", len(audiences), MaxAudiences)
	}
	for _, audience := range audiences {
		if len(audience) > MaxAudienceLength || !audiencePattern.MatchString(audience) {
			return invalid.Errorf("audience is %q, expected 1 to %d printable ASCII characters without a double quote or a backslash", audience, MaxAudienceLength)
		}
	}
	return nil
}

// A JWTKey is an RSA key that signs only JWT-SVIDs, and is not retired.
type JWTKey struct {
	ID      RSARootID
	Status  RootStatus
	Modulus []byte
	// IssuerURL is the claim "iss" of its JWTs.
	IssuerURL string
}

// Wire implements the canonical encoding.
func (k *JWTKey) Wire(c *Codec) {
	k.ID.Wire(c)
	wire.Uint8(c, &k.Status)
	c.Bytes(&k.Modulus, MaxModulusLength)
	c.String(&k.IssuerURL, MaxURLLength)
}

// FormatJWTKeyID returns the "kid" of the key with modulus.
func FormatJWTKeyID(modulus []byte) string { return formatShortHash(modulus) }

func formatShortHash(value []byte) string {
	digest := sha256.Sum256(value)
	return base64.RawURLEncoding.EncodeToString(digest[:18])
}

// EnableJWTKey puts a key of AddRSARoot in the bundle as a JWTKey, in place of a CertifyRSARoot. The threshold of admins signs it.
type EnableJWTKey struct {
	controlPriority
	Key       RSARootID
	IssuerURL string
	// Lifetime is "exp" minus "iat" of its JWTs, unless the cluster or a grant allows certificates less.
	// From state version 5 on it is raised to Parameters.ComputeMinLifetime.
	Lifetime time.Duration
	// Delay is as in CertifyRSARoot.
	Delay time.Duration
}

// Wire implements the canonical encoding.
func (o *EnableJWTKey) Wire(c *Codec) {
	o.Key.Wire(c)
	c.String(&o.IssuerURL, MaxURLLength)
	WireDuration(c, &o.Lifetime)
	WireDuration(c, &o.Delay)
}

// Validate checks IssuerURL and Lifetime.
func (o *EnableJWTKey) Validate() error {
	switch {
	case len(o.IssuerURL) > MaxURLLength || !issuerURLPattern.MatchString(o.IssuerURL):
		return invalid.Errorf("issuer URL is %q, expected https://HOST[:PORT][/PATH] without a final slash, in at most %d bytes", o.IssuerURL, MaxURLLength)
	case o.Lifetime < MinJWTLifetime || o.Lifetime > MaxJWTLifetime || o.Lifetime%time.Second != 0:
		return invalid.Errorf("JWT lifetime is %v, expected whole seconds from %v to %v", o.Lifetime, MinJWTLifetime, MaxJWTLifetime)
	default:
		return nil
	}
}

// IssueJWT asks for a JWT-SVID of an instance whose lease its author holds. A CertificateEntry logs it, and has the hash
// of the JWS signing input. A JWT is a bearer token, so the members sign it under a blinding that only the author can remove.
type IssueJWT struct {
	servicePriority
	Name      InstanceName
	Audiences []string
	// Key is the active JWTKey, or a retiring one that outlasts the JWT.
	Key RSARootID
	// Blinding is r^e modulo the key's modulus. BlindingProof shows that the author knows r.
	Blinding      []byte
	BlindingProof []byte `json:"-"`
}

// Wire implements the canonical encoding.
func (o *IssueJWT) Wire(c *Codec) {
	o.Name.Wire(c)
	wire.Strings(c, &o.Audiences, MaxAudiences, MaxAudienceLength)
	o.Key.Wire(c)
	c.Bytes(&o.Blinding, MaxModulusLength)
	c.Bytes(&o.BlindingProof, maxBlindingProofLength)
}

// FormatJWTID returns the claim "jti". It makes the signed bytes depend on Blinding, so no JWT is signed under two.
func (o *IssueJWT) FormatJWTID() string { return formatShortHash(o.Blinding) }

// BuildBlindingContext returns what BlindingProof is bound to, so that it is invalid in a request for another JWT.
func (o *IssueJWT) BuildBlindingContext() []byte {
	return wire.Marshal(&IssueJWT{Name: o.Name, Audiences: o.Audiences, Key: o.Key})
}
