package nametrie

import (
	"encoding/hex"
	"strings"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A SectionKind is part of the format: never renumber the kinds.
type SectionKind uint8

// The kinds other than Members exist from state version 2 on.
const (
	// Members holds the endpoints that a lookup of the service returns.
	Members SectionKind = iota
	// Withdrawn holds the other endpoints, which only a lookup of the instance returns.
	Withdrawn
	// Port holds the members that have the named port Label, with that port in their address.
	Port
	// Local holds the members in the datacenter Label, if the service has more than SampleSize members.
	Local
	// Alias holds the endpoints of all services that a lookup of the alias Label returns.
	Alias
)

// A Section is one of the subtrees of a service.
type Section struct {
	Kind  SectionKind
	Label string
}

func codeSection(c *wire.Codec, s *Section) {
	wire.Uint8(c, &s.Kind)
	c.String(&s.Label, schema.MaxLabelLength)
}

// GetSubtreeName returns what takes the place of the service name in the section's keys.
func (s Section) GetSubtreeName(service string) string {
	switch s.Kind {
	case Members:
		return service
	case Alias:
		return schema.AliasPrefix + s.Label
	default:
		return service + "/" + string('0'+rune(s.Kind)) + "/" + s.Label
	}
}

// A Leaf is a value of the name trie. One in Members has the encoding of its Endpoint. A resolver of the first
// release cannot decode any other, and skips it.
type Leaf struct {
	schema.Endpoint
	Section Section
}

// Wire implements the canonical encoding.
func (l *Leaf) Wire(c *wire.Codec) {
	l.Endpoint.Wire(c)
	wire.Extension(c, &l.Section, codeSection)
}

// ParseLeaf decodes a value of the trie. The fields of the result are substrings of value.
func ParseLeaf(value string) (leaf Leaf, ok bool) {
	rest, ok := strings.CutPrefix(value, string(rune(schema.FormatVersion)))
	readField := func() (field string) {
		if ok = ok && len(rest) > 0 && len(rest) > int(rest[0]); ok {
			field, rest = rest[1:][:rest[0]], rest[1:][rest[0]:]
		}
		return field
	}
	leaf.Service, leaf.Instance, leaf.Address, leaf.Datacenter = readField(), readField(), readField(), readField()
	if rest != "" {
		leaf.Section.Kind, rest = SectionKind(rest[0]), rest[1:]
		leaf.Section.Label = readField()
	}
	return leaf, ok && rest == ""
}

// GetKey returns the leaf's key.
func (l *Leaf) GetKey() trie.Key {
	name := schema.InstanceName{Service: l.Section.GetSubtreeName(l.Service), Instance: l.Instance}
	if l.Section.Kind == Alias {
		name.Instance = l.String()
	}
	return Key(name)
}

// DownHostService is the reserved service whose instances are the hosts that are marked down.
const DownHostService = "_down"

// GetDownHostName returns the name in DownHostService of the host with key.
func GetDownHostName(key schema.PublicKey) schema.InstanceName {
	return schema.InstanceName{Service: DownHostService, Instance: hex.EncodeToString(key[:16])}
}

// GetDownSenderName is GetDownHostName for one sender of that host.
func GetDownSenderName(key schema.PublicKey, sender schema.SenderID) schema.InstanceName {
	name := GetDownHostName(key)
	if sender != 0 {
		name.Instance += "-" + sender.String()
	}
	return name
}
