package history

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// The kinds of the sections of a service, beside its members.
const (
	sectionWithdrawn = iota + 1
	sectionPort
	sectionLocal
	sectionAlias
	sectionLocalPort
	sectionLocalAlias
	sectionLocalTag
	sectionTag
	sectionDetails
)

var selectableTag = regexp.MustCompile(`^[A-Za-z0-9]([A-Za-z0-9-]{0,61}[A-Za-z0-9])?$`)

// voteValidity is in milliseconds.
const voteValidity = 30_000

type namedPort struct {
	name   string
	number uint64
}

type endpointOptions struct {
	sender                   string
	isMonitored, isUnhealthy bool
	ports                    []namedPort
	aliases                  []string
	isAliasSubject           bool
	// tags holds those that have a section.
	tags []string
	// labels is the encoding of the tags and the metadata, or empty.
	labels string
}

// countLeaves bounds the leaves that o adds to an endpoint of a small service.
func (o *endpointOptions) countLeaves() int {
	count := len(o.ports) + len(o.tags) + len(o.aliases)
	if o.labels != "" {
		count += 2 + len(o.labels)/254
	}
	return count
}

func (d *decoder) readNameAndOptions() (instanceName, endpointOptions) {
	if name := d.readInstanceName(); name != (instanceName{service: "+"}) {
		return name, endpointOptions{}
	}
	readPort := func(d *decoder) namedPort { return namedPort{d.readLabel(), d.readUnsigned(2)} }
	options := endpointOptions{sender: d.readOptionalSenderID()}
	if start, hasLabels := bytes.CutPrefix(d.input, []byte{0xfe}); hasLabels {
		d.input = start
		for _, tag := range readList(d, 64, func(d *decoder) string { return d.readString(8192) }) {
			if selectableTag.MatchString(tag) && !slices.Contains(options.tags, strings.ToLower(tag)) {
				options.tags = append(options.tags, strings.ToLower(tag))
			}
		}
		for range readList(d, 72, func(d *decoder) string { return d.readString(128) }) {
			d.readString(8192)
		}
		options.labels = string(start[:len(start)-len(d.input)])
	}
	options.isMonitored, options.isUnhealthy = d.readPresence(), d.readPresence()
	options.ports, options.aliases, options.isAliasSubject = readList(d, 8, readPort), readList(d, 8, (*decoder).readLabel), d.readPresence()
	return d.readInstanceName(), options
}

type silenceVote struct {
	age    int64
	bitmap []byte
}

func (d *decoder) readSilenceVote() (vote silenceVote) {
	_, vote.age, vote.bitmap, _ = d.readFixed(2), d.readInt64(), d.readBytes(250), d.readSignature()
	return vote
}

// countVotes counts those after minAge that name the element of the poll at position.
func (r *request) countVotes(position int, minAge int64) (count int) {
	for _, vote := range r.votes {
		if vote.age > minAge && position/8 < len(vote.bitmap) && vote.bitmap[position/8]&(1<<(position%8)) != 0 {
			count++
		}
	}
	return count
}

// listMembers returns the leases that a lookup of service gives, by instance.
func (m *nameModel) listMembers(service string) map[string]*lease {
	leases := map[string]*lease{}
	for instance := range m.leases[service] {
		leases[instance] = m.getLease(instanceName{service, instance})
	}
	return selectMembers(leases, m.gradualNames[service])
}

func (m *nameModel) listAliasLeaves() (leaves []trieLeaf) {
	leasesByAlias := map[string]map[instanceName]*lease{}
	for service, leases := range m.leases {
		for instance, l := range leases {
			for _, alias := range l.aliases {
				if leasesByAlias[alias] == nil {
					leasesByAlias[alias] = map[instanceName]*lease{}
				}
				name := instanceName{service, instance}
				leasesByAlias[alias][name] = m.getLease(name)
			}
		}
	}
	for alias, leases := range leasesByAlias {
		members := selectMembers(leases, m.gradualNames["@"+alias])
		leaves = append(leaves, listUnavailabilityLeaves(m.stateVersion, alias, leases)...)
		for name, l := range members {
			leaves = append(leaves, newSectionLeaf(sectionAlias, alias, name, l.address, l.holder.datacenter))
			if m.stateVersion > 3 && len(members) > sampleSize {
				leaves = append(leaves, newSectionLeaf(sectionLocalAlias, alias+"/"+l.holder.datacenter, name, l.address, l.holder.datacenter))
			}
		}
	}
	return leaves
}

