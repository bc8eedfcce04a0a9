package schema

import (
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
)

// The operations in this file are signed by an operator whose scope covers them, or by the
// threshold of admins.

// MaxGrantRules bounds the service patterns and the networks of a grant or an operator's scope.
const MaxGrantRules = 255

// RelayGrant, as an element of Grant.Services, lets the group's hosts be relays. No pattern implies it.
const RelayGrant = "_relay"

// A Grant bounds what each host of a group may do.
type Grant struct {
	// Services holds service names and prefix patterns such as "billing-*" and "*".
	Services []string `json:"services"`
	// Networks holds the CIDR prefixes in which a host may register addresses.
	Networks []string `json:"networks"`
	// MaxInstances bounds the instances that one host holds at a time.
	MaxInstances uint32 `json:"max_instances"`
	// OperationsPerMinute bounds one host's rate in log age. It is also the burst size.
	OperationsPerMinute uint32 `json:"operations_per_minute"`
}

// Wire implements the canonical encoding.
func (g *Grant) Wire(c *Codec) {
	wire.Strings(c, &g.Services, MaxGrantRules, MaxLabelLength+1)
	wire.Strings(c, &g.Networks, MaxGrantRules, MaxLabelLength)
	wire.Uint32(c, &g.MaxInstances)
	wire.Uint32(c, &g.OperationsPerMinute)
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
