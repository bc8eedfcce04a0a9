package schema

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/redact"
)

// Limits on names and addresses, in bytes.
const (
	MaxLabelLength   = 63
	MaxDomainLength  = 120 // leaves room for <instance>.<service>.svc. within a DNS name
	MaxAddressLength = 255
	MaxDNSNameLength = 253
)

// ReplicaSuffix ends the service name under which a replica is registered. That namespace is
// reserved, so no host can take such a name.
const ReplicaSuffix = ".replica"

// An InstanceName identifies one instance of a service. Instance is a label, and so is Service unless it has a namespace.
type InstanceName struct {
	Service  string `json:"service"`
	Instance string `json:"instance"`
}

func (n InstanceName) String() string { return n.Service + "/" + n.Instance }

// Wire implements the canonical encoding.
func (n *InstanceName) Wire(c *Codec) {
	c.String(&n.Service, MaxServiceLength)
	c.String(&n.Instance, MaxLabelLength)
}

// Validate reports whether Service is a service and Instance a label.
func (n InstanceName) Validate() error {
	if err := ValidateService(n.Service); err != nil {
		return err
	}
	return ValidateLabel("instance ID", n.Instance)
}

// An Endpoint is a leaf of the name trie: where one instance is reachable.
type Endpoint struct {
	InstanceName
	// Address is IP:port for a service and host:port for a replica.
	Address    string `json:"address"`
	Datacenter string `json:"datacenter"`
}

// Wire implements the canonical encoding.
func (e *Endpoint) Wire(c *Codec) {
	c.Version(FormatVersion)
	e.InstanceName.Wire(c)
	c.String(&e.Address, MaxAddressLength)
	c.String(&e.Datacenter, MaxLabelLength)
}

// ServiceDNSName returns <service>.svc.<domain>, or <label>.<namespace>.ns.<domain>.
func ServiceDNSName(domain, service string) string {
	if HasNamespace(service) {
		return service + "." + NamespaceZone + "." + domain
	}
	return service + "." + ServiceZone + "." + domain
}

// InstanceDNSName returns <instance>. followed by the DNS name of its service.
func InstanceDNSName(domain string, name InstanceName) string {
	return name.Instance + "." + ServiceDNSName(domain, name.Service)
}

// ReplicaDNSName returns <member>.replica.<domain>.
func ReplicaDNSName(domain, member string) string { return member + ReplicaSuffix + "." + domain }

// SplitLookupName is SplitDNSName, except that the DNS name of an alias gives that alias with AliasPrefix.
func SplitLookupName(domain, name string) InstanceName {
	parsed := SplitDNSName(domain, name)
	if strings.TrimSuffix(name, ".") == AliasDNSName(domain, parsed.Service) && ValidateAlias(parsed.Service) == nil {
		parsed.Service = AliasPrefix + parsed.Service
	}
	return parsed
}

// CheckLookupName returns an error if name is both the DNS name of an alias, and a service in a namespace that equals domain.
func CheckLookupName(domain, name string) error {
	if alias := SplitLookupName(domain, name).Service; alias != name && strings.HasPrefix(alias, AliasPrefix) && ValidateService(name) == nil {
		return invalid.Errorf("%q is ambiguous: use %s for the alias, or %s for the service in the namespace %s", name, alias, ServiceDNSName(domain, name), domain)
	}
	return nil
}

// SplitDNSName is the inverse of the three functions above, and also accepts a name without its
// suffixes. The name must be in lower case. The result is not validated, and its Instance may be empty.
func SplitDNSName(domain, name string) InstanceName {
	service, serviceLabelCount := strings.TrimSuffix(strings.TrimSuffix(name, "."), "."+domain), 0
	if rest, found := strings.CutSuffix(service, "."+ServiceZone); found {
		service, serviceLabelCount = rest, 1
	} else if rest, found := strings.CutSuffix(service, "."+NamespaceZone); found && strings.Contains(rest, ".") {
		service, serviceLabelCount = rest, 2
	}
	if serviceLabelCount > 0 && strings.Count(service, ".") >= serviceLabelCount {
		instance, rest, _ := strings.Cut(service, ".")
		if strings.Count(rest, ".") >= serviceLabelCount { // The result must not be another service.
			return InstanceName{Service: name}
		}
		return InstanceName{Service: rest, Instance: instance}
	}
	return InstanceName{Service: service}
}

// ValidateLabel reports whether label is a lower-case DNS label. Kind names it in the error.
func ValidateLabel(kind, label string) error {
	if len(label) == 0 || len(label) > MaxLabelLength {
		return invalid.Errorf("%s has %d characters, expected 1 to %d", kind, len(label), MaxLabelLength)
	}
	for i := range len(label) {
		c := label[i]
		innerHyphen := c == '-' && i > 0 && i < len(label)-1
		if (c < 'a' || c > 'z') && (c < '0' || c > '9') && !innerHyphen {
			return invalid.Errorf("%s %q is not a DNS label: expected a-z, 0-9 and inner hyphens", kind, label)
		}
	}
	return nil
}

// ValidateDomain reports whether domain is a lower-case DNS name without a trailing dot.
func ValidateDomain(domain string) error {
	if len(domain) > MaxDomainLength {
		return invalid.Errorf("domain has %d characters, expected at most %d", len(domain), MaxDomainLength)
	}
	if net.ParseIP(domain) != nil {
		return invalid.Errorf("domain %q is an IP address, expected a DNS name", domain)
	}
	for label := range strings.SplitSeq(domain, ".") {
		if err := ValidateLabel("domain label", label); err != nil {
			return err
		}
	}
	return nil
}

// ParseServiceAddress parses the address of a service endpoint, which must be in canonical form.
func ParseServiceAddress(address string) (netip.AddrPort, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil || parsed.Port() == 0 || parsed.Addr().Zone() != "" || parsed.Addr().Is4In6() {
		return parsed, invalid.Errorf("address %q is not IP:port with a port from 1 to 65535", redact.MaskURL(address))
	}
	if string(parsed.AppendTo(make([]byte, 0, 64))) != address {
		return parsed, invalid.Errorf("address %q is not canonical, expected %q", address, parsed)
	}
	return parsed, nil
}

// MatchesAddress reports whether the address of an endpoint is selector, which is canonical, or extends a selector that ends with its colon.
func MatchesAddress(selector, address string) bool {
	return address != "" && (address == selector || address[:strings.LastIndexByte(address, ':')+1] == selector)
}

// ValidateMemberAddress reports whether address is host:port, where host is a DNS name or an IP.
func ValidateMemberAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil || strings.ContainsAny(address, "@?") {
		return invalid.Errorf("address %q is not host:port", redact.MaskURL(address))
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return invalid.Errorf("address %q has port %q, expected 1 to 65535", address, port)
	}
	if ip, err := netip.ParseAddr(host); err == nil && ip.Zone() == "" {
		return nil
	}
	if err := ValidateDomain(host); err != nil {
		return fmt.Errorf("address %q: %w", address, err)
	}
	return nil
}