// listUnavailabilityLeaves returns one leaf if the leases of alias have endpoints, and no live one.
func listUnavailabilityLeaves(stateVersion uint64, alias string, leases map[instanceName]*lease) (leaves []trieLeaf) {
	for _, l := range leases {
		switch {
		case stateVersion < 5 || l.address == "" || l.holder == nil:
		case !l.isUnhealthy && !l.isDown():
			return nil
		case leaves == nil:
			leaves = []trieLeaf{newSectionLeaf(sectionDetails, "", instanceName{"@" + alias, ""}, "\x00\x00\x00\x00", "")}
		}
	}
	return leaves
}

// selectMembers returns the members among the leases of one service or alias. Gradual is its element of gradualNames, or nil.
func selectMembers[Instance comparable](leases map[Instance]*lease, gradual *statusCounts) map[Instance]*lease {
	up, down := map[Instance]*lease{}, map[Instance]*lease{}
	for instance, l := range leases {
		switch {
		case l.address == "" || l.holder == nil || l.isUnhealthy:
		case !l.isDown():
			up[instance] = l
		case gradual == nil || l.keyOrder < gradual.keptEnd:
			down[instance] = l
		}
	}
	if len(up) == 0 || gradual != nil {
		maps.Copy(up, down)
	}
	return up
}

// hasDownFlag takes a member of a service.
func (m *nameModel) hasDownFlag(l *lease) bool { return m.stateVersion >= 5 && l.isDown() }

func (m *nameModel) listServiceLeaves(service string) (leaves []trieLeaf) {
	members, ipv6Count := m.listMembers(service), 0
	isLarge := m.stateVersion > 1 && len(members) > sampleSize
	for instance, l := range m.leases[service] {
		name := instanceName{service, instance}
		for _, chunk := range l.listDetailChunks() {
			leaves = append(leaves, newSectionLeaf(sectionDetails, "", name, chunk, l.holder.datacenter))
		}
		if members[instance] == nil {
			if l.address != "" && l.holder != nil {
				leaves = append(leaves, newSectionLeaf(sectionWithdrawn, "", name, l.address, l.holder.datacenter))
			}
			continue
		}
		leaves = append(leaves, newTrieLeaf(name, l.address, l.holder.datacenter))
		if m.hasDownFlag(l) {
			leaves = append(leaves, newSectionLeaf(sectionDetails, "", name, "\xff", l.holder.datacenter))
		}
		if isLarge {
			leaves = append(leaves, newSectionLeaf(sectionLocal, l.holder.datacenter, name, l.address, l.holder.datacenter))
		}
		for _, tag := range l.tags {
			if leaves = append(leaves, newSectionLeaf(sectionTag, tag, name, l.address, l.holder.datacenter)); isLarge {
				leaves = append(leaves, newSectionLeaf(sectionLocalTag, tag+"/"+l.holder.datacenter, name, l.address, l.holder.datacenter))
			}
		}
		for _, port := range l.ports {
			address := fmt.Sprint(l.address[:strings.LastIndex(l.address, ":")+1], port.number)
			leaves = append(leaves, newSectionLeaf(sectionPort, port.name, name, address, l.holder.datacenter))
			if isLarge && m.stateVersion > 3 {
				leaves = append(leaves, newSectionLeaf(sectionLocalPort, port.name+"/"+l.holder.datacenter, name, address, l.holder.datacenter))
			}
		}
		if l.address[0] == '[' {
			ipv6Count++
		}
	}
	if isLarge && ipv6Count > 0 && ipv6Count < len(members) {
		if digest := sha256.Sum256([]byte(service)); len(service) > 63 {
			service = "#" + hex.EncodeToString(digest[:31])
		}
		leaves = append(leaves, newTrieLeaf(instanceName{"_dual-stack", service}, "", ""))
	}
	return leaves
}

// listDetailChunks returns the addresses of the leaves of l in sectionDetails.
func (l *lease) listDetailChunks() (chunks []string) {
	if l.address == "" || l.holder == nil || l.labels == "" {
		return nil
	}
	for chunk := range slices.Chunk(slices.Concat([]byte{byte(len(l.holder.name))}, []byte(l.holder.name), []byte(l.labels)), 254) {
		chunks = append(chunks, string(append([]byte{byte(len(chunks))}, chunk...)))
	}
	return chunks
}
