package dnsserver

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

var withdrawnSection, wikiSection = nametrie.Section{Kind: nametrie.Withdrawn}, nametrie.Section{Kind: nametrie.Alias, Label: "wiki"}

// moveEndpoint takes endpoint out of the sections from and puts it in the sections to, without a commit.
func (f *fixture) moveEndpoint(endpoint schema.Endpoint, from []nametrie.Section, to ...nametrie.Section) {
	editor := f.Trie.Edit()
	for _, section := range from {
		editor.Delete((&nametrie.Leaf{Endpoint: endpoint, Section: section}).GetKey())
	}
	for _, section := range to {
		leaf := &nametrie.Leaf{Endpoint: endpoint, Section: section}
		editor.Set(leaf.GetKey(), wire.Marshal(leaf))
	}
	f.Trie = editor.Commit()
}

func (f *fixture) commitVersion2() {
	f.Log.StateVersion = 2
	f.Commit()
	f.clock.RunFor(time.Second)
}

// addLargeService adds the service big with the alias wiki. Its first localCount addresses are in 10.2.0.0/16 and in dc2.
func (f *fixture) addLargeService(localCount, totalCount int) {
	for number := range totalCount {
		site := 1
		if number < localCount {
			site = 2
		}
		endpoint := makeEndpoint("big", fmt.Sprint("i", number), fmt.Sprintf("10.%d.%d.%d:443", site, number/256, number%256), fmt.Sprint("dc", site))
		f.moveEndpoint(endpoint, nil, nametrie.Section{}, nametrie.Section{Kind: nametrie.Local, Label: endpoint.Datacenter}, wikiSection)
	}
	f.commitVersion2()
}

func (f *fixture) replaceResolver(config names.ResolverConfig) *names.Resolver {
	resolver, _ := f.NewResolver(config)
	f.cache = templateCache{resolver: virtualResolver{resolver, f.clock}}
	f.server.config.Resolver = f.cache.resolver
	return resolver
}

// listAnswers returns the data of each answer, or the response code if there is none.
func (f *fixture) listAnswers(t *testing.T, name string, recordType uint16) (answers []string) {
	t.Helper()
	response := f.exchange(t, makeQuery(name+"."+testZone, recordType).SetEdns0(maxUDPLength, false))
	for _, record := range response.Answer {
		answers = append(answers, strings.TrimPrefix(record.String(), record.Header().String()))
	}
	if answers == nil {
		return []string{dns.RcodeToString[response.Rcode]}
	}
	return answers
}

func (f *fixture) requireAnswers(t *testing.T, name string, recordType uint16, expected ...string) {
	t.Helper()
	if answers := slices.Sorted(slices.Values(f.listAnswers(t, name, recordType))); !slices.Equal(answers, expected) {
		t.Errorf("%s %s gives %q, expected %q", name, dns.TypeToString[recordType], answers, expected)
	}
}

func TestWithdrawnInstanceKeepsItsOwnName(t *testing.T) {
	f, endpoint := newFixture(), makeEndpoint("etcd", "e1", "10.0.0.1:2379", "dc2")
	f.commitVersion2()
	f.requireAnswers(t, "e1.etcd.svc", dns.TypeA, "NXDOMAIN")
	for _, step := range []struct {
		sections                []nametrie.Section
		forInstance, forService string
	}{
		{[]nametrie.Section{{}}, "10.0.0.1", "10.0.0.1"}, {[]nametrie.Section{withdrawnSection}, "10.0.0.1", "NOERROR"},
		{nil, "NXDOMAIN", "NXDOMAIN"}, {[]nametrie.Section{withdrawnSection}, "10.0.0.1", "NOERROR"},
	} {
		f.moveEndpoint(endpoint, []nametrie.Section{{}, withdrawnSection}, step.sections...)
		f.commitVersion2()
		f.requireAnswers(t, "e1.etcd.svc", dns.TypeA, step.forInstance)
		f.requireAnswers(t, "etcd.svc", dns.TypeA, step.forService)
		f.requireAnswers(t, "etcd.svc.stale", dns.TypeA, step.forService)
		f.requireAnswers(t, "_tcp.etcd.svc", dns.TypeA, strings.Replace(step.forService, "10.0.0.1", "NOERROR", 1))
	}
}

