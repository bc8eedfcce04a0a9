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

// The kinds other than Members exist from state version 2 on, and those after Alias from version 4 on.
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
	// LocalPort and LocalAlias hold those of Port and Alias by datacenter, if the service or alias has more than SampleSize
	// members. Their Label is the port or alias, a slash and the datacenter.
	LocalPort
	LocalAlias
	// Tag holds the members that have the tag Label, and LocalTag is to it what LocalPort is to Port.
	LocalTag
	Tag
	// Details holds the EndpointDetails of the members and the withdrawn endpoints that have labels, each DownFlag, and the leaf of MakeUnavailabilityLeaf.
	Details
)

// A Section is one of the subtrees of a service.
type Section struct {
	Kind  SectionKind
	Label string
}

func codeSection(c *wire.Codec, s *Section) {
	wire.Uint8(c, &s.Kind)
	c.String(&s.Label, 2*schema.MaxLabelLength+1)
}

// GetLocal returns the section with the endpoints of s that are in datacenter. The kind of s is Members, Port, Alias or Tag.
func (s Section) GetLocal(datacenter string) Section {
	switch s.Kind {
	case Port:
		return Section{LocalPort, s.Label + "/" + datacenter}
	case Tag:
		return Section{LocalTag, s.Label + "/" + datacenter}
	case Alias:
		return Section{LocalAlias, s.Label + "/" + datacenter}
	default:
		return Section{Local, datacenter}
	}
}

// SplitLocal is the inverse of GetLocal. It returns s and no datacenter for a section of another kind.
func (s Section) SplitLocal() (whole Section, datacenter string) {
	label, datacenter, _ := strings.Cut(s.Label, "/")
	switch s.Kind {
	case Local:
		return Section{}, s.Label
	case LocalPort:
		return Section{Port, label}, datacenter
	case LocalTag:
		return Section{Tag, label}, datacenter
	case LocalAlias:
		return Section{Alias, label}, datacenter
	default:
		return s, ""
	}
}

func (k SectionKind) isOfAlias() bool { return k == Alias || k == LocalAlias }

// appendSubtreeName appends what takes the place of the service name in the keys of a section.
func appendSubtreeName[T string | []byte](output []byte, service T, kind SectionKind, label T) []byte {
	switch {
	case kind == Members:
		return append(output, service...)
	case kind.isOfAlias():
		return append(append(output, schema.AliasPrefix...), label...)
	default:
		return append(append(append(output, service...), '/', '0'+byte(kind), '/'), label...)
	}
}

// GetSubtreeName returns what takes the place of the service name in the section's keys.
func (s Section) GetSubtreeName(service string) string {
	if s.Kind == Members {
		return service
	}
	return string(appendSubtreeName(nil, service, s.Kind, s.Label))
}

func computeKey[T string | []byte](service, instance, address T, kind SectionKind, label T) trie.Key {
	var buffers [2][256]byte
	qualified := buffers[1][:0]
	if kind.isOfAlias() {
		qualified = append(append(qualified, service...), '/')
	}
	if qualified = append(qualified, instance...); kind == Details && len(address) > 0 {
		qualified = append(qualified, '/', address[0])
	}
	return hashName(appendSubtreeName(buffers[0][:0], service, kind, label), qualified)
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
	return computeKey(l.Service, l.Instance, l.Address, l.Section.Kind, l.Section.Label)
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
