package schema

import (
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/wire"
)

// Limits on RSA roots.
const (
	// MaxRSARoots counts those that are not retired, JWT keys included.
	MaxRSARoots = 4
	// MaxRSAChainLength counts the root's own certificate and those of the CAs above it.
	MaxRSAChainLength = 4
	MaxModulusLength  = 4096 / 8
	// MaxIssuerNameLength bounds a DER Name, and MaxKeyIDLength a subject key identifier.
	MaxIssuerNameLength = 512
	MaxKeyIDLength      = 64
	// maxEncryptedShareLength adds HPKE's encapsulated key and tag.
	maxEncryptedShareLength = MaxModulusLength + 32 + 16
)

// An IssuerKind says which threshold key signs a certificate.
type IssuerKind string

// The kinds. In a request, the empty one is IssuerFROST too.
const (
	IssuerFROST IssuerKind = "frost"
	IssuerRSA   IssuerKind = "rsa"
)

// Validate accepts the empty kind.
func (k IssuerKind) Validate() error {
	if k != "" && k != IssuerFROST && k != IssuerRSA {
		return invalid.Errorf("issuer is %q, expected %s or %s", string(k), IssuerFROST, IssuerRSA)
	}
	return nil
}

// An RSARootID is the log index of the AddRSARoot, so no two branches of the log share one. Zero is none.
type RSARootID int64

// Wire implements the canonical encoding.
func (id *RSARootID) Wire(c *Codec) { wire.Int64(c, id) }

// FormatRevocationListName returns the name of the root's DER CRL below a distribution point.
func (id RSARootID) FormatRevocationListName() string { return fmt.Sprintf("rsa-%d.crl", id) }

// An RSAIssuer is what a certificate or a CRL takes from its RSA root. The strings are binary.
type RSAIssuer struct {
	Root RSARootID `json:"root"`
	// Name is the DER subject of the root's certificate, and KeyID its subject key identifier. For a JWT key, Name is the issuer URL.
	Name    string `json:"-"`
	KeyID   string `json:"-"`
	Modulus string `json:"-"`
}

// Wire implements the canonical encoding.
func (i *RSAIssuer) Wire(c *Codec) {
	i.Root.Wire(c)
	c.String(&i.Name, MaxIssuerNameLength)
	c.String(&i.KeyID, MaxKeyIDLength)
	c.String(&i.Modulus, MaxModulusLength)
}

// An RSARoot is an RSA root that has a certificate, and is not retired.
type RSARoot struct {
	ID     RSARootID
	Status RootStatus
	// Chain holds its DER certificate, then those of the CAs above it, up to a self-signed one, which workloads trust.
	// From state version 5 on, `septet rsa certify` puts the root's own self-signed certificate in place of that.
	Chain [][]byte
}

// Wire implements the canonical encoding.
func (r *RSARoot) Wire(c *Codec) {
	r.ID.Wire(c)
	wire.Uint8(c, &r.Status)
	wire.ByteStrings(c, &r.Chain, MaxRSAChainLength, MaxCertificateLength)
}

// An RSADealing is the dealer's output. Its numbers are big-endian, and as long as Modulus.
type RSADealing struct {
	Modulus []byte `json:"modulus"`
	// Base is the generator of the verification keys.
	Base    []byte      `json:"base"`
	Holders []RSAHolder `json:"holders"`
}

// Wire implements the canonical encoding.
func (d *RSADealing) Wire(c *Codec) {
	c.Bytes(&d.Modulus, MaxModulusLength)
	c.Bytes(&d.Base, MaxModulusLength)
	wire.List(c, &d.Holders, MaxMembers)
}

// An RSAHolder is a member at the time of a dealing, with its share.
type RSAHolder struct {
	Member          MemberID  `json:"member"`
	SigningKey      PublicKey `json:"signing_key"`
	VerificationKey []byte    `json:"verification_key"`
	// EncryptedShare opens under the X25519 form of SigningKey.
	EncryptedShare []byte `json:"encrypted_share"`
}

