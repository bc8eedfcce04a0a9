package dnsserver

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

// formatData returns the sorted data of records, without the zone.
func formatData(records []dns.RR) string {
	var lines []string
	for _, record := range records {
		if record.Header().Rrtype != dns.TypeOPT {
			lines = append(lines, strings.TrimPrefix(record.String(), record.Header().String()))
		}
	}
	slices.Sort(lines)
	return strings.ReplaceAll(strings.ToLower(strings.Join(lines, ", ")), "."+testZone, "")
}

func TestZoneContents(t *testing.T) {
	const webServices = "0 1 8443 i1.web.svc, 1 1 8443 i0.web.svc, 1 1 8443 i2.web.svc"
	const webAddresses = "10.0.0.1, 10.0.0.2, 10.0.0.3"
	f := newFixture()
	for _, c := range []struct {
		name               string
		recordType         uint16
		code               int
		answer, additional string
	}{
		{name: "web.svc.", recordType: dns.TypeA, answer: webAddresses},
		{name: "wEB.SvC.", recordType: dns.TypeA, answer: webAddresses},
		{name: "web.svc.stale.", recordType: dns.TypeA, answer: webAddresses},
		{name: "web.svc.", recordType: dns.TypeSRV, answer: webServices, additional: webAddresses},
		{name: "_web._tcp.svc.", recordType: dns.TypeSRV, answer: webServices, additional: webAddresses},
		{name: "i0.web.svc.stale.", recordType: dns.TypeSRV, answer: "1 1 8443 i0.web.svc.stale", additional: "10.0.0.1"},
		{name: "i1.web.svc.", recordType: dns.TypeA, answer: "10.0.0.2"},
		{name: "i5999.large.svc.", recordType: dns.TypeA, answer: "10.0.23.250"},
		{name: "web.prod.ns.", recordType: dns.TypeA, answer: "10.3.0.1"},
		{name: "web.prod.ns.stale.", recordType: dns.TypeSRV, answer: "1 1 8443 i0.web.prod.ns.stale", additional: "10.3.0.1"},
		{name: "_web._tcp.prod.ns.", recordType: dns.TypeSRV, answer: "1 1 8443 i0.web.prod.ns", additional: "10.3.0.1"},
		{name: "i0.web.prod.ns.", recordType: dns.TypeA, answer: "10.3.0.1"},
		{name: "prod.ns.", recordType: dns.TypeA},
		{name: "ns.", recordType: dns.TypeA},
		{name: "web.prod.svc.", recordType: dns.TypeA, code: dns.RcodeNameError},
		{name: "web.test.ns.", recordType: dns.TypeA, code: dns.RcodeNameError},
		{name: "r1.replica.ns.", recordType: dns.TypeA, code: dns.RcodeNameError},
		{name: `web\.prod.svc.`, recordType: dns.TypeA, code: dns.RcodeNameError},
		{name: "dual.svc.", recordType: dns.TypeA, answer: "10.1.0.1"},
		{name: "dual.svc.", recordType: dns.TypeAAAA, answer: "fd00::1"},
		{name: "r1.replica.", recordType: dns.TypeA, answer: "10.2.0.1"},
		{name: "r1.replica.", recordType: dns.TypeSRV, answer: "1 1 7000 r1.replica", additional: "10.2.0.1"},
		{name: "r2.replica.", recordType: dns.TypeA, answer: "host.example.net."},
		{name: "", recordType: dns.TypeNS, answer: "localhost."},
		{name: "", recordType: dns.TypeSOA, answer: "localhost. hostmaster 1 1 1 1 4"},

		{name: "web.svc.", recordType: dns.TypeAAAA},
		{name: "web.svc.", recordType: dns.TypeTXT},
		{name: "_web._tcp.svc.", recordType: dns.TypeA},
		{name: "", recordType: dns.TypeA},
		{name: "svc.", recordType: dns.TypeA},
		{name: "_tcp.svc.", recordType: dns.TypeA},
		{name: "replica.", recordType: dns.TypeA},
		{name: "stale.", recordType: dns.TypeA},
		{name: "svc.stale.", recordType: dns.TypeA},

		{name: "absent.svc.", recordType: dns.TypeA, code: dns.RcodeNameError},
		{name: "_absent._tcp.svc.", recordType: dns.TypeSRV, code: dns.RcodeNameError},
		{name: "i9.web.svc.", recordType: dns.TypeA, code: dns.RcodeNameError},
		{name: "r9.replica.", recordType: dns.TypeA, code: dns.RcodeNameError},
		{name: `r1\.replica.svc.`, recordType: dns.TypeA, code: dns.RcodeNameError},
		{name: "web.", recordType: dns.TypeA, code: dns.RcodeNameError},
		{name: "a_b.svc.", recordType: dns.TypeA, code: dns.RcodeNameError},
		{name: "web.svc.example.test.svc.", recordType: dns.TypeA, code: dns.RcodeNameError},
		{name: "", recordType: dns.TypeAXFR, code: dns.RcodeRefused},
		{name: "web.svc.not", recordType: dns.TypeA, code: dns.RcodeRefused},
		{name: `web.svc\.`, recordType: dns.TypeA, code: dns.RcodeRefused},
	} {
		for range 2 { // the second response may come from the fast path
			response := f.exchange(t, makeQuery(c.name+testZone, c.recordType))
			needsSOA := c.answer == "" && c.code != dns.RcodeRefused
			if response.Rcode != c.code || formatData(response.Answer) != c.answer || formatData(response.Extra) != c.additional ||
				(len(response.Ns) == 1) != needsSOA || response.Authoritative == (c.code == dns.RcodeRefused) || response.Truncated {
				t.Errorf("response for %+v is\n%v", c, response)
			}
		}
	}
	f.server.config.StaleZone = false
	if response := f.exchange(t, makeQuery("nine.svc.stale."+testZone, dns.TypeA)); response.Rcode != dns.RcodeNameError {
		t.Errorf("stale zone answers while it is off:\n%v", response)
	}
}

