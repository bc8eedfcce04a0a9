package delta

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

const (
	// PageSize is the number of leaves in every page but the last, unless the mirror limits its length. They take about 700 kB without labels.
	PageSize = 1 << 15
	// A page grows by pageStepSize leaves at a time, which divides PageSize.
	pageStepSize = 64
	// MaxChanges bounds the changes of one update of a Mirror, and so the time that a forged one can take.
	MaxChanges = 1 << 19
	// maxUnverifiedChanges bounds those for which a Mirror builds nodes before it has checked the root.
	maxUnverifiedChanges = 1 << 12

	// A change takes changeCost bytes beside its value, for its path. Those that a later step of their update undoes may cost maxExcessCost more than its net changes.
	changeCost, maxExcessCost = 1 << 10, 512 << 10
)

// A Mirror is a verified copy of every leaf of one version of the name trie or, until it is complete, of those up to some key.
type Mirror struct {
	Trie       trie.Trie
	IsComplete bool
	// Sample is that of VisitValues.
	Sample Sample
	// PageLength, unless 0, is the length of the values from which the next page may end before PageSize.
	PageLength int
}

// GetLastKey returns the highest key in the Mirror, or nil if it is empty.
func (m *Mirror) GetLastKey() *trie.Key {
	n := m.Trie.RootNode()
	if n.IsZero() {
		return nil
	}
	for !n.IsLeaf() {
		n = n.Child(1)
	}
	return new(n.Key())
}

// FindSubtree implements Source.
func (m *Mirror) FindSubtree(prefix trie.Prefix) (subtree Subtree, isProven bool) {
	leaves := m.Trie.Subtree(prefix)
	return Subtree{leaves.Root(), leaves.Len()}, m.IsComplete
}

// VisitValues implements Source.
func (m *Mirror) VisitValues(selector Selector, visit func(value []byte)) (isProven bool) {
	leaves := m.Trie.Subtree(selector.Prefix)
	var value []byte
	visitWindow(leaves.RootNode(), m.Sample.getWindow(selector, leaves.Len(), 0), func(leaf trie.Node) {
		value = leaf.AppendValue(value[:0])
		visit(value)
	})
	return m.IsComplete
}

func visitWindow(n trie.Node, w window, visit func(leaf trie.Node)) {
	switch {
	case w.length == 0:
	case n.IsLeaf():
		visit(n)
	default:
		left, right := w.split(n.Child(0).LeafCount(), n.LeafCount())
		visitWindow(n.Child(0), left, visit)
		visitWindow(n.Child(1), right, visit)
	}
}

// Changes turn one version of the trie into another.
type Changes struct {
	Deleted []trie.Key
	// Values holds SetCount leaves, each packed against the one before.
	Values   []byte
	SetCount uint32
}

// Wire implements the canonical encoding.
func (c *Changes) Wire(codec *wire.Codec) {
	wire.Slice(codec, &c.Deleted, MaxChanges, func(codec *wire.Codec, key *trie.Key) { codec.Fixed(key[:]) })
	codec.Bytes(&c.Values, maxValueLength)
	wire.Uint32(codec, &c.SetCount)
}

// Count returns the number of changed keys.
func (c *Changes) Count() int { return len(c.Deleted) + int(c.SetCount) }

type changeWriter struct {
	Changes
	reference, buffer []byte
}

func (w *changeWriter) setLeaf(leaf trie.Node) {
	value := leaf.AppendValue(w.buffer[:0])
	w.Values, w.SetCount = nameCodec.AppendPacked(w.Values, value, w.reference), w.SetCount+1
	w.reference, w.buffer = value, w.reference
}

// ListChanges returns the changes from base to next, or more than MaxChanges of them.
func ListChanges(base, next trie.Trie) Changes {
	var w changeWriter
	for oldLeaf, leaf := range next.Differences(base) {
		if leaf.IsZero() {
			w.Deleted = append(w.Deleted, oldLeaf.Key())
		} else {
			w.setLeaf(leaf)
		}
		if w.Count() > MaxChanges {
			break
		}
	}
	return w.Changes
}

// A Page holds the leaves that follow some key, up to PageSize.
type Page struct {
	Leaves Changes
	// Rest holds the subtrees that follow the last leaf, from the root down.
	Rest []restSubtree
}

