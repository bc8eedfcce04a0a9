package dnsserver

import (
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// subsetStart makes hosts choose different subsets of the same endpoints.
var subsetStart = rand.Float64()

// An addressFamily is named by the type of its address records.
type addressFamily uint16

func (f addressFamily) matchesEndpoint(endpoint schema.Endpoint) bool {
	return strings.HasPrefix(endpoint.Address, "[") == (f == addressFamily(dns.TypeAAAA))
}

// listMissingFamilies returns the families that the question asks for and that none of endpoints has.
func (b *responseBuilder) listMissingFamilies(endpoints []schema.Endpoint) (missing []addressFamily) {
	recordType := b.message.Question[0].Qtype
	for _, family := range []addressFamily{addressFamily(dns.TypeA), addressFamily(dns.TypeAAAA)} {
		isAskedFor := recordType == uint16(family) || recordType == dns.TypeSRV || recordType == dns.TypeANY
		if isAskedFor && !slices.ContainsFunc(endpoints, family.matchesEndpoint) {
			missing = append(missing, family)
		}
	}
	return missing
}

// lookUpEndpoints returns the endpoints for the question. Lookup is a result of trackDependencies.
func (b *responseBuilder) lookUpEndpoints(lookup names.LookupFunc, query names.Query) ([]schema.Endpoint, error) {
	// Once the local subset is cached and suffices, the service's other subset goes idle and is evicted.
	local, suffices := names.LookupFunc(b.config.Resolver.Lookup).FindLocalSubset(query, b.config.Datacenter)
	if suffices && b.answer.Record == nil && len(b.listMissingFamilies(local.Endpoints)) == 0 {
		b.answer = local
		return local.Endpoints, nil
	}
	endpoints, isComplete, err := lookup.LookUpNearby(query, b.config.Datacenter)
	if err != nil {
		return nil, err
	}
	isLocalOnly := schema.MatchesService(b.config.LocalServices, query.Service)
	filterEndpoints := func(endpoints []schema.Endpoint) []schema.Endpoint {
		if !isLocalOnly || !slices.ContainsFunc(endpoints, b.isLocal) {
			return endpoints
		}
		return slices.DeleteFunc(slices.Clone(endpoints), func(endpoint schema.Endpoint) bool { return !b.isLocal(endpoint) })
	}
	endpoints = filterEndpoints(endpoints)
	if isComplete {
		return endpoints, nil
	}

	// A subset from all datacenters may hide local endpoints, and any subset an address family.
	mayHideLocal, missing := isLocalOnly && !query.HasLocalSections(b.answer.Head), b.listMissingFamilies(endpoints)
	needsAll := mayHideLocal
	if !needsAll && len(missing) > 0 {
		needsAll, err = mayHaveFamily(lookup, query, missing[0])
	}
	if !needsAll {
		return endpoints, err
	}
	query.All = true
	all, _, err := lookup.LookUpNearby(query, b.config.Datacenter)
	all = filterEndpoints(all)
	if mayHideLocal {
		endpoints = b.chooseSubset(all, func(schema.Endpoint) bool { return true })
	}
	for _, family := range b.listMissingFamilies(endpoints) {
		endpoints = slices.Concat(endpoints, b.chooseSubset(all, family.matchesEndpoint))
	}
	return endpoints, err
}

func (b *responseBuilder) isLocal(endpoint schema.Endpoint) bool {
	return b.config.Datacenter == "" || endpoint.Datacenter == b.config.Datacenter
}

// trackDependencies returns a lookup that keeps its last answer in b.answer, and the earlier ones in b.dependencies.
func (b *responseBuilder) trackDependencies(lookup names.LookupFunc) names.LookupFunc {
	var lastQuery names.Query
	return func(query names.Query) (names.Answer, error) {
		answer, err := lookup(query)
		if err != nil {
			return answer, err
		}
		if b.answer.Record != nil {
			b.dependencies = append(b.dependencies, dependency{lastQuery, b.answer.Record})
			answer.TTL, answer.Stale = min(answer.TTL, b.answer.TTL), answer.Stale || b.answer.Stale
		}
		b.answer, lastQuery = answer, query
		return answer, nil
	}
}

// mayHaveFamily reports false if a subset and the list of dual-stack services, under one head, prove that no endpoint has the family.
func mayHaveFamily(lookup names.LookupFunc, query names.Query, family addressFamily) (bool, error) {
	listQuery := names.DualStackQuery
	listQuery.AllowStale = query.AllowStale
	subset, list, err := lookup.LookUpBoth(query, listQuery)
	return err == nil && (!query.HasCountedFamilies(list.Head) || slices.ContainsFunc(subset.Endpoints, family.matchesEndpoint) ||
		slices.Contains(list.Endpoints, *nametrie.MakeDualStackEndpoint(query.Service))), err
}

// chooseSubset returns up to nametrie.SampleSize of the endpoints that have the family, local ones first.
func (b *responseBuilder) chooseSubset(all []schema.Endpoint, hasFamily func(schema.Endpoint) bool) (subset []schema.Endpoint) {
	for _, isLocal := range []bool{true, false} {
		candidates := slices.DeleteFunc(slices.Clone(all), func(endpoint schema.Endpoint) bool { return b.isLocal(endpoint) != isLocal || !hasFamily(endpoint) })
		start := int(subsetStart * float64(len(candidates)))
		subset = slices.Concat(subset, candidates[start:], candidates[:start])
	}
	return subset[:min(len(subset), nametrie.SampleSize)]
}
