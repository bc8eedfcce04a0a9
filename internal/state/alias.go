package state

import (
	"slices"
	"strings"

	"github.com/lomafreight/septet/schema"
)

// checkAliases requires each alias itself in the grant, since no pattern implies one.
func (g *parsedGrant) checkAliases(options *schema.EndpointOptions) *schema.Refusal {
	for _, alias := range options.Get().Aliases {
		if !slices.Contains(g.Services, schema.AliasPrefix+alias) {
			return schema.Refuse(schema.Unauthorized, "group %s is not granted %s%s, which no pattern covers", g.name, schema.AliasPrefix, alias)
		}
	}
	return nil
}

// hasEndpointUnder reports whether name, which is i's service or any alias with its prefix, has an endpoint of i.
func (i *instance) hasEndpointUnder(name string) bool {
	alias, isAlias := strings.CutPrefix(name, schema.AliasPrefix)
	return i.Address != "" && (!isAlias || slices.Contains(i.Options.Get().Aliases, alias))
}

// listChangedNames returns the service of an instance, and each alias that it has before or after a change.
func listChangedNames(previous, next *instance) []string {
	names := []string{next.Name.Service}
	for _, alias := range slices.Concat(previous.Options.Get().Aliases, next.Options.Get().Aliases) {
		if name := schema.AliasPrefix + alias; !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

func (t *transaction) checkAliasVersion(patterns []string) *schema.Refusal {
	for _, pattern := range patterns {
		if !t.rules.HasAliases && strings.HasPrefix(pattern, schema.AliasPrefix) {
			return schema.Refuse(schema.Conflict, "alias %s needs state version 2, and the cluster has version 1", pattern)
		}
	}
	return nil
}

// coversEndpoint reports whether the grant allows an address with the aliases of options.
func (g *parsedGrant) coversEndpoint(address string, options *schema.EndpointOptions) bool {
	return g.checkAddress(address) == nil && g.checkAliases(options) == nil
}
