package dnsserver

import (
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

// Labels with a fixed meaning.
const (
	serviceLabel  = schema.ServiceZone
	replicaLabel  = "replica"
	staleLabel    = "stale"
	protocolLabel = "_tcp"
	tagLabel      = "tag"
)

// nameServer is the zone's only name server: each host asks its own agent.
const nameServer = "localhost."

// A nameKind classifies a name in the zone by its form alone. The names below <namespace>.ns have the forms of those below svc.
type nameKind uint8

const (
	kindImpossible     nameKind = iota
	kindApex                    // <domain>
	kindNonTerminal             // svc, _tcp.svc, <namespace>.ns, replica and stale
	kindPortParent              // _tcp.<service>.svc, which exists while its service does
	kindEndpoints               // <service>.svc, <instance>.<service>.svc, <tag>.tag.<service>.svc, <member>.replica and <alias>
	kindServiceRecords          // _<service>._tcp.svc and _<port>._tcp.<service>.svc, which have only SRV records
)

// classifyName returns the kind of the name whose labels precede the domain, and its query.
func classifyName(labels []string, staleZone bool) (kind nameKind, query names.Query) {
	if len(labels) == 0 {
		return kindApex, query
	}
	if staleZone && labels[len(labels)-1] == staleLabel {
		query.AllowStale, labels = true, labels[:len(labels)-1]
	}
	if len(labels) == 0 {
		return kindNonTerminal, query
	}
	labels, parent := labels[:len(labels)-1], labels[len(labels)-1]
	var namespace string
	if parent == schema.NamespaceZone && len(labels) > 0 {
		if labels, parent, namespace = labels[:len(labels)-1], serviceLabel, labels[len(labels)-1]; schema.ValidateNamespace(namespace) != nil {
			return kindImpossible, query
		}
	}
	kind = kindEndpoints
	switch {
	case len(labels) == 0 && parent != serviceLabel && parent != replicaLabel:
		query.Service = schema.AliasPrefix + parent
	case parent == serviceLabel && len(labels) == 2 && labels[0] == protocolLabel:
		kind, query.Service = kindPortParent, labels[1]
	case parent == serviceLabel && len(labels) == 3 && labels[1] == protocolLabel && len(labels[0]) > 1 && labels[0][0] == '_':
		kind, query.Service, query.Port = kindServiceRecords, labels[2], labels[0][1:]
	case parent == serviceLabel && len(labels) == 3 && labels[1] == tagLabel:
		query.Service, query.Tag = labels[2], labels[0]
	case parent != serviceLabel && parent != replicaLabel, len(labels) > 2:
		return kindImpossible, query
	case len(labels) == 0, parent == serviceLabel && len(labels) == 1 && labels[0] == protocolLabel:
		return kindNonTerminal, query
	case parent == replicaLabel && len(labels) == 1:
		query.Service = labels[0] + schema.ReplicaSuffix
	case parent == replicaLabel:
		return kindImpossible, query
	case len(labels) == 1:
		query.Service = labels[0]
	case labels[1] == protocolLabel && strings.HasPrefix(labels[0], "_"):
		kind, query.Service = kindServiceRecords, labels[0][1:]
	default:
		query.Service, query.Instance = labels[1], labels[0]
	}
	if parent == serviceLabel && schema.ValidateLabel("service name", query.Service) != nil { // Validate also accepts aliases and reserved services.
		return kindImpossible, query
	}
	if query.Service = schema.JoinService(query.Service, namespace); query.Validate() != nil {
		return kindImpossible, query
	}
	return kind, query
}

// answerQuestion fills in the response, or returns the error of lookup.
func (b *responseBuilder) answerQuestion(lookup names.LookupFunc) error {
	question, apex := b.message.Question[0], b.config.Domain+"."
	isTransfer := question.Qtype == dns.TypeAXFR || question.Qtype == dns.TypeIXFR
	if isTransfer || question.Qclass != dns.ClassINET || !dns.IsSubDomain(apex, question.Name) {
		b.message.Rcode = dns.RcodeRefused
		b.addExtendedError(dns.ExtendedErrorCodeNotAuthoritative, "")
		return nil
	}
	b.message.Authoritative = true
	soa := &dns.SOA{Hdr: makeHeader(apex, dns.TypeSOA), Ns: nameServer, Mbox: "hostmaster." + apex, Serial: 1, Refresh: 1, Retry: 1, Expire: 1}
	labels := dns.SplitDomainName(question.Name)
	switch kind, query := classifyName(labels[:len(labels)-dns.CountLabel(apex)], b.config.StaleZone); kind {
	case kindImpossible:
		b.message.Rcode = dns.RcodeNameError
	case kindNonTerminal:
	case kindApex:
		switch question.Qtype {
		case dns.TypeSOA, dns.TypeANY:
			b.message.Answer = []dns.RR{soa}
		case dns.TypeNS:
			b.message.Answer = []dns.RR{&dns.NS{Hdr: makeHeader(apex, dns.TypeNS), Ns: nameServer}}
		}
	case kindEndpoints, kindServiceRecords, kindPortParent:
		if err := b.answerName(lookup, kind, query); err != nil {
			return err
		}
	}
	if len(b.message.Answer) == 0 {
		b.message.Ns = []dns.RR{soa}
	}
	return nil
}

// answerName answers for a name whose existence depends on query. A service exists while the name of one of its
// instances does, since NXDOMAIN also denies every name below (RFC 8020).
func (b *responseBuilder) answerName(lookup names.LookupFunc, kind nameKind, query names.Query) (err error) {
	lookup = b.trackDependencies(lookup)
	var endpoints []schema.Endpoint
	if kind != kindPortParent {
		endpoints, err = b.lookUpEndpoints(lookup, query)
	}
	exists := len(endpoints) > 0
	if err == nil && !exists && query.Instance == tagLabel { // That name also has the tags below it.
		kind, query.Instance = kindPortParent, ""
	}
	if err == nil && !exists && query.Instance == "" {
		var answer names.Answer
		var isWithdrawn bool
		answer, isWithdrawn, err = lookup.LookUpWithdrawn(query)
		exists = err == nil && len(answer.Endpoints) > 0
		if exists && !isWithdrawn && kind != kindPortParent { // It has gained a member since the first lookup.
			endpoints, err = b.lookUpEndpoints(lookup, query)
		}
	}
	if err == nil { // The name of that alias also has the namespaces below it.
		b.answerEndpoints(kind, b.listTargets(endpoints, query), exists || query.Service == schema.AliasPrefix+schema.NamespaceZone)
	}
	return err
}

// A target is an endpoint in the form that records need.
type target struct {
	// name is the endpoint's own name, or its host if that is not an IP address.
	name      string
	ip        netip.Addr
	port      uint16
	preferred bool
}

// listTargets returns endpoints, those in the local datacenter first.
func (b *responseBuilder) listTargets(endpoints []schema.Endpoint, query names.Query) []target {
	zone := b.config.Domain + "."
	if query.AllowStale {
		zone = staleLabel + "." + zone
	}
	var preferred, others []target
	for _, endpoint := range endpoints {
		host, portText, _ := net.SplitHostPort(endpoint.Address)
		port, err := strconv.ParseUint(portText, 10, 16)
		if err != nil {
			continue
		}
		next := target{port: uint16(port), preferred: b.isLocal(endpoint)}
		next.ip, err = netip.ParseAddr(host)
		if err != nil {
			next.name = host + "."
		} else if member, isReplica := strings.CutSuffix(endpoint.Service, schema.ReplicaSuffix); isReplica {
			next.name = schema.ReplicaDNSName(zone, member)
		} else {
			next.name = schema.InstanceDNSName(zone, endpoint.InstanceName)
			if len(next.name) >= maxNameLength { // schema.MaxDomainLength leaves no room for staleLabel.
				next.name = schema.InstanceDNSName(b.config.Domain+".", endpoint.InstanceName)
			}
		}
		next.ip = next.ip.Unmap()
		if next.preferred {
			preferred = append(preferred, next)
		} else {
			others = append(others, next)
		}
	}
	return append(preferred, others...)
}

func (b *responseBuilder) answerEndpoints(kind nameKind, targets []target, exists bool) {
	question := b.message.Question[0]
	if !exists {
		b.message.Rcode = dns.RcodeNameError
	}
	if b.answer.Stale && !exists {
		b.addExtendedError(dns.ExtendedErrorCodeStaleNXDOMAINAnswer, "")
	} else if b.answer.Stale {
		b.addExtendedError(dns.ExtendedErrorCodeStaleAnswer, "")
	}
	switch {
	case len(targets) == 0:
	case kind == kindEndpoints && !targets[0].ip.IsValid(): // a replica whose address has a host name
		b.message.Answer = []dns.RR{&dns.CNAME{Hdr: makeHeader(question.Name, dns.TypeCNAME), Target: targets[0].name}}
	case question.Qtype == dns.TypeSRV || question.Qtype == dns.TypeANY:
		b.addServiceRecords(targets)
	case kind == kindEndpoints:
		b.addAddressRecords(targets)
	}
}

func (b *responseBuilder) addServiceRecords(targets []target) {
	for _, target := range targets {
		record := &dns.SRV{Hdr: makeHeader(b.message.Question[0].Name, dns.TypeSRV), Weight: 1, Port: target.port, Target: target.name}
		if !target.preferred {
			record.Priority = 1
		}
		b.message.Answer = append(b.message.Answer, record)
		b.message.Extra = append(b.message.Extra, makeAddressRecord(target.name, target.ip))
	}
}

// addAddressRecords adds each distinct address of the question's type, if that is A or AAAA.
func (b *responseBuilder) addAddressRecords(targets []target) {
	question := b.message.Question[0]
	var seen []netip.Addr
	for _, target := range targets {
		if record := makeAddressRecord(question.Name, target.ip); record.Header().Rrtype == question.Qtype && !slices.Contains(seen, target.ip) {
			seen, b.message.Answer = append(seen, target.ip), append(b.message.Answer, record)
			if target.preferred {
				b.preferredCount++
			}
		}
	}
}

func makeAddressRecord(name string, ip netip.Addr) dns.RR {
	if ip.Is4() {
		return &dns.A{Hdr: makeHeader(name, dns.TypeA), A: ip.AsSlice()}
	}
	return &dns.AAAA{Hdr: makeHeader(name, dns.TypeAAAA), AAAA: ip.AsSlice()}
}

// makeHeader leaves the TTL for template.render.
func makeHeader(name string, recordType uint16) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: recordType, Class: dns.ClassINET}
}
