package main

import "fmt"

// The correct members are a, b, c and d. A replacement swaps c and d.
const (
	memberCount      = 4
	firstMembership  = membershipSet(1)
	secondMembership = membershipSet(2)
	bothMemberships  = firstMembership | secondMembership
)

// A memberSet has one bit for each correct member.
type memberSet uint8

func (s memberSet) contains(index int) bool { return s>>index&1 == 1 }

type membershipSet uint8

func (s membershipSet) getMembers() memberSet {
	return [...]memberSet{firstMembership: 0b0111, secondMembership: 0b1011, bothMemberships: 0b1111}[s]
}

// An objectID is the index of a tree or an epoch in its model.
type objectID uint16

// An entryKind is 'e' for an entry that changes no control record, or one of the constants.
type entryKind byte

const (
	// A controlEntry changes the control record and replaces every share. A boundaryEntry also replaces every
	// signing key, or a member, and ends the epoch.
	controlEntry  entryKind = 'C'
	boundaryEntry entryKind = 'B'
	paddingEntry  entryKind = '_'
	recoveryEntry entryKind = 'R'
	forgedEntry   entryKind = 'X'
)

// A tree is a log. Trees are interned, so equal logs are one pointer.
type tree struct {
	treeKey
	id   objectID
	size int8
	// control is the tree whose last entry has created the control record in force.
	control *tree
	// These describe the control record if control is this tree.
	previousControl *tree
	controlCount    int
	membership      membershipSet
	// boundary is the control record that has last changed the members or their keys.
	boundary *tree
}

type treeKey struct {
	prefix *tree
	kind   entryKind
	// epoch has appended the last entry.
	epoch *epoch
}

func (t *tree) contains(prefix *tree) bool {
	for t.size > prefix.size {
		t = t.prefix
	}
	return t == prefix
}

// followsControl reports whether the control record t is earlier or results from it.
func (t *tree) followsControl(earlier *tree) bool {
	for t.controlCount > earlier.controlCount {
		t = t.previousControl
	}
	return t == earlier
}

func (t *tree) String() string {
	if t.prefix == nil {
		return ""
	}
	return t.prefix.String() + string(t.kind)
}

// A link is what the admins and the members sign in a recovery. For an ordinary link only parent, kept and control are set.
type link struct {
	parent     *epoch
	generation int8
	kept       *tree
	// maxSize exceeds the size of kept only with acceptsLoss.
	maxSize     int8
	acceptsLoss bool
	control     *tree
	controlSize int8
	// otherMemberships must sign besides those of parent and control.
	otherMemberships membershipSet
}

// An epoch is an epoch chain, named by its last link. Epochs are interned.
type epoch struct {
	link
	id         objectID
	depth      int
	isRecovery bool
	// chainGeneration is the generation of the last recovery link.
	chainGeneration int8
	start           *tree
	// trees are those that the members of the epoch may cosign, in order.
	trees []*tree
	// proposals caches listProposals.
	proposals []*epoch
}

func (e *epoch) extends(ancestor *epoch) bool {
	for e.depth > ancestor.depth {
		e = e.parent
	}
	return e == ancestor
}

// isPreferredTo is the order in which members and clients replace their chain.
func (e *epoch) isPreferredTo(other *epoch) bool {
	return e.chainGeneration > other.chainGeneration || e.depth > other.depth && e.extends(other)
}

// retains reports whether no link of e has dropped t, which is a tree of an epoch in e.
func (e *epoch) retains(t *tree) bool {
	return t.epoch == e || e.start.contains(t)
}

// getLastRecovery returns the first epoch of the generation of e.
func (e *epoch) getLastRecovery() *epoch {
	for !e.isRecovery && e.parent != nil {
		e = e.parent
	}
	return e
}

func (e *epoch) String() string {
	switch {
	case e.parent == nil:
		return "genesis"
	case !e.isRecovery:
		return e.parent.String() + "/boundary"
	}
	terms := fmt.Sprintf("keeps %q, control %q at %d", e.kept, e.control, e.controlSize)
	if e.acceptsLoss {
		terms += fmt.Sprintf(", loss to size %d", e.maxSize)
	}
	if e.otherMemberships != 0 {
		terms += ", both memberships"
	}
	return fmt.Sprintf("%s/g%d(%s)", e.parent, e.generation, terms)
}

// A model interns the trees and epochs of one search.
type model struct {
	bounds
	variant variant
	genesis *epoch
	// trees and epochs are indexed by objectID, and exactly one of them has an object at each index.
	trees        []*tree
	epochs       []*epoch
	treesByKey   map[treeKey]*tree
	epochsByLink map[link]*epoch
}

func newModel(b bounds, v variant) *model {
	m := &model{bounds: b, variant: v, treesByKey: map[treeKey]*tree{}, epochsByLink: map[link]*epoch{}}
	start := &tree{membership: firstMembership}
	m.genesis = &epoch{link: link{control: start}, start: start}
	m.genesis.id, start.id = m.addObject(nil, m.genesis), m.addObject(start, nil)
	start.epoch, start.control, start.boundary = m.genesis, start, start
	m.decideEntries(m.genesis, b.firstEntries)
	return m
}

func (m *model) addObject(t *tree, e *epoch) objectID {
	if len(m.trees) == 1<<16 {
		panic("the bounds allow more than 65,536 trees and epochs")
	}
	m.trees, m.epochs = append(m.trees, t), append(m.epochs, e)
	return objectID(len(m.trees) - 1)
}

func (m *model) appendEntry(prefix *tree, kind entryKind, e *epoch) *tree {
	key := treeKey{prefix, kind, e}
	if t := m.treesByKey[key]; t != nil {
		return t
	}
	t := &tree{treeKey: key, size: prefix.size + 1, control: prefix.control}
	switch kind {
	case recoveryEntry:
		t.control = e.control
	case controlEntry, boundaryEntry:
		t.control, t.previousControl, t.controlCount, t.membership = t, prefix.control, prefix.control.controlCount+1, prefix.control.membership
		if t.boundary = prefix.control.boundary; kind == boundaryEntry {
			t.boundary = t
		}
		if kind == boundaryEntry && m.replacesMember {
			t.membership ^= bothMemberships
		}
	default:
	}
	t.id, m.treesByKey[key] = m.addObject(t, nil), t
	return t
}

func (m *model) decideEntries(e *epoch, kinds string) {
	t := e.start
	for _, kind := range []entryKind(kinds) {
		if kind != boundaryEntry || e.depth < m.linkCount {
			t = m.appendEntry(t, kind, e)
			e.trees = append(e.trees, t)
		}
	}
}

func (m *model) getNextEpoch(boundary *tree) *epoch {
	return m.getEpoch(link{parent: boundary.epoch, kept: boundary, control: boundary})
}

func (m *model) getEpoch(l link) *epoch {
	if e := m.epochsByLink[l]; e != nil {
		return e
	}
	e := &epoch{link: l, depth: l.parent.depth + 1, isRecovery: l.generation > 0, chainGeneration: max(l.generation, l.parent.chainGeneration), start: l.kept}
	e.id, m.epochsByLink[l] = m.addObject(nil, e), e
	if !e.isRecovery {
		m.decideEntries(e, m.rotatedEntries)
		return e
	}
	for e.start.size < l.maxSize {
		e.start = m.appendEntry(e.start, paddingEntry, e)
	}
	e.start = m.appendEntry(e.start, recoveryEntry, e)
	e.trees = append(e.trees, e.start)
	if e.depth < m.linkCount {
		m.decideEntries(e, m.recoveredEntries)
	}
	return e
}