func TestNoNameOfAWithdrawnEndpointIsDenied(t *testing.T) {
	for _, isMirror := range []bool{false, true} {
		f, endpoint := newFixture(), makeEndpoint("shop", "a", "10.0.0.1:80", "dc2")
		aliasLeaf := nametrie.MakeUnavailabilityLeaf("@wiki")
		f.Log.StateVersion = 5
		requireCode := func(expected string, queried ...string) {
			f.Commit()
			f.replaceResolver(names.ResolverConfig{Mirror: isMirror})
			for _, name := range append(queried, "_admin._tcp.shop.svc", "blue.tag.shop.svc", "wiki", "wiki.stale") {
				f.requireAnswers(t, name, dns.TypeSRV, expected)
			}
			f.requireAnswers(t, "blog", dns.TypeSRV, "NXDOMAIN")
		}
		f.moveEndpoint(endpoint, nil, withdrawnSection)
		f.moveEndpoint(aliasLeaf.Endpoint, nil, aliasLeaf.Section)
		requireCode("NOERROR", "_shop._tcp.svc")
		f.moveEndpoint(makeEndpoint("shop", "b", "10.0.0.2:80", "dc2"), nil, nametrie.Section{})
		requireCode("NOERROR")
		f.moveEndpoint(endpoint, []nametrie.Section{withdrawnSection})
		f.moveEndpoint(aliasLeaf.Endpoint, []nametrie.Section{aliasLeaf.Section})
		requireCode("NXDOMAIN")
	}
}

func TestNamedPortsAndAliasesResolve(t *testing.T) {
	for _, isMirror := range []bool{false, true} {
		f := newFixture()
		f.moveEndpoint(makeEndpoint("mongo", "a", "10.0.0.1:27017", "dc2"), nil, nametrie.Section{}, nametrie.Section{Kind: nametrie.Port, Label: "mongodb"}, wikiSection)
		f.moveEndpoint(makeEndpoint("other", "a", "10.0.0.2:443", "dc1"), nil, wikiSection)
		f.commitVersion2()
		f.replaceResolver(names.ResolverConfig{Mirror: isMirror})
		f.requireAnswers(t, "_MongoDB._tcp.mongo.svc", dns.TypeSRV, "0 1 27017 a.mongo.svc."+testZone)
		f.requireAnswers(t, "_mongodb._tcp.mongo.svc", dns.TypeA, "NOERROR")
		f.requireAnswers(t, "_tcp.mongo.svc", dns.TypeSRV, "NOERROR")
		f.requireAnswers(t, "wiki", dns.TypeA, "10.0.0.1", "10.0.0.2")
		f.requireAnswers(t, "wiki.stale", dns.TypeA, "10.0.0.1", "10.0.0.2")
		for _, name := range []string{"_other._tcp.mongo.svc", "_._tcp.web.svc", "_mongodb._udp.mongo.svc", "blog", "a.wiki", "stale.stale", "_down.svc"} {
			f.requireAnswers(t, name, dns.TypeSRV, "NXDOMAIN")
		}
	}
}

func TestSubsetsOfAPortATagOrAnAliasAreLocal(t *testing.T) {
	for _, isMirror := range []bool{false, true} {
		f, portSection := newFixture(), nametrie.Section{Kind: nametrie.Port, Label: "grpc"}
		for number := range 300 {
			site := 1 + number/280
			endpoint := makeEndpoint("big", fmt.Sprint("dc", site, "-", number), fmt.Sprintf("10.%d.0.%d:443", site, number%256), fmt.Sprint("dc", site))
			for _, section := range []nametrie.Section{{}, portSection, wikiSection, {Kind: nametrie.Tag, Label: "blue"}} {
				f.moveEndpoint(endpoint, nil, section, section.GetLocal(endpoint.Datacenter))
			}
		}
		f.Log.StateVersion = 4
		f.Commit()
		f.replaceResolver(names.ResolverConfig{Mirror: isMirror})
		for _, name := range []string{"_grpc._tcp.big.svc", "wiki", "blue.tag.big.svc"} {
			if answers := f.listAnswers(t, name, dns.TypeSRV); len(answers) < 10 || strings.Count(strings.Join(answers, ""), " dc2-") != len(answers) {
				t.Errorf("%s gives %q, expected only endpoints in dc2", name, answers)
			}
		}
	}
}

