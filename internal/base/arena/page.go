package arena

import (
	"math/bits"
	"slices"
	"unsafe"
)

// A page is divided into the slots of one size class. No slot is shorter than a cache line, so a bitmap
// with one bit per line identifies each slot by the line in which it starts.
const (
	lineLength   = 64
	unitsPerLine = lineLength / unitLength
	linesPerPage = pageLength / lineLength
)

type bitmap [linesPerPage / 64]uint64

func (b *bitmap) countBits() (count int) {
	for _, word := range b {
		count += bits.OnesCount64(word)
	}
	return count
}

// The lengths of a branch node.
const (
	ShortBranchLength = 64
	LongBranchLength  = 80
)

// The size classes are the two of branch nodes, those of data nodes, and largeClass, whose page is one node of any length.
const (
	firstDataClass = 2
	// Data classes are unitLength apart up to maxFineLength, and then four per doubling up to maxSlotLength.
	maxFineLength, maxSlotLength = 512, 8192
	firstCoarseClass             = firstDataClass + (maxFineLength-lineLength)/unitLength + 1
	largeClass                   = firstCoarseClass + 16
	classCount                   = largeClass + 1
)

type sizeClass struct {
	slotLength, slotCount int
	slots                 bitmap
	// offsets has the offset of the slot that starts in each line, in units.
	offsets [linesPerPage]uint16
}

var sizeClasses = func() *[classCount]sizeClass {
	classes := new([classCount]sizeClass)
	classes[0].slotLength, classes[1].slotLength, classes[largeClass].slotLength = ShortBranchLength, LongBranchLength, pageLength
	for length := lineLength; length <= maxSlotLength; length += unitLength {
		classes[findDataClass(length)].slotLength = length
	}
	for i := range classes {
		class := &classes[i]
		class.slotCount = pageLength / class.slotLength
		for slot := range class.slotCount {
			line := slot * class.slotLength / lineLength
			class.slots[line/64] |= 1 << (line % 64)
			class.offsets[line] = uint16(slot * class.slotLength / unitLength)
		}
	}
	return classes
}()

func findDataClass(length int) int {
	switch {
	case length <= maxFineLength:
		return firstDataClass + (max(length, lineLength)-lineLength+unitLength-1)/unitLength
	case length <= maxSlotLength:
		shift := bits.Len(uint(length-1)) - 3
		return firstCoarseClass + 4*(shift-7) + (length-1)>>shift - 4
	default:
		return largeClass
	}
}

// makeRef returns the slot that starts in a line of the page with number.
func (c *sizeClass) makeRef(number uint32, line int) Ref {
	return Ref(number<<offsetBits | uint32(c.offsets[line%linesPerPage]))
}

type page struct {
	memory []byte
	// region is nil for a page of largeClass.
	region *region
	number uint32
	class  int
	// isOwned is set while an Allocator has the page. Only that Allocator then accesses free.
	isOwned, isEmpty bool
	free             bitmap
}

// getSlotLength returns the number of bytes that one node takes.
func (p *page) getSlotLength() int {
	if p.class == largeClass {
		return len(p.memory)
	}
	return sizeClasses[p.class].slotLength
}

// A region is one Go allocation, which returns to the runtime when all of its pages are dropped.
type region struct{ usedPageCount int }

// A region has an eighth of the arena's pages, within these bounds. From minHugeRegionPages on it uses huge pages.
const minRegionPages, minHugeRegionPages, maxRegionPages = 4, 64, 256

// acquirePage returns an owned page with a free slot for a node of length bytes.
func (h *heap) acquirePage(class, length int) (p *page) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case len(h.availablePages[class]) > 0:
		p = popLast(&h.availablePages[class])
	case class == largeClass:
		p = h.addPage(make([]byte, length), nil)
		p.class, p.free = class, sizeClasses[class].slots
	default:
		if len(h.emptyPages) == 0 {
			h.addRegion()
		}
		p = popLast(&h.emptyPages)
		p.class, p.free, p.isEmpty = class, sizeClasses[class].slots, false
		p.region.usedPageCount++
	}
	p.isOwned = true
	return p
}

// offerPage lists a page without an owner for allocation, unless it has too few free slots to be worth the mutex.
func (h *heap) offerPage(p *page) {
	if 32*p.free.countBits() >= sizeClasses[p.class].slotCount {
		h.availablePages[p.class] = append(h.availablePages[p.class], p)
	}
}

func (h *heap) addRegion() {
	pageCount := min(max(h.reservedLength/pageLength/8, minRegionPages), maxRegionPages)
	memory, owner := make([]byte, pageCount*pageLength), new(region)
	if pageCount >= minHugeRegionPages {
		RequestHugePages(memory)
	}
	for index := pageCount - 1; index >= 0; index-- {
		p := h.addPage(memory[index*pageLength:][:pageLength], owner)
		p.isEmpty, h.emptyPages = true, append(h.emptyPages, p)
	}
}

func (h *heap) addPage(memory []byte, owner *region) *page {
	if len(h.unusedNumbers) == 0 {
		if len(h.pages) == maxPageCount {
			panic("arena: out of memory: all 2^20 pages are in use")
		}
		h.unusedNumbers, h.pages = append(h.unusedNumbers, uint32(len(h.pages))), append(h.pages, nil)
	}
	p := &page{memory: memory, region: owner, number: popLast(&h.unusedNumbers)}
	h.pages[p.number], pageAddresses[p.number] = p, uintptr(unsafe.Pointer(unsafe.SliceData(memory)))
	h.reservedLength += len(memory)
	return p
}

// clearPage takes a page whose slots are all free out of its class.
func (h *heap) clearPage(p *page) {
	if p.region == nil {
		h.dropPage(p)
		return
	}
	p.isEmpty, h.emptyPages = true, append(h.emptyPages, p)
	p.region.usedPageCount--
}

func (h *heap) dropPage(p *page) {
	h.pages[p.number], pageAddresses[p.number], h.unusedNumbers = nil, 0, append(h.unusedNumbers, p.number)
	h.reservedLength -= len(p.memory)
}

// dropUnusedRegions returns regions without a node to the runtime, while the empty pages exceed spareLength bytes.
func (h *heap) dropUnusedRegions(spareLength int) {
	emptyLength, isDropped := len(h.emptyPages)*pageLength, map[*region]bool{}
	h.emptyPages = slices.DeleteFunc(h.emptyPages, func(p *page) bool {
		if p.region.usedPageCount > 0 || emptyLength <= spareLength && !isDropped[p.region] {
			return false
		}
		isDropped[p.region], emptyLength = true, emptyLength-pageLength
		h.dropPage(p)
		return true
	})
}

func popLast[T any](list *[]T) (last T) {
	index := len(*list) - 1
	last, (*list)[index], *list = (*list)[index], last, (*list)[:index]
	return last
}