func TestLocalAddressesComeFirstAndRotate(t *testing.T) {
	f, firstAddresses := newFixture(), map[string]bool{}
	for id := range uint16(6) {
		query := makeQuery("nine.svc."+testZone, dns.TypeA)
		query.Id = id
		response := f.exchange(t, query)
		if len(response.Answer) != 9 || formatData(response.Answer[:3]) != "10.0.0.2, 10.0.0.5, 10.0.0.8" {
			t.Fatalf("addresses of dc2 are not first:\n%v", response)
		}
		firstAddresses[formatData(response.Answer[:1])] = true
	}
	if len(firstAddresses) != 3 {
		t.Fatalf("first addresses are %v, expected each local one", firstAddresses)
	}
}

func TestTruncation(t *testing.T) {
	f := newFixture()
	for _, service := range []string{"nine", "large"} {
		sample, _ := f.cache.resolver.Resolve(t.Context(), names.Query{Service: service})
		for _, recordType := range []uint16{dns.TypeA, dns.TypeSRV} {
			for advertised, maxLength := range map[uint16]int{0: 512, 100: 512, 700: 700, 4096: 1232} {
				query := makeQuery(service+".svc."+testZone, recordType)
				if advertised > 0 {
					query.SetEdns0(advertised, false)
				}
				length, response := len(f.answerGenerally(mustPack(t, query))), f.exchange(t, query)
				if length > maxLength || len(response.Answer) < 9 || response.Truncated != (len(response.Answer) < len(sample.Endpoints)) ||
					(response.IsEdns0() != nil) != (advertised > 0) {
					t.Errorf("response to a buffer of %d has %d bytes:\n%v", advertised, length, response)
				}
			}
		}
	}
}

func getExtendedError(response *dns.Msg) *dns.EDNS0_EDE {
	for _, option := range response.IsEdns0().Option {
		if extended, found := option.(*dns.EDNS0_EDE); found {
			return extended
		}
	}
	return &dns.EDNS0_EDE{}
}