func TestTagsResolve(t *testing.T) {
	f := newFixture()
	f.moveEndpoint(makeEndpoint("shop", "a", "10.0.0.1:80", "dc2"), nil, nametrie.Section{}, nametrie.Section{Kind: nametrie.Tag, Label: "blue"})
	f.moveEndpoint(makeEndpoint("shop", "blue", "10.0.0.2:80", "dc2"), nil, nametrie.Section{})
	f.commitVersion2()
	f.requireAnswers(t, "Blue.tag.shop.svc", dns.TypeA, "10.0.0.1")
	f.requireAnswers(t, "blue.tag.shop.svc", dns.TypeSRV, "0 1 80 a.shop.svc."+testZone)
	f.requireAnswers(t, "blue.shop.svc", dns.TypeA, "10.0.0.2")
	f.requireAnswers(t, "tag.shop.svc", dns.TypeA, "NOERROR")
	for _, name := range []string{"green.tag.shop.svc", "tag.absent.svc", "blue.tags.shop.svc", "_blue.tag.shop.svc"} {
		f.requireAnswers(t, name, dns.TypeA, "NXDOMAIN")
	}
}

func TestSubsetsAreLocalAndEven(t *testing.T) {
	const resolverCount = 600
	for _, test := range []struct{ localCount, perAnswer, tolerancePercent int }{{10, 10, 0}, {100, 32, 20}} {
		f, counts, remoteCount := newFixture(), map[string]int{}, 0
		f.addLargeService(test.localCount, 300)
		for range resolverCount {
			resolver := f.replaceResolver(names.ResolverConfig{})
			answers := f.listAnswers(t, "big.svc", dns.TypeA)
			for _, address := range answers[:test.perAnswer] {
				counts[address]++
			}
			remoteCount += len(slices.DeleteFunc(answers, func(address string) bool { return strings.HasPrefix(address, "10.2.") }))
			resolver.Close()
		}
		busiest, mean := slices.Max(slices.Collect(maps.Values(counts))), resolverCount*test.perAnswer/test.localCount
		t.Logf("%d local endpoints: the busiest is in %d answers, and the mean is %d", test.localCount, busiest, mean)
		if len(counts) != test.localCount || 100*busiest > (100+test.tolerancePercent)*mean || (remoteCount > 0) != (test.localCount < 16) {
			t.Errorf("%+v: answers start with %d distinct addresses and have %d remote ones, expected all local ones evenly, and remote ones only beside few", test, len(counts), remoteCount)
		}
	}
}

func TestLocalServicesGiveOnlyLocalAddressesWhileThereAreAny(t *testing.T) {
	for _, name := range []string{"big.svc", "wiki"} {
		f := newFixture()
		f.server.config.LocalServices = []string{"b*", "@wiki"}
		f.addLargeService(0, 300)
		if answers := f.listAnswers(t, name, dns.TypeA); len(answers) < 32 {
			t.Errorf("%s gives %q, expected a subset of the remote addresses", name, answers)
		}
		f.addLargeService(1, 300)
		f.requireAnswers(t, name, dns.TypeA, "10.2.0.0")
		f.addLargeService(40, 300)
		f.replaceResolver(names.ResolverConfig{})
		if answers := f.listAnswers(t, name, dns.TypeA); len(answers) != 40 {
			t.Errorf("%s gives %q, expected all 40 local addresses", name, answers)
		}
		f.Commit(makeEndpoint("big", "v6", "[fd00::1]:443", "dc1"), *nametrie.MakeDualStackEndpoint("big"))
		f.clock.RunFor(time.Second)
		f.requireAnswers(t, name, dns.TypeAAAA, "NOERROR")
	}
}
