package arena

import (
	"math/bits"
	"runtime"
	"weak"
)

// An Allocator creates the nodes of one tree. It owns their pages until Finish, which must follow any allocation,
// and no collection frees a slot of an owned page. The zero value is ready for use by one goroutine.
type Allocator struct {
	cursors         [classCount]cursor
	ownedPages      []*page
	allocatedLength int
}

// A cursor is the page from which a class allocates, and the first word of its bitmap that may have a free slot.
type cursor struct {
	page      *page
	wordIndex int
}

// AllocateBranch returns a node of ShortBranchLength or LongBranchLength bytes with undefined contents.
// The caller must store its Children before Finish, if the root holds it.
func (a *Allocator) AllocateBranch(length int) Ref {
	return a.allocate((length-ShortBranchLength)/unitLength, length)
}

// AllocateData returns a node of length bytes with undefined contents, which refers to no other node.
func (a *Allocator) AllocateData(length int) Ref { return a.allocate(findDataClass(length), length) }

func (a *Allocator) allocate(class, length int) Ref {
	a.allocatedLength += length
	for c := &a.cursors[class]; ; c.wordIndex++ {
		if c.page == nil || c.wordIndex == len(c.page.free) {
			*c = cursor{page: global.acquirePage(class, length)}
			a.ownedPages = append(a.ownedPages, c.page)
		}
		if word := &c.page.free[c.wordIndex]; *word != 0 {
			line := 64*c.wordIndex + bits.TrailingZeros64(*word)
			*word &= *word - 1
			return sizeClasses[class].makeRef(c.page.number, line)
		}
	}
}

// Adopt moves the nodes of other, which needs no Finish afterwards, to a.
func (a *Allocator) Adopt(other *Allocator) {
	a.ownedPages, a.allocatedLength = append(a.ownedPages, other.ownedPages...), a.allocatedLength+other.allocatedLength
	*other = Allocator{}
}

// A Pin holds the nodes below one root for as long as it is reachable.
type Pin struct {
	// Go combines objects below 16 bytes, which then share one lifetime, and weak.Make searches a list of all
	// weak pointers into the same 8 KiB. See journal/trie-arena.md.
	_ [pinLength]byte
}

// KeepAlive makes p, which may be nil, hold its nodes up to this call.
func (p *Pin) KeepAlive() {
	releaseReads()
	runtime.KeepAlive(p)
}

type root struct {
	pin weak.Pointer[Pin]
	ref Ref
}

// rootLength is what a root takes outside the arena until a collection drops it.
const pinLength, rootLength = 256, 96

// Finish returns the Pin of ref, or nil if ref is zero, and resets a. Each node below ref must be from a, or be
// held by a Pin that the caller keeps alive until Finish returns. The other nodes of a are garbage.
func (a *Allocator) Finish(ref Ref) (pin *Pin) {
	if ref == 0 && len(a.ownedPages) == 0 {
		return nil
	}
	added := root{ref: ref}
	if ref != 0 {
		pin = new(Pin)
		added.pin = weak.Make(pin)
	}
	h := &global
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.roots = append(h.roots, added)
	for _, p := range a.ownedPages {
		p.isOwned = false
		h.offerPage(p)
	}
	h.allocatedLength += a.allocatedLength + rootLength
	h.scheduleCollection()
	*a = Allocator{}
	return pin
}
