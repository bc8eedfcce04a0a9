package history

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"golang.org/x/mod/sumdb/tlog"
)

// maxExactInstanceCount is the number of instances up to which a batch expires every lease and
// tombstone that is due. With more, a lapsed lease may remain for an unspecified number of batches.
const maxExactInstanceCount = 1024

// instanceRetention is how long the state keeps an instance after its last request, in milliseconds.
const instanceRetention = 3_600_000

// sampleSize is the number of endpoints above which a service of both address families is listed.
const sampleSize = 48

// relayGrant is the element of a grant that makes its hosts relays.
const relayGrant = "_relay"

type host struct {
	name, datacenter, group string
	// downIndex is 0 unless the host is marked down.
	downIndex, lastRequestAge, monitoredRequestAge int64
	senders                                        map[string]sender
	// incarnations is by process. markIndex is that of the last mark of one, unless the host has run since.
	incarnations map[string]*incarnation
	markIndex    int64
	hasOpened    bool
	// instances holds every instance that the host has ever held.
	instances map[instanceName]bool
}

type lease struct {
	service string
	// order and leafOrder are those of an incarnation's leases in the queue.
	order, leafOrder []byte
	// keyOrder is that of the leases of a revoked host, and of the marked endpoints of a name.
	keyOrder string
	// optionLeafCount is the most ports, tags, aliases and chunks of details that it has had.
	optionLeafCount int
	// holder is nil once the lease has ended.
	holder *host
	// address is empty without an endpoint.
	address string
	endpointOptions
	// shown, unless nil, owns the registration that is the endpoint. IsShownDown is its status when that was selected.
	shown         *incarnation
	isShownDown   bool
	registrations []*registration
	standbys      []standby
	endAge        int64
	// isOptional is set if the endpoint may or may not have been removed by a lapse.
	isOptional bool
	// wasReleased lasts until the state forgets the instance, which is after both endAge and retentionEndAge.
	wasReleased     bool
	retentionEndAge int64
}

func (l *lease) endLease() {
	l.deleteRegistrations(nil, func(*registration) bool { return true })
	l.holder, l.address, l.shown = nil, "", nil
	if !l.wasReleased {
		l.endAge = 0
	}
}

// A nameModel derives the endpoints from log entries. Ages are in milliseconds.
type nameModel struct {
	parameters
	incarnationModel
	domain string
	age    int64
	// slotStateVersion is the version at the start of the current slot.
	slotStateVersion uint64
	// revocationListIndex is 0 until a CRL is logged under state version 2 or later.
	revocationListIndex int64
	hosts               map[publicKey]*host
	hostsByName         map[string]*host
	grants              map[string]grant
	tokenGroups         map[publicKey]string
	// leases holds every instance that the log has named, by service and instance.
	leases        map[string]map[string]*lease
	instanceCount int
	// gradualNames has the services and aliases with more than maxMovedEndpoints marked endpoints, from state version 5 on.
	// cachedCounts has those that the requests or the queues of this slot have counted.
	gradualNames, cachedCounts map[string]*statusCounts
	// revokedHosts has, for those that may still have leases, the least number that a slot ends. revokedLeaseCost is what the slot has spent on them.
	revokedHosts     map[*host]int
	revokedLeaseCost int
}

func newNameModel(g genesis) *nameModel {
	return &nameModel{
		parameters: g.parameters, domain: g.domain, hosts: map[publicKey]*host{}, hostsByName: map[string]*host{}, grants: map[string]grant{},
		tokenGroups: map[publicKey]string{}, leases: map[string]map[string]*lease{},
		gradualNames: map[string]*statusCounts{}, cachedCounts: map[string]*statusCounts{}, revokedHosts: map[*host]int{},
		incarnationModel: incarnationModel{
			incarnationsByID: map[int64]*incarnation{}, incarnationsByIndex: map[uint64]*incarnation{}, openBlocks: map[string][]uint64{},
			queue: map[*incarnation]queuedUpdate{},
		},
	}
}

func (m *nameModel) isExact() bool { return m.instanceCount <= maxExactInstanceCount }

