package schema

import (
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
)

// MaxPublicKeyInfoLength bounds a leaf key's DER SubjectPublicKeyInfo. It admits RSA-8192.
const MaxPublicKeyInfoLength = 1100

// Issue asks for a certificate and extends the instance's lease. A host signs it.
type Issue struct {
	servicePriority
	Name InstanceName
	// PublicKeyInfo is the leaf key as a DER SubjectPublicKeyInfo.
	PublicKeyInfo []byte
	// Address, unless empty, is also registered.
	Address string
	// AcceptsTerms says that the author reads CertificateTerms, and so follows a rotation of the root. It
	// needs state version 2. Without it a certificate has no terms, and only root 0 can issue it.
	AcceptsTerms bool
	// Options may be nil. With an Address, they replace those of the endpoint.
	Options *EndpointOptions `json:",omitempty"`
	// Incarnation owns the registration. With 0, the request replaces or removes the endpoint for every process,
	// and no heartbeats are expected. Any other value needs state version 4.
	Incarnation IncarnationID `json:",omitempty"`
	// Lifetime, unless 0, is NotAfter minus NotBefore, if the cluster and the grant allow that much. It needs state version 4.
	// From version 5 on it is raised to Parameters.ComputeMinLifetime.
	Lifetime time.Duration `json:",omitempty"`
	// UsesRSA has the active RSA root sign the certificate. It needs AcceptsTerms and state version 4.
	UsesRSA bool `json:",omitempty"`
	// ExtraNames holds IP addresses and DNS names outside the domain, for the certificate only. They need state version 4.
	ExtraNames []string `json:",omitempty"`
	// LimitsBackdating moves NotBefore to at most LimitedBackdating before the seal's time, for a consumer that refuses an
	// earlier one. The certificate may then not yet be valid on a clock that is further behind. It needs state version 5.
	LimitsBackdating bool `json:",omitempty"`
	// IsExclusive has the request refused if a command has set the instance's endpoint, or another live process has registered
	// the instance, unless Incarnation has registered it with Address already. It needs state version 5.
	IsExclusive bool `json:",omitempty"`
}

// LimitedBackdating is the bound of Issue.LimitsBackdating.
const LimitedBackdating = 2 * time.Minute

// Wire implements the canonical encoding.
func (o *Issue) Wire(c *Codec) {
	c.Marker(&o.AcceptsTerms, "\xff") // no service name has that length
	codeOptionalIncarnation(c, &o.Incarnation)
	codeUnlessZero(c, &o.Lifetime, "\xfd", WireDuration)
	c.Marker(&o.UsesRSA, "\xfc")
	wire.MarkedList(c, &o.ExtraNames, "\xfb", func() { wire.Strings(c, &o.ExtraNames, MaxExtraNames, MaxDNSNameLength) })
	c.Marker(&o.LimitsBackdating, "\xfa")
	c.Marker(&o.IsExclusive, "\xf9")
	codeNameAndOptions(c, &o.Name, &o.Options)
	c.String(&o.Address, MaxAddressLength)
	c.Bytes(&o.PublicKeyInfo, MaxPublicKeyInfoLength)
}

// Register sets an instance's endpoint and extends its lease. A host signs it.
type Register struct {
	Name    InstanceName
	Address string
	// Options may be nil.
	Options *EndpointOptions `json:",omitempty"`
	// Incarnation is as in Issue.
	Incarnation IncarnationID `json:",omitempty"`
}

// Wire implements the canonical encoding.
func (o *Register) Wire(c *Codec) {
	codeOptionalIncarnation(c, &o.Incarnation)
	codeNameAndOptions(c, &o.Name, &o.Options)
	c.String(&o.Address, MaxAddressLength)
}

// Priority implements Operation.
func (o *Register) Priority() Priority {
	if o.Options.Get().IsUnhealthy {
		return PriorityRemoval
	}
	return PriorityService
}

// Deregister removes an instance's endpoint, if it has one. A host signs it, or from state version 2 on, an operator.
type Deregister struct {
	removalPriority
	Name InstanceName
	// Incarnation is as in Issue.
	Incarnation IncarnationID `json:",omitempty"`
	// KeepsInstance says that the process still runs the instance. The request then removes a command's
	// endpoint even if Incarnation has no registration. It needs state version 4.
	KeepsInstance bool `json:",omitempty"`
}

// Wire implements the canonical encoding.
func (o *Deregister) Wire(c *Codec) {
	codeOptionalIncarnation(c, &o.Incarnation)
	c.Marker(&o.KeepsInstance, "\xfd")
	o.Name.Wire(c)
}

// Release removes an instance's endpoint and ends its lease, so that any host may take it. Its certificates
// stay valid and revocable. Its host or an operator signs it. It needs state version 2.
type Release struct {
	removalPriority
	Name InstanceName
	// Incarnation is as in Issue.
	Incarnation IncarnationID `json:",omitempty"`
}

// Wire implements the canonical encoding.
func (o *Release) Wire(c *Codec) {
	codeOptionalIncarnation(c, &o.Incarnation)
	o.Name.Wire(c)
}

// Enroll adds a host to a join token's group. The token signs it and HostKey approves it.
type Enroll struct {
	servicePriority
	Host       string
	Datacenter string
	HostKey    PublicKey
}

// Wire implements the canonical encoding.
func (o *Enroll) Wire(c *Codec) {
	c.String(&o.Host, MaxLabelLength)
	c.String(&o.Datacenter, MaxLabelLength)
	o.HostKey.Wire(c)
}

// RotateHostKey replaces a host's key. The old key signs it and NewKey approves it.
type RotateHostKey struct {
	servicePriority
	NewKey PublicKey
}

// Wire implements the canonical encoding.
func (o *RotateHostKey) Wire(c *Codec) { o.NewKey.Wire(c) }

// RenewEnrolment shows that a host with no other request is not absent. It needs state version 2.
type RenewEnrolment struct{ servicePriority }

// Wire implements the canonical encoding.
func (*RenewEnrolment) Wire(*Codec) {}