func TestNoAnswerOutlivesTheDeadline(t *testing.T) {
	f := newFixture()
	queries := []*dns.Msg{
		makeQuery("web.svc."+testZone, dns.TypeSRV).SetEdns0(1232, false),
		makeQuery("web.svc."+testZone, dns.TypeAAAA).SetEdns0(1232, false),
		makeQuery("i9.large.svc."+testZone, dns.TypeA).SetEdns0(1232, false),
		makeQuery("absent.svc."+testZone, dns.TypeA).SetEdns0(1232, false),
	}
	staleQuery := makeQuery("web.svc.stale."+testZone, dns.TypeA).SetEdns0(1232, false)
	for _, query := range append(queries, staleQuery) {
		f.exchange(t, query)
	}
	for _, replica := range f.Replicas[:3] {
		replica.Down = true
	}
	deadline := f.clock.Now() + f.cache.resolver.Status().TTL
	for ; f.clock.Now() < deadline; f.clock.RunFor(50 * time.Millisecond) {
		for _, query := range queries {
			response := f.exchange(t, query)
			for _, record := range slices.Concat(response.Answer, response.Ns, response.Extra[:len(response.Extra)-1]) {
				ttl := record.Header().Ttl
				if soa, isSOA := record.(*dns.SOA); isSOA && soa.Minttl != ttl || ttl != uint32((deadline-f.clock.Now())/time.Second) {
					t.Fatalf("record with %v left is %v", deadline-f.clock.Now(), record)
				}
			}
		}
	}
	for _, query := range queries {
		if response := f.exchange(t, query); response.Rcode != dns.RcodeServerFailure || len(response.Answer) > 0 ||
			getExtendedError(response).InfoCode != dns.ExtendedErrorCodeNoReachableAuthority {
			t.Errorf("response after the deadline is\n%v", response)
		}
	}
	if response := f.exchange(t, staleQuery); len(response.Answer) != 3 || response.Answer[0].Header().Ttl != 0 ||
		getExtendedError(response).InfoCode != dns.ExtendedErrorCodeStaleAnswer {
		t.Errorf("stale response is\n%v", response)
	}
	if response := f.exchange(t, makeQuery("a.b.c.svc."+testZone, dns.TypeA)); response.Rcode != dns.RcodeNameError {
		t.Errorf("response for an impossible name is\n%v", response)
	}
}

func TestChangeReplacesTheTemplate(t *testing.T) {
	f, query := newFixture(), makeQuery("web.svc."+testZone, dns.TypeA)
	f.exchange(t, query)
	f.Commit(makeEndpoint("web", "i0", "", ""), makeEndpoint("web", "i1", "10.9.9.9:1", "dc1"))
	f.clock.RunFor(time.Second)
	if actual := formatData(f.exchange(t, query).Answer); actual != "10.0.0.3, 10.9.9.9" {
		t.Fatalf("addresses are %s", actual)
	}
}

func TestStaleZoneHasValidTargetsForTheLongestNames(t *testing.T) {
	f, label := newFixture(), strings.Repeat("a", schema.MaxLabelLength)
	f.server.config.Domain = strings.Repeat("b", 60) + "." + strings.Repeat("c", schema.MaxDomainLength-61)
	for _, instance := range []string{label[:57], label[:58], label[:59], label[:60], label} {
		f.Commit(makeEndpoint(label, instance, "10.0.0.1:80", "dc1"))
	}
	f.clock.RunFor(time.Second)
	query := makeQuery(label+".svc.stale."+f.server.config.Domain+".", dns.TypeSRV).SetEdns0(maxUDPLength, false)
	prepared, _, _ := f.server.prepareResponse(mustPack(t, query), true, func(query names.Query) (names.Answer, error) { return f.cache.resolver.Resolve(t.Context(), query) })
	var response dns.Msg
	if err := response.Unpack(prepared.packet); err != nil || len(response.Answer) != 5 {
		t.Fatalf("response has %d answers and error %v, expected 5", len(response.Answer), err)
	}
}

func TestResponseCodesOfUnusualQueries(t *testing.T) {
	f := newFixture()
	for name, c := range map[string]struct {
		class   uint16
		version uint8
		options string
		code    int
	}{
		"empty ZONEVERSION":        {dns.ClassINET, 0, "\x00\x13\x00\x00", dns.RcodeSuccess},
		"truncated option":         {dns.ClassINET, 0, "\xfd\xe9\x00\x08ab", dns.RcodeFormatError},
		"version 1 with an option": {dns.ClassINET, 1, "\x00\x08\x00\x01\xff", dns.RcodeBadVers},
		"class ANY":                {dns.ClassANY, 0, "", dns.RcodeRefused},
	} {
		query := makeQuery("web.svc."+testZone, dns.TypeA).SetEdns0(maxUDPLength, false)
		query.Question[0].Qclass = c.class
		query.IsEdns0().SetVersion(c.version)
		packet := mustPack(t, query)
		packet[len(packet)-1] = byte(len(c.options))
		var response dns.Msg
		if err := response.Unpack(f.answerGenerally(append(packet, c.options...))); err != nil || response.Rcode != c.code || response.IsEdns0() == nil {
			t.Errorf("%s gives %v and error %v, expected code %d with an OPT record", name, &response, err, c.code)
		}
	}
}
