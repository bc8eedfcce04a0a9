package schema

import (
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
)

// Limits on a Bundle and on CertificateTerms.
const (
	// MaxSigningRoots is the number of roots whose keys the cluster holds during a rotation.
	MaxSigningRoots = 2
	// MaxRoots includes the retired roots, of which a Bundle keeps the latest.
	MaxRoots      = 8
	MaxExtraRoots = 8
	// MaxExtraRevocationListLength fits in a request beside a certificate and every admin's approval.
	MaxExtraRevocationListLength = 24 << 10
	// MaxSubjectLength is ub-organization-name of RFC 5280, here in bytes.
	MaxSubjectLength = 64
	MaxURLLength     = 128
)

// A RootID identifies a root and its threshold key. The first root is 0, and each rotation adds 1.
type RootID uint32

// Wire implements the canonical encoding.
func (id *RootID) Wire(c *Codec) { wire.Uint32(c, id) }

// A RootStatus says whether a root is trusted, and whether it issues.
type RootStatus uint8

// A root's status only increases. Exactly one root is active.
const (
	RootPending  RootStatus = iota + 1 // trusted, and does not issue yet
	RootActive                         // issues every certificate
	RootRetiring                       // trusted until its last certificate has expired
	RootRetired                        // not trusted, and without a key or a CRL
)

var rootStatusNames = map[RootStatus]string{RootPending: "pending", RootActive: "active", RootRetiring: "retiring", RootRetired: "retired"}

func (s RootStatus) String() string {
	if name, known := rootStatusNames[s]; known {
		return name
	}
	return fmt.Sprintf("status %d", uint8(s))
}

// A Root is one of the cluster's own roots. Its DER certificate has its name and its algorithm.
type Root struct {
	ID          RootID
	Status      RootStatus
	Certificate []byte
}

// Wire implements the canonical encoding.
func (r *Root) Wire(c *Codec) {
	r.ID.Wire(c)
	wire.Uint8(c, &r.Status)
	c.Bytes(&r.Certificate, MaxCertificateLength)
}

// An ExtraRoot is the DER certificate of another CA that workloads trust, with its DER CRL if it has one.
type ExtraRoot struct {
	Name                        string
	Certificate, RevocationList []byte
}

// Wire implements the canonical encoding.
func (r *ExtraRoot) Wire(c *Codec) {
	c.String(&r.Name, MaxLabelLength)
	c.Bytes(&r.Certificate, MaxCertificateLength)
	c.Bytes(&r.RevocationList, MaxExtraRevocationListLength)
}

// A Bundle lists the roots, from the first rotation or extra root on. Until then the Authority has the only one.
type Bundle struct {
	// Version is the size of the log at the latest change.
	Version int64
	// Roots is sorted by ID.
	Roots      []Root
	ExtraRoots []ExtraRoot
	// RSARoots and JWTKeys are sorted by ID.
	RSARoots []RSARoot
	JWTKeys  []JWTKey
}

// Wire implements the canonical encoding.
func (b *Bundle) Wire(c *Codec) {
	wire.MarkedList(c, &b.JWTKeys, "\xfc", func() { wire.List(c, &b.JWTKeys, MaxRSARoots) })
	wire.MarkedList(c, &b.RSARoots, "\xff", func() { wire.List(c, &b.RSARoots, MaxRSARoots) }) // no version is negative
	wire.Int64(c, &b.Version)
	wire.List(c, &b.Roots, MaxRoots)
	wire.List(c, &b.ExtraRoots, MaxExtraRoots)
}

// FindRoot returns the root with id, or nil.
func (b *Bundle) FindRoot(id RootID) *Root {
	index := slices.IndexFunc(b.Roots, func(root Root) bool { return root.ID == id })
	if index < 0 {
		return nil
	}
	return &b.Roots[index]
}

// A RootRotation is the progress of a rotation, as a replica reports it.
type RootRotation struct {
	// Root is the new root.
	Root RootID `json:"root"`
	// Deadline is the log age after which Root activates, or its predecessor retires. It is 0 until Root is published.
	Deadline time.Duration `json:"deadline_ns"`
	// OutdatedHosts names the last hosts whose programs have postponed the activation, the latest first.
	OutdatedHosts []string `json:"outdated_hosts,omitempty"`
}

// An Issuer names the root that signs an entry. It is zero for root 0, whose key the Authority has.
type Issuer struct {
	Root RootID    `json:"root"`
	Key  PublicKey `json:"key,omitzero"`
}

// Wire implements the canonical encoding.
func (i *Issuer) Wire(c *Codec) {
	i.Root.Wire(c)
	if i.Root != 0 {
		i.Key.Wire(c)
	}
}

// A Subject holds the optional attributes O and OU of a certificate's subject.
type Subject struct {
	Organization       string `json:"organization,omitempty"`
	OrganizationalUnit string `json:"organizational_unit,omitempty"`
}

// Wire implements the canonical encoding.
func (s *Subject) Wire(c *Codec) {
	c.String(&s.Organization, MaxSubjectLength)
	c.String(&s.OrganizationalUnit, MaxSubjectLength)
}

// CertificateTerms hold what a certificate takes from the state, so that its entry alone determines it.
type CertificateTerms struct {
	Issuer Issuer `json:"issuer"`
	// BundleVersion is that of the oldest Bundle with which the certificate may be delivered, or 0.
	BundleVersion int64   `json:"bundle_version,omitempty"`
	Subject       Subject `json:"subject,omitzero"`
	// DistributionPoint, unless empty, is the URL of the directory that has the CRL as <root ID>.crl.
	DistributionPoint string `json:"distribution_point,omitempty"`
	// RSAIssuer, unless zero, signs in place of Issuer, which is then zero.
	RSAIssuer RSAIssuer `json:"rsa_issuer,omitzero"`
	// UsesQualifier puts a service without a common name in the attribute dnQualifier, and not in OU. It needs state version 5.
	UsesQualifier bool `json:"uses_qualifier,omitempty"`
}

// Wire implements the canonical encoding.
func (t *CertificateTerms) Wire(c *Codec) {
	c.Marker(&t.UsesQualifier, "\xff") // every root ID is below 2^31
	t.Issuer.Wire(c)
	wire.Int64(c, &t.BundleVersion)
	t.Subject.Wire(c)
	c.String(&t.DistributionPoint, MaxURLLength)
	wire.Extension(c, &t.RSAIssuer, func(c *Codec, issuer *RSAIssuer) { issuer.Wire(c) })
}
