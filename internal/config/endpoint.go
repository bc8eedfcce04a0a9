package config

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"

	"github.com/lomafreight/septet/schema"
)

// ListPorts returns Ports in canonical form. A name may be spelled as in DNS, with a leading underscore.
func (s *Service) ListPorts() (ports []schema.NamedPort) {
	for name, number := range s.Ports {
		ports = append(ports, schema.NamedPort{Name: strings.TrimPrefix(NormalizeName(name), "_"), Number: number})
	}
	slices.SortFunc(ports, func(a, b schema.NamedPort) int { return cmp.Compare(a.Name, b.Name) })
	return ports
}

func (s *Service) validateEndpointOptions(file *document, key string) {
	for index, alias := range s.Aliases {
		s.Aliases[index] = strings.TrimPrefix(NormalizeName(alias), schema.AliasPrefix)
	}
	file.recordError(key+".aliases", (&schema.EndpointOptions{Aliases: s.Aliases}).Validate(s.Address))
	if labels := s.GetLabels(); !labels.IsEmpty() && file.require(key+".address", s.Address != "") {
		file.recordError(key, labels.Validate())
	}
	if len(s.Ports) > 0 && file.require(key+".address", s.Address != "") {
		file.recordError(key+".ports", (&schema.EndpointOptions{Ports: s.ListPorts()}).Validate(s.Address))
	}
}

// GetLabels returns Tags and Metadata.
func (s *Service) GetLabels() schema.Labels { return schema.Labels{Tags: s.Tags, Metadata: s.Metadata} }

// NormalizeAddressSelector returns the argument of schema.MatchesAddress for an IP address with or without a port.
func NormalizeAddressSelector(text string) (string, error) {
	if ip, err := netip.ParseAddr(strings.Trim(strings.TrimSpace(text), "[]")); err == nil {
		return strings.TrimSuffix(netip.AddrPortFrom(ip.Unmap(), 1).String(), "1"), nil
	}
	return NormalizeServiceAddress(text)
}