// Wire implements the canonical encoding.
func (h *RSAHolder) Wire(c *Codec) {
	h.Member.Wire(c)
	h.SigningKey.Wire(c)
	c.Bytes(&h.VerificationKey, MaxModulusLength)
	c.Bytes(&h.EncryptedShare, maxEncryptedShareLength)
}

// The operations below need state version 4. The threshold of admins signs each but AcknowledgeRSAShare.

// AddRSARoot delivers the shares of a new RSA root to the members, which must be its holders.
type AddRSARoot struct {
	controlPriority
	RSADealing
}

// CertifyRSARoot puts a root in the bundle. The other fields repeat parts of Chain, which the state does not parse.
type CertifyRSARoot struct {
	controlPriority
	Root  RSARootID
	Chain [][]byte
	// Name and KeyID are those of RSAIssuer.
	Name, KeyID []byte
	// NotBefore and NotAfter bound the time in which all of Chain is valid.
	NotBefore, NotAfter Timestamp
	Permitted           PermittedNames
	// Delay is the least log age for which the root is pending. While another is active, that is never below a certificate's lifetime.
	Delay time.Duration
}

// Wire implements the canonical encoding.
func (o *CertifyRSARoot) Wire(c *Codec) {
	o.Root.Wire(c)
	wire.ByteStrings(c, &o.Chain, MaxRSAChainLength, MaxCertificateLength)
	c.Bytes(&o.Name, MaxIssuerNameLength)
	c.Bytes(&o.KeyID, MaxKeyIDLength)
	o.NotBefore.Wire(c)
	o.NotAfter.Wire(c)
	o.Permitted.Wire(c)
	WireDuration(c, &o.Delay)
}

// ActivateRSARoot makes a pending root issue at once, even if only a quorum of its holders has acknowledged.
type ActivateRSARoot struct {
	controlPriority
	Root RSARootID
}

// Wire implements the canonical encoding.
func (o *ActivateRSARoot) Wire(c *Codec) { o.Root.Wire(c) }

// RetireRSARoot takes a root out of the bundle at once, and has the members erase their shares.
type RetireRSARoot struct {
	controlPriority
	Root RSARootID
}

// Wire implements the canonical encoding.
func (o *RetireRSARoot) Wire(c *Codec) { o.Root.Wire(c) }

// AcknowledgeRSAShare says that its author, a member, has verified and stored its share.
type AcknowledgeRSAShare struct {
	controlPriority
	Root RSARootID
}

// Wire implements the canonical encoding.
func (o *AcknowledgeRSAShare) Wire(c *Codec) { o.Root.Wire(c) }

// An RSARootReport describes an RSA root that is not retired, as one replica sees it.
type RSARootReport struct {
	ID RSARootID `json:"id"`
	// JWTIssuerURL is set for a JWT key, which has no NotAfter.
	JWTIssuerURL string `json:"jwt_issuer_url,omitempty"`
	// Status and NotAfter are 0 until it has a certificate.
	Status   RootStatus `json:"status"`
	NotAfter Timestamp  `json:"not_after,omitempty"`
	// KeyHash is the SHA-256 of the modulus.
	KeyHash  Hash `json:"key_sha256"`
	BitCount int  `json:"bits"`
	// Deadline is the log age after which a pending root may activate, or a retiring one retires.
	Deadline  time.Duration `json:"deadline_ns,omitempty"`
	Threshold int           `json:"threshold"`
	// Holders names the present members that have acknowledged a share, and AwaitedHolders those that have yet to.
	Holders        []string `json:"holders"`
	AwaitedHolders []string `json:"awaited_holders,omitempty"`
	// Margin is the number of Holders that may fail, of those that the replica reaches.
	Margin int `json:"margin"`
	// HasShare says whether the replica has its own.
	HasShare bool `json:"has_share"`
}
