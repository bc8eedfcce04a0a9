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

// lookUpEndpoints sets b.answer and returns the endpoints for the question. A sample without the
// question's address family does not prove that the service has none, so it then reads further.
func (b *responseBuilder) lookUpEndpoints(lookup lookupFunc, query names.Query) (endpoints []schema.Endpoint, err error) {
	b.answer, err = lookup(query)
	if err != nil {
		return nil, err
	}
	recordType := b.message.Question[0].Qtype
	hasFamily := func(endpoint schema.Endpoint) bool {
		return strings.HasPrefix(endpoint.Address, "[") == (recordType == dns.TypeAAAA)
	}
	if b.answer.Complete || recordType != dns.TypeA && recordType != dns.TypeAAAA || slices.ContainsFunc(b.answer.Endpoints, hasFamily) {
		return b.answer.Endpoints, nil
	}

	listQuery := names.DualStackQuery
	listQuery.AllowStale = query.AllowStale
	list, err := lookup(listQuery)
	// Only a sample and a list under the same head prove that the family is absent.
	for err == nil && list.Head.Size != b.answer.Head.Size {
		if list.Head.Size < b.answer.Head.Size {
			list, err = lookup(listQuery)
		} else {
			b.answer, err = lookup(query)
		}
	}
	if err != nil {
		return nil, err
	}
	if list.Head.Seal.StateVersion > 1 && !slices.Contains(list.Endpoints, *nametrie.MakeDualStackEndpoint(query.Service)) {
		b.dualStackList = list.Record
		return b.answer.Endpoints, nil
	}

	query.All = true
	b.answer, err = lookup(query)
	if err != nil {
		return nil, err
	}
	all := b.answer.Endpoints
	start := int(subsetStart * float64(len(all)))
	for offset := 0; offset < len(all) && len(endpoints) < nametrie.SampleSize; offset++ {
		if endpoint := all[(start+offset)%len(all)]; hasFamily(endpoint) {
			endpoints = append(endpoints, endpoint)
		}
	}
	return endpoints, nil
}
