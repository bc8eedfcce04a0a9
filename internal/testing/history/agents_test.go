package history

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"maps"
	"math/big"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"
)

func queryAgent(f *fixture, kind Kind) *Event {
	return f.addEvent(&Event{Kind: kind, Service: "web", Datacenter: "dc", Endpoints: maps.Clone(f.endpoints)})
}

// repeatQuery repeats an agent's answer when delay has passed since a client saw a later change.
func repeatQuery(f *fixture, kind Kind, delay time.Duration) *Event {
	answer := queryAgent(f, kind)
	f.issueCertificate("b", "10.0.0.2:1")
	f.advanceTime(delay)
	return f.repeatEvent(answer)
}

// recordPresence records a claim about the first address of instance a, which changes in the interval if isChanged is set.
func recordPresence(f *fixture, kind Kind, isChanged bool) *Event {
	event := f.addInterval(kind, func() {
		if f.issueCertificate("b", "10.0.0.2:1"); isChanged {
			f.issueCertificate("a", "10.0.0.3:1")
		}
	})
	event.Service, event.Address = "web", "10.0.0.1:1"
	return event
}

// deliverCredential logs a certificate and a CRL that last for a minute from now, and records their files.
func deliverCredential(f *fixture) *Event {
	start, serviceName := time.UnixMicro(int64(f.now)), "web.svc."+testDomain
	end := start.Add(testLifetime * time.Millisecond)
	leaf := f.signCertificate(&x509.Certificate{
		NotBefore: start, NotAfter: end, DNSNames: []string{serviceName, "a." + serviceName}, URIs: []*url.URL{{Scheme: "spiffe", Host: testDomain, Path: "/svc/web"}},
	}, leafKey)
	keyInfo, index := leaf.RawSubjectPublicKeyInfo, leaf.SerialNumber.Int64()
	request := f.signRequest(hostKey, encode(tagIssue, "web", "a", "", uint16(len(keyInfo)), keyInfo))
	f.commitSlot(encode(1, tagCertificate, request, int64(0), int64(0), sha256.Sum256(leaf.RawTBSCertificate)))
	template := &x509.RevocationList{Number: big.NewInt(int64(len(f.log))), ThisUpdate: start, NextUpdate: end}
	list := requireValue(x509.CreateRevocationList(nil, template, &x509.Certificate{KeyUsage: x509.KeyUsageCRLSign, SubjectKeyId: []byte{1}}, getPrivateKey(rootKey)))
	f.commitSlot(encode(1, tagRevocationList, int64(0), int64(0), sha256.Sum256(requireValue(x509.ParseRevocationList(list)).RawTBSRevocationList)))
	proof := fmt.Sprintf("c2sp.org/tlog-proof@v1\nextra\nindex %d\n", index)
	for _, hash := range requireValue(tlog.ProveRecord(int64(len(f.log)), index, hashEntries(f.log))) {
		proof += hash.String() + "\n"
	}
	f.recordHead()
	recordCheckpoint(f, 5)
	return f.addEvent(&Event{
		Kind: KindCredential, Service: "web", Instance: "a", Certificate: leaf.Raw, PublicKeyInfo: keyInfo, Data: append([]byte(proof+"\n"), f.events[len(f.events)-1].Data...),
		Roots: pem.EncodeToMemory(&pem.Block{Bytes: f.rootCertificate.Raw}), CRL: pem.EncodeToMemory(&pem.Block{Bytes: list}),
	})
}

// repeatCredential repeats a credential when delay has passed since its successor.
func repeatCredential(f *fixture, delay time.Duration) {
	first := deliverCredential(f)
	deliverCredential(f)
	f.advanceTime(delay)
	f.repeatEvent(first)
}

