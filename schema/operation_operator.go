package schema

import (
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
)

// The operations in this file are signed by an operator whose scope covers them, or by the
// threshold of admins.

// MaxGrantRules bounds the service patterns and the networks of a grant or an operator's scope.
const MaxGrantRules = 255

// RelayGrant is the element of Grant.Services that lets the group's hosts be relays. No pattern implies it.
const RelayGrant = "_relay"

// EmptyGrant is the element of Grant.Services for hosts that only look up names. It matches no service, and needs state version 4.
const EmptyGrant = "_none"

// IsSpecialGrant reports whether an element of Grant.Services is RelayGrant or EmptyGrant. Only the scope "*" covers those.
func IsSpecialGrant(service string) bool { return service == RelayGrant || service == EmptyGrant }

// MinAbsence is the lowest Grant.MaxAbsence other than 0.
const MinAbsence = 24 * time.Hour

// A Grant bounds what each host of a group may do.
type Grant struct {
	// Services holds service names and patterns such as "billing-*", "*.prod" and "*".
	Services []string `json:"services"`
	// Networks holds the CIDR prefixes in which a host may register addresses.
	Networks []string `json:"networks"`
	// MaxInstances bounds the instances that one host holds at a time.
	MaxInstances uint32 `json:"max_instances"`
	// OperationsPerMinute bounds one host's rate in log age. It is also the burst size.
	OperationsPerMinute uint32 `json:"operations_per_minute"`
	// MaxAbsence, unless 0, is the log age without a request after which a host's enrolment ends.
	MaxAbsence time.Duration `json:"max_absence_ns,omitempty"`
	// Subject is part of each certificate. Servers may authorize by it, so only the admins change it.
	Subject Subject `json:"subject,omitzero"`
	// MaxLifetime, unless 0, caps the lifetime of certificates. It needs state version 4.
	MaxLifetime time.Duration `json:"max_lifetime_ns,omitempty"`
	// Issuers holds the kinds that may sign. Without any that is IssuerFROST. It needs state version 4, as the next two do.
	Issuers []string `json:"issuers,omitempty"`
	// Certificates may name anything under DNSSuffixes, and with CertifiesAddresses any address in Networks. Only the admins extend either.
	DNSSuffixes        []string `json:"dns_suffixes,omitempty"`
	CertifiesAddresses bool     `json:"certify_addresses,omitempty"`
}

// AllowsIssuer reports whether the grant's hosts may get certificates from kind.
func (g *Grant) AllowsIssuer(kind IssuerKind) bool {
	return len(g.Issuers) == 0 && kind == IssuerFROST || slices.Contains(g.Issuers, string(kind))
}

// ListExtraSubtrees returns the DNS suffixes and the networks in which certificates may have extra names.
func (g *Grant) ListExtraSubtrees() []string {
	if g.CertifiesAddresses {
		return slices.Concat(g.DNSSuffixes, g.Networks)
	}
	return g.DNSSuffixes
}

// ChoosesCertificates reports whether the grant sets Issuers, DNSSuffixes or CertifiesAddresses.
func (g *Grant) ChoosesCertificates() bool {
	return len(g.Issuers) > 0 || len(g.DNSSuffixes) > 0 || g.CertifiesAddresses
}

// IsExtended reports whether the grant sets a field that state version 1 lacks.
func (g *Grant) IsExtended() bool {
	return g.Subject != Subject{} || g.MaxAbsence != 0 || g.MaxLifetime != 0 || g.ChoosesCertificates()
}

func (g *Grant) needsExtendedForm() bool { return g.IsExtended() || len(g.Services) == 0 }

