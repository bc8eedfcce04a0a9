package dnsserver

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/testing/namestest"
)

func TestSubsetGivesNoFalseNegativeAnswer(t *testing.T) {
	for _, stateVersion := range []uint16{1, 2} {
		f, endpoints := newFixture(), namestest.MakeEndpoints("mixed", 290)
		for i := range 10 {
			endpoints = append(endpoints, makeEndpoint("mixed", fmt.Sprint("v6-", i), fmt.Sprintf("[fd00::%d]:443", i+1), "dc2"))
		}
		if stateVersion > 1 {
			endpoints = append(endpoints, *nametrie.MakeDualStackEndpoint("mixed"))
		}
		f.Log.StateVersion = stateVersion
		f.Commit(endpoints...)
		for range 50 {
			resolver, _ := f.NewResolver(names.ResolverConfig{})
			f.cache = templateCache{resolver: virtualResolver{resolver, f.clock}}
			f.server.config.Resolver = f.cache.resolver
			if response := f.exchange(t, makeQuery("mixed.svc."+testZone, dns.TypeAAAA)); len(response.Answer) == 0 {
				t.Fatalf("state version %d: response is %v, expected some of the 10 IPv6 endpoints", stateVersion, response)
			}
			resolver.Close()
		}
	}
}

func TestNegativeAnswerOfALargeServiceIsCachedUntilItGainsTheFamily(t *testing.T) {
	f, query := newFixture(), makeQuery("large.svc."+testZone, dns.TypeAAAA)
	f.Log.StateVersion = 2
	f.Commit()
	f.clock.RunFor(time.Second)
	if response := f.exchange(t, query); response.Rcode != dns.RcodeSuccess || len(response.Answer) > 0 {
		t.Fatalf("response is %v, expected NOERROR without records", response)
	}
	if _, err := f.cache.resolver.Lookup(names.Query{Service: "large", All: true}); err == nil {
		t.Error("the resolver holds all 6,000 endpoints, expected only a sample")
	}
	if f.cache.render(nil, mustPack(t, query)) == nil {
		t.Error("the negative answer is not on the fast path")
	}
	// The instance changes its address, so the sample of most resolvers stays the same.
	f.Commit(makeEndpoint("large", "i7", "[fd00::1]:443", "dc1"), *nametrie.MakeDualStackEndpoint("large"))
	f.clock.RunFor(time.Second)
	if response := f.exchange(t, query); len(response.Answer) != 1 {
		t.Fatalf("response is %v, expected the IPv6 endpoint", response)
	}
}

func TestServiceRecordsHaveEveryAddressFamily(t *testing.T) {
	f, rare := newFixture(), makeEndpoint("big", "v6", "[fd00::1]:443", "dc1")
	f.addLargeService(20, 300)
	f.moveEndpoint(rare, nil, nametrie.Section{}, nametrie.Section{Kind: nametrie.Local, Label: "dc1"}, wikiSection)
	f.Commit(*nametrie.MakeDualStackEndpoint("big"))
	for range 5 {
		f.replaceResolver(names.ResolverConfig{})
		for _, name := range []string{"big.svc", "_big._tcp.svc", "wiki"} {
			query := mustPack(t, makeQuery(name+"."+testZone, dns.TypeSRV))
			prepared, _, _ := f.server.prepareResponse(query, true, func(query names.Query) (names.Answer, error) { return f.cache.resolver.Resolve(t.Context(), query) })
			var response dns.Msg
			err := response.Unpack(prepared.packet)
			if addresses := formatData(response.Extra); err != nil || strings.Count(addresses, "fd00::1") != 1 || strings.Count(addresses, "10.") < 20 {
				t.Fatalf("%s has the addresses %s and error %v, expected IPv4 addresses and the IPv6 one", name, addresses, err)
			}
		}
	}
}