func TestCheckFindsEachViolationOfAnAgent(t *testing.T) {
	for _, test := range []struct {
		name     string
		modify   func(*fixture)
		expected []Promise
	}{
		{"recent DNS answer", func(f *fixture) { repeatQuery(f, KindDNS, 4900*time.Millisecond) }, nil},
		{"stale DNS answer", func(f *fixture) { repeatQuery(f, KindDNS, 5*time.Second) }, []Promise{Freshness}},
		{"TTL beyond the bound", func(f *fixture) { repeatQuery(f, KindDNS, 3*time.Second).TTL = 2 * time.Second }, []Promise{Freshness}},
		{"stale Consul answer", func(f *fixture) { repeatQuery(f, KindConsul, 5*time.Second) }, []Promise{Freshness}},
		{"altered DNS answer", func(f *fixture) { queryAgent(f, KindDNS).Endpoints["a"] = "10.6.6.6:1" }, []Promise{Answers}},
		{"answer before its request", func(f *fixture) {
			queryAgent(f, KindDNS).Endpoints["b"] = "10.0.0.2:1"
			f.issueCertificate("b", "10.0.0.2:1")
		}, []Promise{Answers}},
		{"Consul answer of another datacenter", func(f *fixture) { queryAgent(f, KindConsul).Datacenter = "other" }, []Promise{Answers}},
		{"DNS answer without a quorum", func(f *fixture) {
			recordOutage(f, func() { f.advanceTime(6 * time.Second); queryAgent(f, KindDNS) })
		}, []Promise{NoQuorum}},
		{"refused DNS query", func(f *fixture) { queryAgent(f, KindDNS).Error = "SERVFAIL" }, []Promise{Availability}},

		{"endpoint that stays", func(f *fixture) { recordPresence(f, KindPresent, false) }, nil},
		{"endpoint that leaves", func(f *fixture) { recordPresence(f, KindPresent, true) }, []Promise{Endpoints}},
		{"endpoint that leaves late", func(f *fixture) { recordPresence(f, KindAbsent, true) }, []Promise{Endpoints}},

		{"recent CRL", func(f *fixture) { repeatCredential(f, maxCRLDelay-time.Second) }, nil},
		{"stale CRL", func(f *fixture) { repeatCredential(f, maxCRLDelay) }, []Promise{Revocation}},
		{"expired credential", func(f *fixture) { event := deliverCredential(f); f.advanceTime(time.Minute); f.repeatEvent(event) }, []Promise{Credentials}},
		{"key of another certificate", func(f *fixture) { deliverCredential(f).PublicKeyInfo = nil }, []Promise{Credentials}},
		{"certificate of another instance", func(f *fixture) { deliverCredential(f).Instance = "b" }, []Promise{Credentials}},
		{"certificate of another issuer", func(f *fixture) { deliverCredential(f).Issuer = "rsa" }, []Promise{Credentials}},
		{"certificate that lasts too long", func(f *fixture) { deliverCredential(f).Lifetime = 10 * time.Second }, []Promise{Credentials}},
		{"receipt of another certificate", func(f *fixture) { deliverCredential(f).Data = deliverCredential(f).Data }, []Promise{Credentials}},
		{"root without a CRL", func(f *fixture) { deliverCredential(f).CRL = nil }, []Promise{Credentials}},
		{"credential outside the log", func(f *fixture) {
			log, eventCount := f.log, len(f.events)
			event := deliverCredential(f)
			f.log, f.events = log, append(f.events[:eventCount], event)
		}, []Promise{Revocation, Credentials}},
	} {
		f := newFixture(t)
		test.modify(f)
		report := requireValue(Check([]*Record{f.readRecord(true)}, Options{}))
		if actual := report.ListViolated(); !slices.Equal(actual, test.expected) {
			report.WriteText(t.Output())
			t.Errorf("%s violates %v, expected %v", test.name, actual, test.expected)
		}
	}
}

func TestTokenIsLoggedSignedAndAsRequested(t *testing.T) {
	key, encodeText := requireValue(rsa.GenerateKey(rand.Reader, 1024)), base64.RawURLEncoding.EncodeToString
	input := "e30." + encodeText([]byte(`{"aud":["db"],"exp":20,"iat":10,"iss":"url","sub":"spiffe://`+testDomain+`/svc/web"}`))
	digest := sha256.Sum256([]byte(input))
	signature := requireValue(rsa.SignPKCS1v15(nil, key, crypto.SHA256, digest[:]))
	logged := loggedIssuances{entries: map[tlog.Hash]entry{digest: {rsa: rsaIssuer{name: "url", modulus: string(key.N.Bytes())}}}}
	for expected, modify := range map[string]func(*checker, *Event){
		"<nil>":                 func(*checker, *Event) {},
		"not in the final log":  func(_ *checker, e *Event) { e.Text = "A" + e.Text },
		"not signed by its key": func(_ *checker, e *Event) { e.Text = input + ".AAAA" },
		"lacks the key":         func(_ *checker, e *Event) { e.Data = []byte("{}") },
		"has the signature":     func(c *checker, _ *Event) { c.Log[0] = signature },
		"svc/web for other":     func(_ *checker, e *Event) { e.Audience = "other" },
		"svc/other for db":      func(_ *checker, e *Event) { e.Service = "other" },
		"valid from 10 to 20": func(c *checker, e *Event) {
			e.Start, c.observations = 21e6, map[Kind][]*observation{KindOutage: {{Event: &Event{End: 30e6}}}}
		},
	} {
		c := &checker{chain: &chain{genesis: genesis{domain: testDomain}}, Options: Options{Log: [][]byte{nil}}}
		event := &Event{Start: 15e6, End: 15e6, Service: "web", Audience: "db", Text: input + "." + encodeText(signature), Data: fmt.Appendf(nil, `{"keys":[{"n":%q}]}`, encodeText(key.N.Bytes()))}
		modify(c, event)
		if err := c.verifyToken(&observation{Event: event}, logged); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}
