package schema

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/wire"
)

// MaxAdmins bounds the admin keys, and so the approvals of a request.
const MaxAdmins = 32

// A Timestamp is wall time in milliseconds since the Unix epoch.
type Timestamp int64

// TimestampOf truncates t to a Timestamp. Times before 1970 become zero.
func TimestampOf(t time.Time) Timestamp { return Timestamp(max(0, t.UnixMilli())) }

// Time returns the Timestamp in UTC.
func (t Timestamp) Time() time.Time { return time.UnixMilli(int64(t)).UTC() }

// Wire implements the canonical encoding.
func (t *Timestamp) Wire(c *Codec) { wire.Int64(c, t) }

// WireDuration codes a duration as whole milliseconds.
func WireDuration(c *Codec, duration *time.Duration) {
	milliseconds := duration.Milliseconds()
	wire.Int64(c, &milliseconds)
	if c.Decoding() {
		*duration = time.Duration(milliseconds) * time.Millisecond
		if duration.Milliseconds() != milliseconds {
			c.Fail(fmt.Errorf("duration of %d ms overflows", milliseconds))
		}
	}
}

// Admins are the keys of which Threshold must approve an administrative request.
type Admins struct {
	Threshold uint8       `json:"threshold"`
	Keys      []PublicKey `json:"keys"`
}

// Wire implements the canonical encoding.
func (a *Admins) Wire(c *Codec) {
	wire.Uint8(c, &a.Threshold)
	wire.List(c, &a.Keys, MaxAdmins)
}

// Validate checks the threshold and that the keys are valid and distinct.
func (a *Admins) Validate() error {
	if len(a.Keys) > MaxAdmins || a.Threshold == 0 || int(a.Threshold) > len(a.Keys) {
		return invalid.Errorf("admin threshold is %d of %d keys, expected 1 ≤ threshold ≤ keys ≤ %d", a.Threshold, len(a.Keys), MaxAdmins)
	}
	for i, key := range a.Keys {
		if err := key.Validate(); err != nil {
			return fmt.Errorf("admin %w", err)
		}
		if slices.Contains(a.Keys[:i], key) {
			return invalid.Errorf("admin key %s is listed twice", key)
		}
	}
	return nil
}

// CountSigners returns how many distinct admin keys are among signers.
func (a *Admins) CountSigners(signers []PublicKey) int {
	count := 0
	for _, key := range a.Keys {
		if slices.Contains(signers, key) {
			count++
		}
	}
	return count
}

// LatestStateVersion is the newest version of the state machine's rules, and the default of a new genesis.
const LatestStateVersion = 5

// Parameters are the cluster-wide settings. Admins change them through the log.
type Parameters struct {
	// StateVersion selects the rules of the state machine.
	StateVersion uint16 `json:"state_version"`
	// CertificateLifetime is the lifetime of every endpoint lease, and the default and longest one of a certificate.
	CertificateLifetime time.Duration `json:"certificate_lifetime"`
	// MaxClockSkew bounds the difference between a batch's time and a backup's clock.
	MaxClockSkew time.Duration `json:"max_clock_skew"`
	// Retention is the log age for which entry bodies are kept.
	Retention time.Duration `json:"retention"`
	// KeyRotationInterval is the log age after which a replica rotates its signing key.
	KeyRotationInterval time.Duration `json:"key_rotation_interval"`
	// ShareRefreshInterval is the log age after which the threshold keys are reshared.
	ShareRefreshInterval time.Duration `json:"share_refresh_interval"`
}

// DefaultParameters returns the default settings for certificates of the given lifetime.
func DefaultParameters(certificateLifetime time.Duration) Parameters {
	const day = 24 * time.Hour
	return Parameters{
		StateVersion:         LatestStateVersion,
		CertificateLifetime:  certificateLifetime,
		MaxClockSkew:         min(30*time.Second, certificateLifetime/5).Truncate(time.Millisecond),
		Retention:            90 * day,
		KeyRotationInterval:  7 * day,
		ShareRefreshInterval: 7 * day,
	}
}

// Wire implements the canonical encoding.
func (p *Parameters) Wire(c *Codec) {
	wire.Uint16(c, &p.StateVersion)
	WireDuration(c, &p.CertificateLifetime)
	WireDuration(c, &p.MaxClockSkew)
	WireDuration(c, &p.Retention)
	WireDuration(c, &p.KeyRotationInterval)
	WireDuration(c, &p.ShareRefreshInterval)
}

// These bound Parameters.CertificateLifetime, and every shorter lifetime.
const (
	MinCertificateLifetime = 10 * time.Second
	MaxCertificateLifetime = 365 * 24 * time.Hour
)