// getLease returns the lease of name at the current age.
func (m *nameModel) getLease(name instanceName) *lease {
	if m.leases[name.service] == nil {
		m.leases[name.service] = map[string]*lease{}
	}
	l := m.leases[name.service][name.instance]
	if l == nil {
		l = &lease{service: name.service, order: computeLeaseOrder(name), leafOrder: computeLeafOrder(name), keyOrder: computeKeyOrder(name.service + "/" + name.instance)}
		m.leases[name.service][name.instance] = l
		m.instanceCount++
	}
	if l.endAge < m.age && (l.holder == nil || !m.followsLapseBudget()) {
		if m.isExact() {
			l.endLease()
		}
		l.isOptional, l.wasReleased = true, l.wasReleased && l.retentionEndAge >= m.age
	}
	return l
}

// listLeases returns the leases of holder, which may be nil.
func (m *nameModel) listLeases(holder *host) (leases []*lease) {
	if holder == nil {
		return nil
	}
	for name := range holder.instances {
		if l := m.getLease(name); l.holder == holder {
			leases = append(leases, l)
		}
	}
	return leases
}

func (m *nameModel) hasOptionalEndpoint() bool {
	for _, h := range m.hostsByName {
		if slices.ContainsFunc(m.listLeases(h), func(l *lease) bool { return l.isOptional && l.address != "" }) {
			return true
		}
	}
	return false
}

// applySlot applies s, whose members have the given quorum. It returns an error for an issuer or an extra name outside a grant.
func (m *nameModel) applySlot(s slot, quorum int) (err error) {
	if s.recovery != nil {
		version := max(m.stateVersion, s.recovery.parameters.stateVersion, recoveryStateVersion)
		m.parameters = s.recovery.parameters
		m.stateVersion = version
	}
	isRaised := m.slotStateVersion < 5 && m.stateVersion >= 5
	m.slotStateVersion, m.revokedLeaseCost = m.stateVersion, 0
	clear(m.cachedCounts)
	if isRaised {
		m.findGradualNames()
	}
	leafCount := 0
	if len(m.listDueLeases(s.seal.age)) > 0 {
		leafCount = m.countEndpointLeaves()
	}
	for _, r := range s.requests {
		author := m.hosts[r.author]
		if r.tag == tagIssue || r.tag == tagIssueJWT {
			var granted grant
			if author != nil {
				granted = m.grants[author.group]
			}
			err = errors.Join(err, granted.checkIssue(r, m.domain))
		}
		m.applyEntry(r, author, s.seal.age, quorum)
	}
	m.repeatRevocations(s)
	if m.stateVersion > 1 {
		m.revocationListIndex = max(m.revocationListIndex, s.revocationListIndex)
		if s.withdrawsList() && m.revocationListIndex > 0 {
			m.revocationListIndex = s.size - 1
		}
	}
	if !m.followsLapseBudget() {
		m.applyLapses(s.seal.age)
	} else if s.recovery == nil {
		m.applyBudgetedLapses(s.seal.age, leafCount)
	}
	m.age = s.seal.age
	m.recountLapsedNames()
	if s.recovery == nil {
		m.continueRevocations()
		m.advanceTransitions(s.seal.slot, m.updateQueuedEndpoints(s.size-1))
	}
	m.settleIncarnations(s.size - int64(len(s.entries)))
	return err
}

// applyEntry applies r, whose author is nil unless it is a host.
func (m *nameModel) applyEntry(r *request, author *host, age int64, quorum int) {
	apply := func() {
		if author != nil {
			m.applyHostRequest(r, author, age)
		}
		m.applyRequest(r, age, quorum)
	}
	isRevocation := r.tag == tagRevokeInstance || r.tag == tagRevokeCertificate && !r.keepsInstance
	if !isRevocation && !slices.Contains([]byte{tagIssue, tagRegister, tagDeregister, tagRelease}, byte(r.tag)) {
		apply()
		return
	}
	l := m.getLease(r.name)
	m.changeLease(l, false, apply)
	l.optionLeafCount = max(l.optionLeafCount, r.options.countLeaves())
}

