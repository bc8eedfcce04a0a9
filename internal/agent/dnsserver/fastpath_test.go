package dnsserver

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/miekg/dns"
)

func makeSeedPackets(t testing.TB) (packets [][]byte) {
	for _, name := range []string{"web.svc.", "WEB.svc.", "large.svc.", "dual.svc.stale.", "_nine._tcp.svc.", "r2.replica.", "dual.svc."} {
		for _, recordType := range []uint16{dns.TypeA, dns.TypeAAAA, dns.TypeSRV} {
			withCookie := makeQuery(name+testZone, recordType).SetEdns0(4096, true)
			withCookie.IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_COOKIE{Code: dns.EDNS0COOKIE, Cookie: "0123456789abcdef"}}
			for _, query := range []*dns.Msg{makeQuery(name+testZone, recordType), makeQuery(name+testZone, recordType).SetEdns0(600, false), withCookie} {
				query.Id = uint16(len(packets))
				packets = append(packets, mustPack(t, query))
			}
		}
	}
	return packets
}

// comparePaths checks that the general path's response is well-formed, and that the fast path
// gives the same bytes or declines. It reports whether the fast path answered.
func (f *fixture) comparePaths(t *testing.T, packet []byte) bool {
	t.Helper()
	fast, general := f.cache.render(nil, packet), f.answerGenerally(packet)
	if fast != nil && !bytes.Equal(fast, general) {
		t.Fatalf("query %x: fast path gives %x, general path %x", packet, fast, general)
	}
	if isQuery := len(packet) >= headerLength && packet[2]&flagResponse == 0; isQuery != (general != nil) {
		t.Fatalf("packet %x has response %x", packet, general)
	}
	if general != nil && (len(general) > maxUDPLength || new(dns.Msg).Unpack(general) != nil || !bytes.Equal(general[:2], packet[:2])) {
		t.Fatalf("query %x has the malformed response %x", packet, general)
	}
	return fast != nil
}

func TestFastPathMatchesGeneralPath(t *testing.T) {
	f, seeds, random := newFixture(), makeSeedPackets(t), rand.New(rand.NewPCG(1, 1))
	for _, packet := range seeds {
		if f.comparePaths(t, packet); !f.comparePaths(t, packet) {
			t.Fatalf("repeated query %x does not take the fast path", packet)
		}
	}
	output := make([]byte, 0, maxUDPLength)
	if count := testing.AllocsPerRun(10, func() { f.cache.render(output, seeds[0]) }); count != 0 {
		t.Fatalf("fast path allocates %v times", count)
	}
	for range 20_000 {
		packet := slices.Clone(seeds[random.IntN(len(seeds))])
		switch index := random.IntN(len(packet)); random.IntN(8) {
		case 0:
			packet = packet[:index]
		case 1:
			packet = append(packet, byte(index))
		default:
			packet[index] ^= 1 << random.IntN(8)
		}
		f.comparePaths(t, packet)
	}
}

func FuzzQuery(f *testing.F) {
	fixture := newFixture()
	for _, packet := range makeSeedPackets(f) {
		fixture.answerGenerally(packet)
		f.Add(packet)
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		fixture.comparePaths(t, packet)
		fixture.comparePaths(t, packet)
	})
}

func TestUnsupportedQueries(t *testing.T) {
	f := newFixture()
	edit := func(change func(*dns.Msg)) []byte {
		query := makeQuery("web.svc."+testZone, dns.TypeA).SetEdns0(1232, false)
		change(query)
		return mustPack(t, query)
	}
	valid := mustPack(t, makeQuery("web.svc."+testZone, dns.TypeA))
	for name, c := range map[string]struct {
		packet []byte
		code   int
	}{
		"header only":      {valid[:headerLength], dns.RcodeFormatError},
		"no type or class": {valid[:len(valid)-typeClassLength], dns.RcodeFormatError},
		"pointer loop":     {slices.Concat(valid[:headerLength], []byte{0xc0, headerLength, 0, 1, 0, 1}), dns.RcodeFormatError},
		"no question":      {edit(func(m *dns.Msg) { m.Question = nil }), dns.RcodeFormatError},
		"two questions":    {edit(func(m *dns.Msg) { m.Question = append(m.Question, m.Question...) }), dns.RcodeFormatError},
		"two OPT records":  {edit(func(m *dns.Msg) { m.Extra = append(m.Extra, m.Extra...) }), dns.RcodeFormatError},
		"EDNS version 1":   {edit(func(m *dns.Msg) { m.IsEdns0().SetVersion(1) }), dns.RcodeBadVers},
		"update":           {edit(func(m *dns.Msg) { m.Opcode = dns.OpcodeUpdate }), dns.RcodeNotImplemented},
		"class CHAOS":      {edit(func(m *dns.Msg) { m.Question[0].Qclass = dns.ClassCHAOS }), dns.RcodeRefused},
	} {
		var response dns.Msg
		if err := response.Unpack(f.answerGenerally(c.packet)); err != nil || response.Rcode != c.code || len(response.Answer) > 0 {
			t.Errorf("%s: response is %v, %v, expected code %d", name, &response, err, c.code)
		}
	}
}

func BenchmarkQuery(b *testing.B) {
	f, output := newFixture(), make([]byte, 0, maxUDPLength)
	packet := mustPack(b, makeQuery("web.svc."+testZone, dns.TypeA))
	b.Run("general", func(b *testing.B) {
		for b.Loop() {
			f.answerGenerally(packet)
		}
	})
	b.Run("fast", func(b *testing.B) {
		f.answerGenerally(packet)
		for b.Loop() {
			f.cache.render(output, packet)
		}
	})
}