// ValidateLifetime reports whether lifetime, which kind names, is 0 or can be that of a certificate.
func ValidateLifetime(kind string, lifetime time.Duration) error {
	if lifetime != 0 && (lifetime < MinCertificateLifetime || lifetime%time.Second != 0) {
		return invalid.Errorf("%s is %v, expected whole seconds and at least %v", kind, lifetime, MinCertificateLifetime)
	}
	return nil
}

// Validate checks that each duration is within its range.
func (p *Parameters) Validate() error {
	const shortest, year = 10 * time.Second, 365 * 24 * time.Hour
	checkRange := func(name string, value, minimum, maximum time.Duration) error {
		if value < minimum || value > maximum {
			return invalid.Errorf("%s is %v, expected %v to %v", name, value, minimum, maximum)
		}
		return nil
	}
	if err := checkRange("certificate lifetime", p.CertificateLifetime, MinCertificateLifetime, MaxCertificateLifetime); err != nil {
		return err
	}
	return errors.Join(
		checkRange("maximum clock skew", p.MaxClockSkew, time.Second, p.CertificateLifetime/5),
		checkRange("retention", p.Retention, p.CertificateLifetime, 100*year),
		checkRange("key rotation interval", p.KeyRotationInterval, shortest, 100*year),
		checkRange("share refresh interval", p.ShareRefreshInterval, shortest, 100*year),
	)
}

// ComputeMinLifetime returns the shortest lifetime of a certificate or a JWT from state version 5 on: five times MaxClockSkew,
// in whole seconds. One that is backdated by the skew is then valid on arrival, whichever accepted date its batch has.
func (p *Parameters) ComputeMinLifetime() time.Duration {
	return min((5*p.MaxClockSkew + time.Second - 1).Truncate(time.Second), p.CertificateLifetime)
}

// HeartbeatInterval is how often an idle leader proposes an empty batch, so that age advances.
func (p *Parameters) HeartbeatInterval() time.Duration {
	return min(10*time.Second, p.CertificateLifetime/10).Truncate(time.Millisecond)
}

// MaxAgeStep caps the log age that one batch can add, so that an outage expires nothing.
func (p *Parameters) MaxAgeStep() time.Duration { return 2 * p.HeartbeatInterval() }

// Genesis is the first entry of the log. Its hash is the only trust anchor.
type Genesis struct {
	Domain     string     `json:"domain"`
	Time       Timestamp  `json:"time"`
	Members    []Member   `json:"members"`
	Admins     Admins     `json:"admins"`
	Parameters Parameters `json:"parameters"`
}

// Wire implements the canonical encoding.
func (g *Genesis) Wire(c *Codec) {
	c.Version(FormatVersion)
	c.String(&g.Domain, MaxDomainLength)
	g.Time.Wire(c)
	wire.List(c, &g.Members, MaxMembers)
	g.Admins.Wire(c)
	g.Parameters.Wire(c)
}

// Validate checks every field.
func (g *Genesis) Validate() error {
	if version := g.Parameters.StateVersion; version < 1 || version > LatestStateVersion {
		return invalid.Errorf("genesis has state version %d, expected 1 to %d", version, LatestStateVersion)
	}
	return errors.Join(ValidateDomain(g.Domain), g.Membership().Validate(), g.Admins.Validate(), g.Parameters.Validate())
}

// Hash returns the genesis hash.
func (g *Genesis) Hash() Hash {
	return sha256.Sum256(SignedMessage("genesis", Hash{}, wire.Marshal(g)))
}

// Membership returns the membership of epoch 0.
func (g *Genesis) Membership() *Membership { return &Membership{Members: g.Members} }

// Origin returns the log's origin line, which binds every checkpoint to this genesis.
func (g *Genesis) Origin() string { return g.Domain + "/septet/" + g.Hash().String() }

// ApprovalMessage returns what an admin signs to approve the genesis.
func (g *Genesis) ApprovalMessage() []byte { return SignedMessage("genesis-approval", g.Hash(), nil) }

// An Approval is a signature together with its key.
type Approval struct {
	Key       PublicKey
	Signature Signature
}

// Wire implements the canonical encoding.
func (a *Approval) Wire(c *Codec) {
	a.Key.Wire(c)
	a.Signature.Wire(c)
}

// A SignedGenesis is a genesis with its admins' approvals, which are outside the genesis hash.
type SignedGenesis struct {
	Genesis   Genesis
	Approvals []Approval
}

// Wire implements the canonical encoding.
func (s *SignedGenesis) Wire(c *Codec) {
	s.Genesis.Wire(c)
	wire.List(c, &s.Approvals, MaxAdmins)
}
