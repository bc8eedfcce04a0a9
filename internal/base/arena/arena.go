// Package arena stores the immutable nodes of binary trees in memory that Go's collector does not scan.
//
// The process has one arena. An Allocator creates nodes, and its Finish returns the Pin of a root. A Pin has no
// release: it holds the nodes below its root for as long as it is reachable, which the arena learns through a weak
// pointer. A background collection marks from the live Pins and frees the other nodes. See journal/trie-arena.md.
//
// Invariants: a node is freed only if no reachable Pin holds it and its Allocator has finished. A Pin holds only its
// own tree, however old it is. A node does not change after Finish. The rule for users is to call Pin.KeepAlive after the last
// read of its nodes, and after the Finish of an Allocator that has linked to them, and to let no pointer into a node outlive that call.
package arena

import (
	"sync"
	"time"
	"unsafe"
)

// A Ref is the number of a node's page, followed by its offset in units of 16 bytes. The zero Ref is nil.
type Ref uint32

// Children are the first bytes of a branch node. Either may be zero.
type Children [2]Ref

const (
	unitLength   = 16
	offsetBits   = 12
	pageLength   = unitLength << offsetBits
	maxPageCount = 1 << (32 - offsetBits) // 64 GiB
)

// pageAddresses is indexed by page number. It has no pointer type, so that Go's collector does not scan it: the
// page's descriptor keeps the memory alive.
var pageAddresses [maxPageCount]uintptr

// GetPointer returns the address of the node, or nil for the zero Ref.
func (r Ref) GetPointer() unsafe.Pointer {
	return unsafe.Add(*(*unsafe.Pointer)(unsafe.Pointer(&pageAddresses[r>>offsetBits])), r%(1<<offsetBits)*unitLength)
}

// A heap is the allocation state of the arena.
type heap struct {
	mutex sync.Mutex
	// pages is indexed by page number, and is nil at 0 and at unusedNumbers.
	pages         []*page
	unusedNumbers []uint32
	// emptyPages have no size class. availablePages have free slots and no owner.
	emptyPages     []*page
	availablePages [classCount][]*page
	// reservedLength counts the bytes of all pages.
	reservedLength int

	// roots has every Pin that no collection has found unreachable.
	roots []root
	// allocatedLength counts the bytes since the start of the last collection. At nextCheckLength, another may be due.
	allocatedLength, nextCheckLength int
	idleAt                           time.Time
	isCollectionScheduled            bool
	statistics                       Statistics
}

var global = heap{pages: []*page{nil}}

// Statistics describe the arena.
type Statistics struct {
	// ReservedLength counts the bytes of all pages, and LiveLength those of the nodes that the last collection has kept.
	ReservedLength, LiveLength int
	CollectionCount            int
}

// ReadStatistics returns the current Statistics.
func ReadStatistics() Statistics {
	global.mutex.Lock()
	defer global.mutex.Unlock()
	statistics := global.statistics
	statistics.ReservedLength = global.reservedLength
	return statistics
}
