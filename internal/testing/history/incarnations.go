package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"
)

// lapseBudget is the number of records that an empty slot expires.
const lapseBudget = 2048

const indexesPerBlock = 64

type incarnation struct {
	id, rank, revision int64
	index              uint64
	host               *host
	process            string
	isDown             bool
	// leases holds those in which it has a registration.
	leases map[*lease]bool
	// isRevised is set if its registrations have changed in this slot without its request.
	isRevised bool
}

type registration struct {
	owner   *incarnation
	address string
	options endpointOptions
	endAge  int64
}

// An incarnationModel is the part of a nameModel that state version 4 adds.
type incarnationModel struct {
	incarnationsByID    map[int64]*incarnation
	incarnationsByIndex map[uint64]*incarnation
	// openBlocks has, for each datacenter, the stack of its blocks with a free index.
	openBlocks map[string][]uint64
	blockCount uint64
	// queue has the adopted and marked incarnations whose endpoints are not all updated. UpdateCount counts those that are.
	queue       map[*incarnation]queuedUpdate
	updateCount int64
	// No registration lapses before nextLapseAge has passed.
	nextLapseAge int64
	// lapseBacklog bounds the lapses that the state has yet to apply. They share a budget with records that the model lacks,
	// so after such a backlog it has the endpoints right, but not the incarnations' revisions and indexes.
	lapseBacklog       int
	hasHadLapseBacklog bool
}

func (d *decoder) readOptionalIncarnation() int64 { return d.readOptionalInt64(0xfe) }

func (d *decoder) readOptionalInt64(marker byte) int64 {
	if !d.readPrefix(marker) {
		return 0
	}
	return d.readInt64()
}

func (d *decoder) readIndexSet() (indexes []uint64) {
	for encoded, next := bytes.NewReader(d.readBytes(12000)), uint64(0); encoded.Len() > 0; {
		distance, _ := binary.ReadUvarint(encoded)
		count, _ := binary.ReadUvarint(encoded)
		for next += distance; count > 0 && len(indexes) < 2000; count, next = count-1, next+1 {
			indexes = append(indexes, next)
		}
	}
	return indexes
}

// findFreeIndex returns the lowest free index of block.
func (m *incarnationModel) findFreeIndex(block uint64) (index uint64, found bool) {
	for index := block * indexesPerBlock; index < (block+1)*indexesPerBlock; index++ {
		if m.incarnationsByIndex[index] == nil {
			return index, true
		}
	}
	return 0, false
}

func (m *incarnationModel) addIncarnation(h *host, process string) *incarnation {
	stack := m.openBlocks[h.datacenter]
	if len(stack) == 0 {
		stack, m.blockCount = []uint64{m.blockCount}, m.blockCount+1
	}
	index, _ := m.findFreeIndex(stack[len(stack)-1])
	added := &incarnation{index: index, host: h, process: process, leases: map[*lease]bool{}}
	m.incarnationsByIndex[index], h.incarnations[process] = added, added
	if _, hasRoom := m.findFreeIndex(stack[len(stack)-1]); !hasRoom {
		stack = stack[:len(stack)-1]
	}
	m.openBlocks[h.datacenter] = stack
	return added
}

func (m *incarnationModel) deleteIncarnation(deleted *incarnation) {
	block, datacenter := deleted.index/indexesPerBlock, deleted.host.datacenter
	if !slices.Contains(m.openBlocks[datacenter], block) {
		m.openBlocks[datacenter] = append(m.openBlocks[datacenter], block)
	}
	delete(m.queue, deleted)
	delete(m.incarnationsByIndex, deleted.index)
	delete(m.incarnationsByID, deleted.id)
	delete(deleted.host.incarnations, deleted.process)
}

// isOnlyLive reports whether i is live, and no other incarnation of its host is.
func (i *incarnation) isOnlyLive() bool {
	for _, other := range i.host.incarnations {
		if other.isDown == (other == i) {
			return false
		}
	}
	return true
}