type restSubtree struct {
	// depth is that of its parent.
	depth     uint8
	leafCount uint32
	hash      schema.Hash
}

func (s *restSubtree) Wire(c *wire.Codec) {
	wire.Uint8(c, &s.depth)
	wire.Uint32(c, &s.leafCount)
	s.hash.Wire(c)
}

// Wire implements the canonical encoding.
func (p *Page) Wire(c *wire.Codec) {
	p.Leaves.Wire(c)
	wire.List(c, &p.Rest, trie.KeyBits)
}

// ProvePage returns the Page of names that follows the key after, or the first if that is nil. PageLength is that of the Mirror.
func ProvePage(names trie.Trie, after *trie.Key, pageLength int) *Page {
	var w changeWriter
	n, start := names.RootNode(), 0
	if after != nil && !n.IsZero() {
		start = countKeysUpTo(n, after)
	}
	end := start
	for end < min(start+PageSize, names.Len()) && (pageLength == 0 || len(w.Values) < pageLength) {
		count := min(pageStepSize, names.Len()-end)
		visitWindow(n, window{int32(end), int32(count)}, w.setLeaf)
		end += count
	}
	page := &Page{Leaves: w.Changes}
	for rank := end - 1; rank >= 0 && !n.IsLeaf(); {
		if left, right := n.Child(0), n.Child(1); rank < left.LeafCount() {
			page.Rest, n = append(page.Rest, restSubtree{uint8(n.Depth()), uint32(right.LeafCount()), right.Hash()}), left
		} else {
			rank, n = rank-left.LeafCount(), right
		}
	}
	return page
}

// countKeysUpTo returns the number of keys below n that do not exceed last.
func countKeysUpTo(n trie.Node, last *trie.Key) (count int) {
	for {
		key := n.Key()
		switch isInside := !n.IsLeaf() && countCommonBits(&key, last) >= n.Depth(); {
		case !isInside && bytes.Compare(key[:], last[:]) <= 0:
			return count + n.LeafCount()
		case !isInside:
			return count
		case getBit(last, n.Depth()) == 1:
			count, n = count+n.Child(0).LeafCount(), n.Child(1)
		default:
			n = n.Child(0)
		}
	}
}

// Apply applies untrusted steps to m and then, unless m is complete, page. It returns the Mirror that has root, or an error.
// OnStep, unless nil, gets the result of each step of a complete Mirror, which only its own root authenticates. It gets none
// if most changes cancel, since a liar could make the caller retain any amount of those.
func (m *Mirror) Apply(steps []*Changes, page *Page, root schema.Hash, onStep func(trie.Trie)) (*Mirror, error) {
	changeCount := 0
	for _, changes := range steps {
		changeCount += changes.Count()
	}
	switch {
	case changeCount > MaxChanges:
		return nil, fmt.Errorf("update of a mirror has more than %d changes", MaxChanges)
	case m.IsComplete != (page == nil):
		return nil, errors.New("update has a page although the mirror is complete, or none although it is not")
	case page == nil:
		page = new(Page)
	case page.Leaves.Count() > PageSize || len(page.Rest) > 0 && page.Leaves.SetCount < PageSize && (m.PageLength == 0 || len(page.Leaves.Values) < m.PageLength):
		return nil, fmt.Errorf("page has %d leaves, expected %d unless it is the last", page.Leaves.Count(), PageSize)
	}
	if changeCount += page.Leaves.Count(); changeCount > maxUnverifiedChanges {
		netCount, err := m.verifyUpdate(steps, page, root)
		if err != nil {
			return nil, err
		}
		if changeCount > 2*netCount+maxUnverifiedChanges { // The root does not authenticate the changes that cancel.
			return m.applyNetChanges(steps, page, root)
		}
	}
	if onStep == nil || !m.IsComplete {
		return m.applyNetChanges(steps, page, root)
	}
	return m.applySteps(steps, root, onStep)
}

// getMaxKey returns the highest key to which the changes of a step apply, or nil if m is complete.
func (m *Mirror) getMaxKey() *trie.Key {
	if m.IsComplete {
		return nil
	}
	return cmp.Or(m.GetLastKey(), new(trie.Key))
}

