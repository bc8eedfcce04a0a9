package trie

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"runtime"
	"slices"
	"sort"
	"sync"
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
const minTaskUpdates, maxTaskCount = 96, 16

// Apply returns t with the updates, whose keys must be distinct. It neither modifies nor retains them.
// Each changed node is copied and hashed once, on several goroutines if there are many updates.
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
	m := merger{minForkUpdates: max(minTaskUpdates, len(updates)/min(2*runtime.GOMAXPROCS(0)-1, maxTaskCount))}
	return m.finish(m.mergeUpdates(t.root, sorted, false))
}

// A merger is the part of an Apply that runs on one goroutine.
type merger struct {
	builder
	// The children of a node are merged concurrently if each has minForkUpdates.
	minForkUpdates int
}

// mergeUpdates returns the subtree n, which may be nil, with the updates applied. IsPrefetched says
// that their paths are in the processor's cache.
func (m *merger) mergeUpdates(n node, updates []sortedUpdate, isPrefetched bool) node {
	if len(updates) == 0 {
		return n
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
			return node{}
		}
		leaf := m.newLeaf(&first.Key, first.Value)
		leaf.hashLeaf()
		return leaf
	}

	var children [2]node
	isReplacement := !n.isNil() && depth == int(n.depth)
	if isReplacement {
		children = n.getChildren()
	} else if !n.isNil() {
		children[n.getBit(depth)] = n
	}
	middle := 1 - getBit(&first.Key, depth)
	if len(updates) > 1 {
		middle = sort.Search(len(updates), func(i int) bool { return getBit(&updates[i].Key, depth) == 1 })
	}
	var left, right node
	if min(middle, len(updates)-middle) >= m.minForkUpdates {
		left, right = m.mergeConcurrently(children, updates[:middle], updates[middle:])
	} else {
		left, right = m.mergeUpdates(children[0], updates[:middle], isPrefetched), m.mergeUpdates(children[1], updates[middle:], isPrefetched)
	}
	switch {
	case left.isNil():
		return right
	case right.isNil():
		return left
	case left == children[0] && right == children[1]: // only absent keys were deleted
		return n
	case isReplacement:
		return m.newParent(n.getPrefix(), left, right)
	default:
		return m.newParent(NewPrefix(first.Key, depth), left, right)
	}
}

func (m *merger) mergeConcurrently(children [2]node, leftUpdates, rightUpdates []sortedUpdate) (left, right node) {
	var done sync.WaitGroup
	helper := &merger{minForkUpdates: m.minForkUpdates}
	done.Go(func() { right = helper.mergeUpdates(children[1], rightUpdates, false) })
	left = m.mergeUpdates(children[0], leftUpdates, false)
	done.Wait()
	m.Adopt(&helper.Allocator)
	return left, right
}