func (m *incarnationModel) openIncarnation(r *request, author *host, stateVersion uint64) {
	opened := author.incarnations[r.subject]
	if opened == nil {
		opened = m.addIncarnation(author, r.subject)
	} else if stateVersion < 5 || !opened.isOnlyLive() {
		m.queue[opened] = queuedUpdate{position: r.index}
	}
	delete(m.incarnationsByID, opened.id)
	author.hasOpened = true
	opened.id, opened.rank, opened.isDown, author.markIndex = r.index, min(cmp.Or(r.rank, r.index), r.index), false, 0
	m.incarnationsByID[r.index] = opened
}

func (m *incarnationModel) markIncarnationsDown(r *request, age int64, quorum int) {
	for position, index := range r.silentIndexes {
		marked := m.incarnationsByIndex[index]
		if marked != nil && !marked.isDown && marked.id < r.pollSize && r.countVotes(position, age-voteValidity) >= quorum {
			marked.isDown, marked.host.markIndex, m.queue[marked] = true, r.index, queuedUpdate{position: r.index}
		}
	}
}

// deleteRegistrations deletes those for which isDeleted holds, on a request of requester or of no incarnation.
func (l *lease) deleteRegistrations(requester *incarnation, isDeleted func(*registration) bool) {
	l.registrations = slices.DeleteFunc(l.registrations, func(r *registration) bool {
		if !isDeleted(r) {
			return false
		}
		delete(r.owner.leases, l)
		r.owner.isRevised = r.owner.isRevised || r.owner != requester
		return true
	})
}

// clearAddress removes the endpoint, and the address of every registration.
func (l *lease) clearAddress() {
	for _, r := range l.registrations {
		if r.address != "" {
			r.address, r.owner.isRevised = "", true
		}
	}
	l.address, l.shown = "", nil
}

func (r *registration) listPreferences() []int64 {
	preferences := []int64{0, 0, 0, r.owner.rank, r.owner.id}
	for position, holds := range []bool{!r.owner.isDown, r.address != "", r.address != "" && !r.options.isUnhealthy} {
		if holds {
			preferences[position] = 1
		}
	}
	return preferences
}

// showRegistration derives the endpoint from the registrations.
func (l *lease) showRegistration() {
	best := new(registration)
	if len(l.registrations) > 0 {
		best = slices.MaxFunc(l.registrations, func(a, b *registration) int { return slices.Compare(a.listPreferences(), b.listPreferences()) })
	}
	l.deleteRegistrations(nil, func(r *registration) bool { return r != best && r.owner.isDown })
	if best.address != "" {
		l.address, l.endpointOptions, l.standbys, l.isOptional, l.shown = best.address, best.options, nil, false, best.owner
		l.isShownDown = best.owner.isDown
	} else if l.shown != nil {
		l.address, l.shown = "", nil
	}
}

// register applies an Issue or a Register of owner.
func (m *nameModel) register(l *lease, r *request, owner *incarnation, age int64) {
	isUnchanged := owner.leases[l] && len(l.registrations) == 1
	if !owner.leases[l] {
		l.registrations, owner.leases[l] = append(l.registrations, &registration{owner: owner}), true
	}
	own := l.registrations[slices.IndexFunc(l.registrations, func(r *registration) bool { return r.owner == owner })]
	own.endAge = max(own.endAge, age+m.lifetime)
	m.nextLapseAge = min(m.nextLapseAge, own.endAge)
	if r.address != "" {
		isUnchanged = isUnchanged && own.address == r.address && reflect.DeepEqual(own.options, r.options)
		own.address, own.options = r.address, r.options
	} else if own.address != "" && !m.grants[owner.host.group].coversEndpoint(own.address, own.options.aliases) {
		own.address, owner.isRevised, isUnchanged = "", true, false
	}
	if !isUnchanged { // A renewal leaves a queued update to the queue.
		l.showRegistration()
	}
}