// verifyUpdate checks that steps and page lead to root, without building the trie. It returns the number of keys that they change.
func (m *Mirror) verifyUpdate(steps []*Changes, page *Page, root schema.Hash) (netCount int, err error) {
	hasher := newRootHasher(m.Trie)
	err = m.visitNetChanges(steps, page, func(key trie.Key, value []byte) {
		hasher.addChange(key, value)
		netCount++
	})
	if err != nil {
		return 0, err
	}
	return netCount, checkMirrorRoot(hasher.computeRoot(page.Rest), root)
}

func checkMirrorRoot(actual, expected schema.Hash) error {
	if actual != expected {
		return fmt.Errorf("update of a mirror gives root %s, expected %s", actual, expected)
	}
	return nil
}

// applyNetChanges is Apply in one commit, which copies no leaf that the steps have restored.
func (m *Mirror) applyNetChanges(steps []*Changes, page *Page, root schema.Hash) (*Mirror, error) {
	var updates []trie.Update
	err := m.visitNetChanges(steps, page, func(key trie.Key, value []byte) {
		updates = append(updates, trie.Update{Key: key, Value: bytes.Clone(value)})
	})
	if err != nil {
		return nil, err
	}
	next := &Mirror{Trie: m.Trie.Apply(updates), IsComplete: len(page.Rest) == 0, Sample: m.Sample}
	if err := checkMirrorRoot(newRootHasher(next.Trie).computeRoot(page.Rest), root); err != nil {
		return nil, err
	}
	if last := m.getMaxKey(); !next.IsComplete && next.Trie.Len()-countKeysUpTo(next.Trie.RootNode(), last) < int(page.Leaves.SetCount) {
		return nil, fmt.Errorf("page adds fewer than its %d keys after %x", page.Leaves.SetCount, *last)
	}
	return next, nil
}

// applySteps is Apply for a complete Mirror, with one commit for each step.
func (m *Mirror) applySteps(steps []*Changes, root schema.Hash, onStep func(trie.Trie)) (*Mirror, error) {
	editor := &changeReader{Editor: m.Trie.Edit()}
	if len(steps) > 1 {
		editor.costs = map[trie.Key]int{}
	}
	versions := make([]trie.Trie, 0, len(steps))
	for _, changes := range steps {
		if err := editor.applyChanges(changes); err != nil {
			return nil, err
		}
		versions = append(versions, editor.Commit())
	}
	next := &Mirror{Trie: editor.Commit(), IsComplete: true, Sample: m.Sample}
	if err := checkMirrorRoot(next.Trie.Root(), root); err != nil {
		return nil, err
	}
	if !hasNetCost(m.Trie, next.Trie, editor.supersededCost-maxExcessCost) {
		return m.applyNetChanges(steps, new(Page), root)
	}
	for _, version := range versions {
		onStep(version)
	}
	return next, nil
}

// hasNetCost reports whether the leaves that only one of base and next has cost at least minCost.
func hasNetCost(base, next trie.Trie, minCost int) bool {
	if minCost <= 0 {
		return true
	}
	for _, pair := range [][2]trie.Trie{{next, base}, {base, next}} {
		for _, value := range pair[0].ChangedSince(pair[1]) {
			if minCost -= changeCost + len(value); minCost <= 0 {
				return true
			}
		}
	}
	return false
}

// A changeReader applies the changes of one update, one step at a time.
type changeReader struct {
	*trie.Editor
	// costs, unless nil, has the cost of the last change of each key. supersededCost is that of the earlier ones.
	costs          map[trie.Key]int
	supersededCost int
}

func (r *changeReader) recordCost(key trie.Key, valueLength int) {
	if r.costs != nil {
		r.supersededCost += r.costs[key]
		r.costs[key] = changeCost + valueLength
	}
}

func (r *changeReader) applyChanges(c *Changes) error {
	for _, cursor := range makeCursors(c, nil) {
		for cursor.readNext() {
			if cursor.value == nil {
				r.Delete(cursor.key)
			} else {
				r.Set(cursor.key, bytes.Clone(cursor.value))
			}
			r.recordCost(cursor.key, len(cursor.value))
		}
		if cursor.err != nil {
			return cursor.err
		}
	}
	return nil
}
