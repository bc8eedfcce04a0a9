package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"

	"github.com/lomafreight/septet/schema"
)

// Defaults for the limits of a grant.
const (
	DefaultMaxInstances        = 1000
	DefaultOperationsPerMinute = 6000
)

// policyFile is the input of `septet apply`.
type policyFile struct {
	Operators []struct {
		Name string `toml:"name"`
		// Key is a hexadecimal public key or the path of a PEM file.
		Key      string   `toml:"key"`
		Services []string `toml:"services"`
		Absent   bool     `toml:"absent"`
	} `toml:"operator"`
	Groups []struct {
		Name                string   `toml:"name"`
		Services            []string `toml:"services"`
		Networks            []string `toml:"networks"`
		MaxInstances        *uint32  `toml:"max_instances"`
		OperationsPerMinute *uint32  `toml:"operations_per_minute"`
		MaxAbsence          Duration `toml:"max_absence"`
		MaxLifetime         Duration `toml:"max_lifetime"`
		Issuers             []string `toml:"issuers"`
		DNSSuffixes         []string `toml:"dns_suffixes"`
		CertifyAddresses    bool     `toml:"certify_addresses"`
		Organization        string   `toml:"organization"`
		OrganizationalUnit  string   `toml:"organizational_unit"`
		Absent              bool     `toml:"absent"`
	} `toml:"group"`
}

// LoadPolicy reads a file of operators and host groups, and returns one operation for each.
func LoadPolicy(path string) ([]schema.Operation, error) {
	var policy policyFile
	file, err := decodeDocument(path, &policy)
	if err != nil {
		return nil, err
	}
	var operations []schema.Operation
	seen := map[string]bool{}
	checkName := func(key, kind string, name *string) {
		file.checkLabel(key+".name", kind+" name", name)
		if seen[kind+" "+*name] {
			file.recordError(key+".name", fmt.Errorf("%s %q is listed twice", kind, *name))
		}
		seen[kind+" "+*name] = true
	}
	for i, operator := range policy.Operators {
		key := "operator." + strconv.Itoa(i)
		checkName(key, "operator", &operator.Name)
		operation := &schema.SetOperator{Operator: operator.Name}
		if !operator.Absent && file.require(key+".key", operator.Key != "") {
			operation.Key, err = loadPublicKeyBeside(path, operator.Key)
			file.recordError(key+".key", err)
			operation.Services, err = NormalizeServicePatterns(operator.Services)
			file.recordError(key+".services", err)
		}
		operations = append(operations, operation)
	}
	for i, group := range policy.Groups {
		key := "group." + strconv.Itoa(i)
		checkName(key, "group", &group.Name)
		if group.Absent {
			operations = append(operations, &schema.DeleteGroup{Group: group.Name})
			continue
		}
		grant := schema.Grant{
			MaxInstances:        *cmp.Or(group.MaxInstances, new(uint32(DefaultMaxInstances))),
			OperationsPerMinute: *cmp.Or(group.OperationsPerMinute, new(uint32(DefaultOperationsPerMinute))),
			MaxAbsence:          group.MaxAbsence.Duration,
			MaxLifetime:         group.MaxLifetime.Duration,
			Issuers:             group.Issuers,
			DNSSuffixes:         group.DNSSuffixes,
			CertifiesAddresses:  group.CertifyAddresses,
			Subject:             schema.Subject{Organization: group.Organization, OrganizationalUnit: group.OrganizationalUnit},
		}
		grant.Services, err = NormalizeServicePatterns(group.Services)
		file.recordError(key+".services", err)
		grant.Networks, err = NormalizeNetworks(group.Networks)
		file.recordError(key+".networks", err)
		operations = append(operations, &schema.SetGroup{Group: group.Name, Grant: grant})
	}
	if len(operations) == 0 {
		file.recordError("", errors.New("found no [[group]] or [[operator]] table"))
	}
	if err := file.joinErrors(); err != nil {
		return nil, err
	}
	return operations, nil
}

// loadPublicKeyBeside is LoadPublicKey for a source that is written in file.
func loadPublicKeyBeside(file, source string) (schema.PublicKey, error) {
	if new(schema.PublicKey).UnmarshalText([]byte(strings.TrimSpace(source))) != nil {
		if err := resolvePaths(file, &source); err != nil {
			return schema.PublicKey{}, err
		}
	}
	return LoadPublicKey(source)
}

// NormalizeServicePatterns returns the canonical spelling of at least one service name or pattern.
func NormalizeServicePatterns(patterns []string) ([]string, error) {
	if len(patterns) == 0 || len(patterns) > schema.MaxGrantRules {
		return nil, fmt.Errorf("found %d service patterns, expected 1 to %d", len(patterns), schema.MaxGrantRules)
	}
	var normalized []string
	for _, pattern := range patterns {
		pattern = NormalizeName(pattern)
		alias, isAlias := strings.CutPrefix(pattern, schema.AliasPrefix)
		if err := schema.ValidateAlias(alias); isAlias && err != nil {
			return nil, err
		}
		if err := schema.ValidateServicePattern(pattern); !isAlias && !schema.IsSpecialGrant(pattern) && err != nil {
			return nil, err
		}
		normalized = append(normalized, pattern)
	}
	return normalized, nil
}

// NormalizeNetworks returns the canonical spelling of CIDR prefixes. An IP address stands for itself.
func NormalizeNetworks(networks []string) ([]string, error) {
	if len(networks) > schema.MaxGrantRules {
		return nil, fmt.Errorf("found %d networks, expected at most %d", len(networks), schema.MaxGrantRules)
	}
	var normalized []string
	for _, network := range networks {
		network = strings.TrimSpace(network)
		prefix, err := netip.ParsePrefix(network)
		if address, addressErr := netip.ParseAddr(network); addressErr == nil {
			prefix, err = address.Prefix(address.BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf("network %q is not a CIDR prefix such as \"10.1.0.0/16\"", network)
		}
		if prefix != prefix.Masked() {
			return nil, fmt.Errorf("network %q has host bits set, expected %q or a longer prefix", network, prefix.Masked())
		}
		normalized = append(normalized, prefix.String())
	}
	return normalized, nil
}