func (l *lease) hasCommandEndpoint() bool { return l.address != "" && l.shown == nil && !l.isMonitored }

// isForeignTo reports whether a command has set the endpoint, and owner has no registration.
func (l *lease) isForeignTo(owner *incarnation) bool {
	return l.hasCommandEndpoint() && !owner.leases[l]
}

// deregister applies a Deregister of owner.
func (l *lease) deregister(owner *incarnation, keepsInstance bool, stateVersion uint64) {
	isKept := !keepsInstance && (l.isForeignTo(owner) || stateVersion >= 5 && l.hasCommandEndpoint())
	l.deleteRegistrations(owner, func(r *registration) bool { return r.owner != owner && r.owner.isDown })
	for _, r := range l.registrations {
		if r.owner == owner {
			r.address = ""
		}
	}
	if l.showRegistration(); l.shown == nil && !isKept {
		l.address = ""
	}
}

// releaseRegistration applies a Release of owner, which may be nil, and reports whether the lease stays.
func (l *lease) releaseRegistration(owner *incarnation, stateVersion uint64) (isKept bool) {
	isKept = owner != nil && (l.isForeignTo(owner) || stateVersion >= 5 && l.hasCommandEndpoint())
	l.deleteRegistrations(owner, func(r *registration) bool { return r.owner == owner })
	l.showRegistration()
	return isKept || owner != nil && slices.ContainsFunc(l.registrations, func(r *registration) bool { return !r.owner.isDown })
}

// applyLapses deletes the registrations that end before age.
func (m *nameModel) applyLapses(age int64) {
	updated := map[*lease]bool{}
	if age > m.nextLapseAge {
		m.nextLapseAge = math.MaxInt64
		for _, owner := range m.incarnationsByIndex {
			for l := range owner.leases {
				l.deleteRegistrations(nil, func(r *registration) bool {
					if r.endAge < age {
						updated[l] = true
					} else {
						m.nextLapseAge = min(m.nextLapseAge, r.endAge)
					}
					return r.endAge < age
				})
			}
		}
	}
	cost := 0
	for l := range updated {
		l.showRegistration()
		if cost++; m.slotStateVersion >= 5 {
			cost += max(0, l.optionLeafCount/2-1)
		}
	}
	m.lapseBacklog = max(0, m.lapseBacklog+cost-lapseBudget)
	m.hasHadLapseBacklog = m.hasHadLapseBacklog || m.lapseBacklog > 0
}

// settleIncarnations ends a slot whose first entry is at firstIndex.
func (m *incarnationModel) settleIncarnations(firstIndex int64) {
	var ended []*incarnation
	for _, owner := range m.incarnationsByIndex {
		if owner.isRevised {
			owner.revision, owner.isRevised = firstIndex, false
		}
		if owner.isDown && len(owner.leases) == 0 {
			ended = append(ended, owner)
		}
	}
	for _, owner := range slices.SortedFunc(slices.Values(ended), func(a, b *incarnation) int { return cmp.Compare(a.index, b.index) }) {
		m.deleteIncarnation(owner)
	}
}

func (m *nameModel) listIncarnationLeaves() (leaves []trieLeaf) {
	for id, i := range m.incarnationsByID {
		leaves = append(leaves, newTrieLeaf(instanceName{"_incarnation", strconv.FormatInt(id, 10)}, fmt.Sprint(i.index, i.isDown, i.revision), ""))
	}
	for _, h := range m.hosts {
		if h.markIndex != 0 && !slices.ContainsFunc(slices.Collect(maps.Values(h.incarnations)), func(i *incarnation) bool { return !i.isDown }) {
			leaves = append(leaves, newTrieLeaf(instanceName{"_down", h.name}, h.name, h.datacenter))
		}
	}
	return leaves
}
