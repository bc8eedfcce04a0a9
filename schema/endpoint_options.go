package schema

import (
	"cmp"
	"slices"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/wire"
)

// Limits on EndpointOptions.
const (
	MaxNamedPorts = 8
	MaxAliases    = 8
)

// EndpointOptions are the properties of an endpoint beyond its address. They need state version 2.
type EndpointOptions struct {
	// Sender is the process that registers the endpoint. State version 4 refuses it and IsMonitored, since a
	// request names its incarnation instead.
	Sender SenderID `json:"sender,omitempty"`
	// IsMonitored takes the endpoint out of its service while Sender sends no heartbeats.
	IsMonitored bool `json:"monitored,omitempty"`
	// IsUnhealthy takes the endpoint out of its service. The instance's own name still resolves.
	IsUnhealthy bool `json:"unhealthy,omitempty"`
	// Ports holds further ports at the endpoint's IP address, sorted by name.
	Ports []NamedPort `json:"ports,omitempty"`
	// Aliases holds the labels of further names below the domain, for the endpoint and for the certificate.
	Aliases []string `json:"aliases,omitempty"`
	// IsAliasSubject makes the first alias the certificate's first name and its common name, under which ACME clients renew.
	IsAliasSubject bool `json:"alias_subject,omitempty"`
	// Labels need an address.
	Labels Labels `json:"labels,omitzero"`
}

// A NamedPort is published in DNS as _<name>._tcp.<service>.svc.<domain>.
type NamedPort struct {
	Name   string `json:"name"`
	Number uint16 `json:"number"`
}

// Wire implements the canonical encoding.
func (p *NamedPort) Wire(c *Codec) {
	c.String(&p.Name, MaxLabelLength)
	wire.Uint16(c, &p.Number)
}

// Wire implements the canonical encoding.
func (o *EndpointOptions) Wire(c *Codec) {
	codeUnlessZero(c, &o.Sender, "\xff", wire.Uint64)
	codeOptionalLabels(c, &o.Labels)
	c.Bool(&o.IsMonitored)
	c.Bool(&o.IsUnhealthy)
	wire.List(c, &o.Ports, MaxNamedPorts)
	wire.Strings(c, &o.Aliases, MaxAliases, MaxLabelLength)
	c.Bool(&o.IsAliasSubject)
}

// Get returns *o, or the zero value if o is nil.
func (o *EndpointOptions) Get() EndpointOptions {
	if o == nil {
		return EndpointOptions{}
	}
	return *o
}

// Equal compares two sets of options. Nil equals the zero value.
func (o *EndpointOptions) Equal(other *EndpointOptions) bool {
	a, b := o.Get(), other.Get()
	return a.Sender == b.Sender && a.IsMonitored == b.IsMonitored && a.IsUnhealthy == b.IsUnhealthy && slices.Equal(a.Ports, b.Ports) &&
		slices.Equal(a.Aliases, b.Aliases) && a.IsAliasSubject == b.IsAliasSubject && a.Labels.Equal(&b.Labels)
}

// Validate checks the options, which may be nil, of a request with address.
func (o *EndpointOptions) Validate(address string) error {
	if o == nil {
		return nil
	}
	if address == "" && (o.Sender != 0 || o.IsMonitored || o.IsUnhealthy || len(o.Ports) > 0 || !o.Labels.IsEmpty()) {
		return invalid.Errorf("endpoint options other than aliases need an address")
	}
	return cmp.Or(o.validateAliases(), o.validatePorts(), o.Labels.Validate())
}

func (o *EndpointOptions) validateAliases() error {
	if len(o.Aliases) > MaxAliases {
		return invalid.Errorf("instance has %d aliases, expected at most %d", len(o.Aliases), MaxAliases)
	}
	if o.IsAliasSubject && len(o.Aliases) == 0 {
		return invalid.Errorf("IsAliasSubject is set, and there is no alias")
	}
	for index, alias := range o.Aliases {
		if err := ValidateAlias(alias); err != nil {
			return err
		}
		if slices.Contains(o.Aliases[:index], alias) {
			return invalid.Errorf("alias %q is listed twice", alias)
		}
	}
	return nil
}

func (o *EndpointOptions) validatePorts() error {
	if len(o.Ports) > MaxNamedPorts {
		return invalid.Errorf("endpoint has %d named ports, expected at most %d", len(o.Ports), MaxNamedPorts)
	}
	for index, port := range o.Ports {
		if err := ValidateLabel("port name", port.Name); err != nil {
			return err
		}
		switch {
		case len(port.Name) == MaxLabelLength:
			return invalid.Errorf("port name has %d characters, expected at most %d", len(port.Name), MaxLabelLength-1)
		case port.Number == 0:
			return invalid.Errorf("port %q has the number 0, expected 1 to 65535", port.Name)
		case index > 0 && port.Name <= o.Ports[index-1].Name:
			return invalid.Errorf("port %q follows %q, expected distinct names in ascending order", port.Name, o.Ports[index-1].Name)
		}
	}
	return nil
}

// codeNameAndOptions codes the start of an Issue or a Register. With options, that is a marker name,
// which no valid request has, then the options and the real name.
func codeNameAndOptions(c *Codec, name *InstanceName, options **EndpointOptions) {
	marker := InstanceName{Service: "+"}
	if c.Decoding() {
		*options = nil
		name.Wire(c)
		if *name != marker {
			return
		}
		*options = new(EndpointOptions)
	} else if *options != nil {
		marker.Wire(c)
	} else if *name == marker {
		c.Fail(name.Validate())
	}
	if *options != nil {
		(*options).Wire(c)
	}
	name.Wire(c)
}