// applyHostRequest applies the effects of r that depend on its author.
func (m *nameModel) applyHostRequest(r *request, author *host, age int64) {
	author.lastRequestAge = age
	m.pruneSenders(author)
	if r.tag == tagMarkHostUp || r.options.isMonitored && r.options.sender == "" {
		if r.seenSize > author.downIndex {
			author.downIndex = 0
		}
		if m.slotStateVersion > 2 {
			author.monitoredRequestAge = age
		}
	}
	switch r.tag {
	case tagIssue, tagRegister:
		l := m.getLease(r.name)
		if l.holder != nil && l.holder != author { // it moves
			l.endLease()
		}
		if l.holder == nil && m.slotStateVersion >= 5 {
			l.endAge = 0
		}
		if owner := m.incarnationsByID[r.incarnation]; owner != nil {
			m.register(l, r, owner, age)
		} else if r.address != "" {
			m.registerEndpoint(l, r, author, age)
		}
		if r.address == "" && l.shown == nil && m.stateVersion > 1 && !m.grants[author.group].coversEndpoint(l.address, l.aliases) {
			l.address = ""
		}
		if r.incarnation == 0 && r.seenSize > author.markIndex {
			author.markIndex = 0
		}
		l.holder, l.endAge, l.retentionEndAge, author.instances[r.name] = author, max(l.endAge, age+m.lifetime), age+instanceRetention, true
	case tagOpenIncarnation:
		isFirst := author.incarnations[r.subject] == nil
		if m.openIncarnation(r, author, m.slotStateVersion); isFirst && r.subject == "agent" {
			m.adoptHostEndpoints(author, m.incarnationsByID[r.index])
		}
	case tagRotateHostKey:
		delete(m.hosts, r.author)
		m.hosts[r.key] = author
	}
	if r.options.sender != "" {
		m.applySenderRequest(r, author, age)
	}
}

func (m *nameModel) applyRequest(r *request, age int64, quorum int) {
	switch r.tag {
	case tagMarkHostsDown:
		m.markHostsDown(r, age, quorum)
	case tagMarkIncarnationsDown:
		m.markIncarnationsDown(r, age, quorum)
	case tagDeregister, tagRelease:
		l, owner := m.getLease(r.name), m.incarnationsByID[r.incarnation]
		switch l.retentionEndAge = age + instanceRetention; {
		case r.tag == tagDeregister && owner != nil:
			l.deregister(owner, r.keepsInstance, m.slotStateVersion)
		case r.tag == tagDeregister:
			l.clearAddress()
		case !l.releaseRegistration(owner, m.slotStateVersion):
			l.wasReleased = true
			l.endLease()
		}
	case tagRevokeCertificate:
		if !r.keepsInstance {
			m.getLease(r.name).clearAddress()
		}
	case tagRevokeInstance:
		m.getLease(r.name).endLease()
	case tagEnroll:
		if m.hosts[r.key] == nil {
			m.hosts[r.key] = &host{name: r.subject, datacenter: r.datacenter, group: m.tokenGroups[r.author], instances: map[instanceName]bool{}, senders: map[string]sender{}, incarnations: map[string]*incarnation{}}
		}
		m.hosts[r.key].lastRequestAge, m.hostsByName[r.subject] = age, m.hosts[r.key]
	case tagCreateToken:
		m.tokenGroups[r.key] = r.subject
	case tagSetGroup, tagDeleteGroup:
		if slices.Contains(m.grants[r.subject].services, relayGrant) && !slices.Contains(r.grant.services, relayGrant) {
			m.removeRelays(r.subject)
		}
		m.grants[r.subject] = r.grant
	case tagRevokeHost, tagRevokeHostAndTokens:
		revoked := m.hostsByName[r.subject]
		maps.DeleteFunc(m.hosts, func(_ publicKey, h *host) bool { return h == revoked })
		m.endRevokedLeases(revoked, 0)
		for _, ended := range m.incarnationsByIndex {
			if ended.host == revoked {
				ended.isDown, m.queue[ended] = true, queuedUpdate{position: r.index}
			}
		}
	case tagSetParameters:
		m.parameters = r.parameters
	}
}

func (m *nameModel) removeRelays(group string) {
	for _, h := range m.hosts {
		if l := m.leases[relayGrant+"."+h.datacenter][h.name]; l != nil && h.group == group {
			m.changeLease(l, false, l.endLease)
		}
	}
}

