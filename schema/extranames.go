package schema

import (
	"net/netip"
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/base/invalid"
)

const (
	// MaxExtraNames bounds Issue.ExtraNames.
	MaxExtraNames = 16
	// MaxPermittedNamesLength keeps a root's certificate within MaxCertificateLength.
	MaxPermittedNamesLength = 1536
	// MaxPermittedNames bounds the work of a verifier.
	MaxPermittedNames = 48
)

// ValidateExternalDNSName returns an error unless name consists of lowercase DNS labels, of which the last is no number.
func ValidateExternalDNSName(name string) error {
	labels := strings.Split(name, ".")
	if len(name) > MaxDNSNameLength || strings.Trim(labels[len(labels)-1], "0123456789") == "" ||
		slices.ContainsFunc(labels, func(label string) bool { return ValidateLabel("", label) != nil }) {
		return invalid.Errorf("%q is not a DNS name of lowercase letters, digits and hyphens, without a wildcard or a final dot", name)
	}
	return nil
}

// ValidateExtraNames returns an error unless names holds distinct DNS names and canonical IP addresses.
func ValidateExtraNames(names []string) error {
	if len(names) > MaxExtraNames {
		return invalid.Errorf("certificate has %d extra names, expected at most %d", len(names), MaxExtraNames)
	}
	for index, name := range names {
		address, err := netip.ParseAddr(name)
		switch {
		case slices.Contains(names[:index], name):
			return invalid.Errorf("extra name %q is listed twice", name)
		case err != nil:
			if err := ValidateExternalDNSName(name); err != nil {
				return invalid.Errorf("extra name %w, and is no IP address", err)
			}
		case address.Unmap().WithZone("").String() != name:
			return invalid.Errorf("extra name %q is not canonical, expected %q", name, address.Unmap().WithZone(""))
		}
	}
	return nil
}

// IsUnderSuffix reports whether the DNS name is suffix, or below it.
func IsUnderSuffix(name, suffix string) bool {
	return name == suffix || strings.HasSuffix(name, "."+suffix)
}

// PermittedNames holds the DNS suffixes and the CIDR prefixes that the name constraints of a root permit beside the
// domain, in ascending order and separated by spaces.
type PermittedNames string

// JoinPermittedNames sorts subtrees, and omits repetitions.
func JoinPermittedNames(subtrees []string) PermittedNames {
	return PermittedNames(strings.Join(slices.Compact(slices.Sorted(slices.Values(subtrees))), " "))
}

// Wire implements the canonical encoding.
func (p *PermittedNames) Wire(c *Codec) { c.String((*string)(p), MaxPermittedNamesLength) }

// Split returns the two kinds of subtrees.
func (p PermittedNames) Split() (suffixes []string, networks []netip.Prefix) {
	for subtree := range strings.FieldsSeq(string(p)) {
		if network, err := netip.ParsePrefix(subtree); err == nil {
			networks = append(networks, network)
		} else {
			suffixes = append(suffixes, subtree)
		}
	}
	return suffixes, networks
}

// Validate returns an error unless p is canonical.
func (p PermittedNames) Validate() error {
	subtrees := strings.Fields(string(p))
	if len(p) > MaxPermittedNamesLength || len(subtrees) > MaxPermittedNames || JoinPermittedNames(subtrees) != p {
		return invalid.Errorf("root permits %d suffixes and networks in %d characters, expected at most %d in %d, in ascending order",
			len(subtrees), len(p), MaxPermittedNames, MaxPermittedNamesLength)
	}
	for _, subtree := range subtrees {
		network, err := netip.ParsePrefix(subtree)
		if err != nil && ValidateExternalDNSName(subtree) != nil || err == nil && (network.Addr().Is4In6() || network.Masked().String() != subtree) {
			return invalid.Errorf("%q is neither a DNS suffix such as example.com nor a canonical CIDR prefix such as 10.0.0.0/8", subtree)
		}
	}
	return nil
}

// Permits reports whether a subtree contains the DNS name or IP address.
func (p PermittedNames) Permits(name string) bool {
	suffixes, networks := p.Split()
	if address, err := netip.ParseAddr(name); err == nil {
		return slices.ContainsFunc(networks, func(network netip.Prefix) bool { return network.Contains(address) })
	}
	return slices.ContainsFunc(suffixes, func(suffix string) bool { return IsUnderSuffix(name, suffix) })
}