// Wire implements the canonical encoding. An empty service list, which no valid grant has, precedes the
// extended form, which ends with the fields of state version 2.
func (g *Grant) Wire(c *Codec) {
	codeServices := func(services *[]string) { wire.Strings(c, services, MaxGrantRules, MaxServiceLength) }
	firstList := &g.Services
	if !c.Decoding() && g.needsExtendedForm() {
		firstList = new([]string)
	}
	codeServices(firstList)
	hasExtendedForm := len(*firstList) == 0
	if hasExtendedForm {
		codeServices(&g.Services)
	}
	wire.Strings(c, &g.Networks, MaxGrantRules, MaxLabelLength)
	wire.Uint32(c, &g.MaxInstances)
	wire.Uint32(c, &g.OperationsPerMinute)
	if hasExtendedForm {
		codeUnlessZero(c, &g.MaxLifetime, "\xff", WireDuration) // no duration is negative
		wire.MarkedList(c, &g.Issuers, "\xfe", func() { wire.Strings(c, &g.Issuers, MaxGrantRules, MaxLabelLength) })
		wire.MarkedList(c, &g.DNSSuffixes, "\xfd", func() { wire.Strings(c, &g.DNSSuffixes, MaxPermittedNames, MaxDNSNameLength) })
		c.Marker(&g.CertifiesAddresses, "\xfc")
		WireDuration(c, &g.MaxAbsence)
		g.Subject.Wire(c)
		if !g.needsExtendedForm() {
			c.Fail(errors.New("grant has the extended form, but sets none of its fields"))
		}
	}
}

// SetGroup creates a host group or replaces its grant.
type SetGroup struct {
	servicePriority
	Group string
	Grant Grant
}

// Wire implements the canonical encoding.
func (o *SetGroup) Wire(c *Codec) {
	c.String(&o.Group, MaxLabelLength)
	o.Grant.Wire(c)
}

// DeleteGroup removes a host group, after which its hosts and tokens are granted nothing.
type DeleteGroup struct {
	removalPriority
	Group string
}

// Wire implements the canonical encoding.
func (o *DeleteGroup) Wire(c *Codec) { c.String(&o.Group, MaxLabelLength) }

// CreateToken logs the public half of a join token.
type CreateToken struct {
	servicePriority
	TokenKey PublicKey
	Group    string
	// Lifetime is in log age.
	Lifetime time.Duration
	MaxUses  uint32
}

// Wire implements the canonical encoding.
func (o *CreateToken) Wire(c *Codec) {
	o.TokenKey.Wire(c)
	c.String(&o.Group, MaxLabelLength)
	WireDuration(c, &o.Lifetime)
	wire.Uint32(c, &o.MaxUses)
}

// RevokeToken ends a join token. Hosts that it has enrolled stay.
type RevokeToken struct {
	removalPriority
	TokenKey PublicKey
}

// Wire implements the canonical encoding.
func (o *RevokeToken) Wire(c *Codec) { o.TokenKey.Wire(c) }

// RevokeCertificate revokes the certificate at a log index, removes its instance's endpoint and
// blocks the instance's renewal.
type RevokeCertificate struct {
	removalPriority
	Name  InstanceName
	Index int64
	// KeepInstance leaves the endpoint and allows renewal, for a leaked key of a trusted instance.
	KeepInstance bool
}

// Wire implements the canonical encoding.
func (o *RevokeCertificate) Wire(c *Codec) {
	o.Name.Wire(c)
	wire.Int64(c, &o.Index)
	c.Bool(&o.KeepInstance)
}

// RevokeInstance revokes an instance's certificates, removes its endpoint and blocks its renewal.
type RevokeInstance struct {
	removalPriority
	Name InstanceName
}

// Wire implements the canonical encoding.
func (o *RevokeInstance) Wire(c *Codec) { o.Name.Wire(c) }

// RevokeHost retires a host's key, revokes its certificates and removes its endpoints.
type RevokeHost struct {
	removalPriority
	Host string
}

// Wire implements the canonical encoding.
func (o *RevokeHost) Wire(c *Codec) { c.String(&o.Host, MaxLabelLength) }

// RevokeHostAndTokens also revokes the join tokens that the host has presented, with which it could join
// under another name. It needs state version 3.
type RevokeHostAndTokens struct{ RevokeHost }