// verifyAnswer compares a lookup under the current seal with the model, which must have no lapseBacklog.
func (m *nameModel) verifyAnswer(o *observation) error {
	for _, instance := range slices.Sorted(maps.Keys(o.Endpoints)) {
		if m.leases[o.Service][instance] == nil {
			return fmt.Errorf("answer at size %d has instance %s of %s, which the log does not name", o.head.N, instance, o.Service)
		}
	}
	members := m.listMembers(o.Service)
	for _, instance := range slices.Sorted(maps.Keys(m.leases[o.Service])) {
		l := *m.getLease(instanceName{o.Service, instance})
		if members[instance] == nil && l.holder != nil {
			l.address = ""
		}
		if actual := o.Endpoints[instance]; actual != l.address && (actual != "" || !o.Partial && !l.isOptional) {
			return fmt.Errorf("answer at size %d has address %q for instance %s of %s, expected %q", o.head.N, actual, instance, o.Service, l.address)
		}
	}
	return nil
}

type trieLeaf struct {
	key  [32]byte
	hash tlog.Hash
}

func newTrieLeaf(name instanceName, address, datacenter string) trieLeaf {
	return newSectionLeaf(0, "", name, address, datacenter)
}

func newSectionLeaf(kind byte, label string, name instanceName, address, datacenter string) trieLeaf {
	subtree, id, section := name.service, name.instance, ""
	if kind != 0 {
		subtree, section = fmt.Sprintf("%s/%d/%s", name.service, kind, label), string([]byte{kind, byte(len(label))})+label
	}
	if kind == sectionAlias || kind == sectionLocalAlias {
		subtree, id = "@"+label, name.service+"/"+name.instance
	}
	if kind == sectionDetails {
		id += "/" + address[:1]
	}
	service, instance := sha256.Sum256([]byte(subtree)), sha256.Sum256([]byte(id))
	key := slices.Concat(service[:16], instance[:16])
	input := slices.Concat([]byte{0}, key, []byte{1})
	for _, field := range []string{name.service, name.instance, address, datacenter} {
		input = append(append(input, byte(len(field))), field...)
	}
	return trieLeaf{[32]byte(key), sha256.Sum256(append(input, section...))}
}

// verifyRoot compares the name root of s, the last slot applied, with the model's.
func (m *nameModel) verifyRoot(s slot, members *membership) error {
	if root := m.computeRoot(members); root != s.seal.nameRoot {
		return fmt.Errorf("seal at index %d has name root %v, expected %v from the entries", s.size-1, s.seal.nameRoot, root)
	}
	return nil
}

// computeRoot returns the name root for the model's endpoints and those of members.
func (m *nameModel) computeRoot(members *membership) tlog.Hash {
	leaves := slices.Concat(m.listDownLeaves(), m.listIncarnationLeaves(), m.listAliasLeaves())
	for _, member := range members.members {
		leaves = append(leaves, newTrieLeaf(instanceName{member.name + ".replica", member.name}, member.address, member.datacenter))
	}
	if m.revocationListIndex > 0 {
		leaves = append(leaves, newTrieLeaf(instanceName{"_crl", ""}, strconv.FormatInt(m.revocationListIndex, 10), ""))
	}
	for service := range m.leases {
		leaves = append(leaves, m.listServiceLeaves(service)...)
	}
	slices.SortFunc(leaves, func(a, b trieLeaf) int { return bytes.Compare(a.key[:], b.key[:]) })
	return hashTrie(slices.CompactFunc(leaves, func(a, b trieLeaf) bool { return a.key == b.key }))
}

// hashTrie returns the root of a crit-bit trie. The keys of leaves ascend strictly.
func hashTrie(leaves []trieLeaf) tlog.Hash {
	switch len(leaves) {
	case 0:
		return tlog.Hash{}
	case 1:
		return leaves[0].hash
	}
	var prefix [32]byte
	depth := 0
	getBit := func(leaf trieLeaf) byte { return leaf.key[depth/8] & (0x80 >> (depth % 8)) }
	for ; getBit(leaves[0]) == getBit(leaves[len(leaves)-1]); depth++ {
		prefix[depth/8] |= getBit(leaves[0])
	}
	leftCount := slices.IndexFunc(leaves, func(leaf trieLeaf) bool { return getBit(leaf) != 0 })
	left, right := hashTrie(leaves[:leftCount]), hashTrie(leaves[leftCount:])
	leafCount := binary.BigEndian.AppendUint32(nil, uint32(len(leaves)))
	return sha256.Sum256(slices.Concat([]byte{1}, prefix[:], []byte{byte(depth)}, leafCount, left[:], right[:]))
}
