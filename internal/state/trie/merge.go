package trie

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"runtime"
	"slices"
	"sort"
	"sync"

	"github.com/lomafreight/septet/internal/base/arena"
)

// An Update sets Key to Value, or deletes it if Value is nil.
type Update struct {
	Key   Key
	Value []byte
}

// A sortedUpdate repeats the first 64 bits of its key, so that sorting seldom loads the Update.
type sortedUpdate struct {
	leading uint64
	*Update
}

func compareUpdates(a, b sortedUpdate) int {
	if a.leading != b.leading {
		return cmp.Compare(a.leading, b.leading)
	}
	return bytes.Compare(a.Key[:], b.Key[:])
}

// A goroutine merges at least minTaskUpdates, and one Apply has about maxTaskCount at most.
const minTaskUpdates, maxTaskCount = 512, 16

// Apply returns t with the updates, whose keys must be distinct. It neither modifies nor retains them.
// Each changed node is copied and hashed once, on several goroutines if there are many updates. An update that changes nothing copies no node.
func (t Trie) Apply(updates []Update) Trie {
	if len(updates) == 0 {
		return t
	}
	defer t.pin.KeepAlive()
	sorted := make([]sortedUpdate, len(updates))
	for i := range updates {
		sorted[i] = sortedUpdate{binary.BigEndian.Uint64(updates[i].Key[:]), &updates[i]}
	}
	slices.SortFunc(sorted, compareUpdates)
	m := newMerger(max(minTaskUpdates, len(updates)/min(2*runtime.GOMAXPROCS(0)-1, maxTaskCount)))
	root, _ := m.mergeUpdates(t.root, sorted, false)
	m.flush()
	applied := m.finish(root)
	mergers.Put(m)
	return applied
}

// A merger creates the nodes of a CheckProof, or of the part of an Apply that runs on one goroutine.
type merger struct {
	builder
	// Each new node passes through the hasher, which must be flushed before the node leaves the goroutine.
	hasher
	// The children of a node are merged concurrently if each has minForkUpdates.
	minForkUpdates int
}

// mergers keeps the buffers of their hashers.
var mergers = sync.Pool{New: func() any { return new(merger) }}

func newMerger(minForkUpdates int) *merger {
	m, _ := mergers.Get().(*merger)
	m.minForkUpdates = minForkUpdates
	return m
}

// mergeUpdates returns the subtree n, which may be nil, with the updates applied, and its height in the hasher.
// IsPrefetched says that the paths of the updates are in the processor's cache.
func (m *merger) mergeUpdates(n node, updates []sortedUpdate, isPrefetched bool) (merged node, height int) {
	if len(updates) == 0 {
		return n, 0
	}
	if !isPrefetched && len(updates) <= walkCount {
		prefetchUpdates(n, updates)
		isPrefetched = true
	}
	first, depth := updates[0].Update, KeyBits
	if len(updates) > 1 {
		depth = countCommonBits(&first.Key, &updates[len(updates)-1].Key)
	}
	if !n.isNil() {
		depth = min(depth, n.countCommonBits(&first.Key))
	}
	if depth == KeyBits {
		if first.Value == nil {
			return node{}, 0
		}
		if !n.isNil() && bytes.Equal(n.getValue(), first.Value) {
			return n, 0
		}
		leaf := m.newLeaf(&first.Key, first.Value)
		return leaf, m.addNode(leaf.header, 0)
	}

	var oldLeft, oldRight node
	isReplacement := !n.isNil() && depth == int(n.depth)
	switch {
	case isReplacement:
		oldLeft, oldRight = n.getChild(0), n.getChild(1)
	case n.isNil():
	case n.getBit(depth) == 0:
		oldLeft = n
	default:
		oldRight = n
	}
	middle := 1 - getBit(&first.Key, depth)
	if len(updates) > 1 {
		middle = sort.Search(len(updates), func(i int) bool { return getBit(&updates[i].Key, depth) == 1 })
	}
	left, right, rightHeight := oldLeft, oldRight, 0
	if min(middle, len(updates)-middle) >= m.minForkUpdates {
		left, right = m.mergeConcurrently(oldLeft, oldRight, updates[:middle], updates[middle:])
	} else {
		if middle > 0 {
			left, height = m.mergeUpdates(oldLeft, updates[:middle], isPrefetched)
		}
		if middle < len(updates) {
			right, rightHeight = m.mergeUpdates(oldRight, updates[middle:], isPrefetched)
		}
	}
	switch {
	case left.isNil():
		return right, rightHeight
	case right.isNil():
		return left, height
	case left.ref == oldLeft.ref && right.ref == oldRight.ref: // no update has changed a value
		return n, 0
	case isReplacement:
		merged = m.copyInner(n)
	default:
		merged = m.newInner(new(NewPrefix(first.Key, depth)), 0)
	}
	merged.children, merged.leafCount = arena.Children{left.ref, right.ref}, left.leafCount+right.leafCount
	return merged, m.addNode(merged.header, max(height, rightHeight))
}

// mergeConcurrently returns nodes that have their hashes.
func (m *merger) mergeConcurrently(oldLeft, oldRight node, leftUpdates, rightUpdates []sortedUpdate) (left, right node) {
	var done sync.WaitGroup
	helper := newMerger(m.minForkUpdates)
	done.Go(func() {
		right, _ = helper.mergeUpdates(oldRight, rightUpdates, false)
		helper.flush()
	})
	left, _ = m.mergeUpdates(oldLeft, leftUpdates, false)
	m.flush()
	done.Wait()
	m.Adopt(&helper.Allocator)
	mergers.Put(helper)
	return left, right
}
