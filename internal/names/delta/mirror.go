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
	// MaxChanges bounds the changes of one update of a Mirror, and so the work that a forged one can cause.
	MaxChanges = 1 << 19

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
	editor, changeCount := &changeReader{Editor: m.Trie.Edit()}, 0
	var last *trie.Key
	var versions []trie.Trie
	if !m.IsComplete {
		last = cmp.Or(m.GetLastKey(), new(trie.Key))
	}
	if onStep != nil && len(steps) > 1 {
		editor.costs = map[trie.Key]int{}
	}
	for _, changes := range steps {
		if changeCount += changes.Count(); changeCount > MaxChanges {
			return nil, fmt.Errorf("update of a mirror has more than %d changes", MaxChanges)
		}
		if err := editor.applyChanges(changes, last); err != nil {
			return nil, err
		}
		if onStep != nil && m.IsComplete {
			versions = append(versions, editor.Commit())
		}
	}
	var rest []restSubtree
	switch {
	case m.IsComplete != (page == nil):
		return nil, errors.New("update has a page although the mirror is complete, or none although it is not")
	case page == nil:
	case page.Leaves.Count() > PageSize || len(page.Rest) > 0 && page.Leaves.SetCount < PageSize && (m.PageLength == 0 || len(page.Leaves.Values) < m.PageLength):
		return nil, fmt.Errorf("page has %d leaves, expected %d unless it is the last", page.Leaves.Count(), PageSize)
	default:
		if err := editor.applyChanges(&page.Leaves, nil); err != nil {
			return nil, err
		}
		rest = page.Rest
	}
	next := &Mirror{Trie: editor.Commit(), IsComplete: len(rest) == 0, Sample: m.Sample}
	if actual := next.computeRoot(rest); actual != root {
		return nil, fmt.Errorf("update of a mirror gives root %s, expected %s", actual, root)
	}
	if !next.IsComplete && next.Trie.Len()-countKeysUpTo(next.Trie.RootNode(), last) < int(page.Leaves.SetCount) {
		return nil, fmt.Errorf("page adds fewer than its %d keys after %x", page.Leaves.SetCount, *last)
	}
	if !hasNetCost(m.Trie, next.Trie, editor.supersededCost-maxExcessCost) {
		return m.Apply(steps, page, root, nil) // One commit copies no leaf that the steps have restored.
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

// A changeReader applies the changes of one update, whose values have valueLength bytes so far.
type changeReader struct {
	*trie.Editor
	valueLength int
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

// applyChanges skips the keys above last, unless that is nil.
func (r *changeReader) applyChanges(c *Changes, last *trie.Key) (err error) {
	for _, key := range c.Deleted {
		r.Delete(key)
		r.recordCost(key, 0)
	}
	var reference, buffer []byte
	input := c.Values
	for range c.SetCount {
		var key trie.Key
		buffer, key, input, err = nameCodec.AppendUnpacked(buffer[:0], input, reference)
		if r.valueLength += len(buffer); err != nil || r.valueLength > maxValueLength {
			return cmp.Or(err, ErrTooLarge)
		}
		if reference = bytes.Clone(buffer); last == nil || bytes.Compare(key[:], last[:]) <= 0 {
			r.Set(key, reference)
			r.recordCost(key, len(reference))
		}
	}
	if len(input) > 0 {
		return fmt.Errorf("changes have %d trailing bytes", len(input))
	}
	return nil
}

// computeRoot returns the root of the trie that has the leaves of m, followed by rest.
func (m *Mirror) computeRoot(rest []restSubtree) schema.Hash {
	if len(rest) == 0 || m.Trie.Len() == 0 {
		return m.Trie.Root()
	}
	var spine []trie.Node
	n := m.Trie.RootNode()
	for ; !n.IsLeaf(); n = n.Child(1) {
		spine = append(spine, n)
	}
	last, hash, leafCount := n.Key(), n.Hash(), 1
	for len(spine)+len(rest) > 0 {
		left, right := hash, hash
		var depth int
		if len(rest) == 0 || len(spine) > 0 && spine[len(spine)-1].Depth() > int(rest[len(rest)-1].depth) {
			n, spine = spine[len(spine)-1], spine[:len(spine)-1]
			left, depth, leafCount = n.Child(0).Hash(), n.Depth(), leafCount+n.Child(0).LeafCount()
		} else {
			subtree := rest[len(rest)-1]
			right, depth, leafCount, rest = subtree.hash, int(subtree.depth), leafCount+int(subtree.leafCount), rest[:len(rest)-1]
		}
		hash = trie.HashInner(new(trie.NewPrefix(last, depth).First()), depth, leafCount, &left, &right)
	}
	return hash
}
