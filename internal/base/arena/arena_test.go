package arena

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"testing"
	"unsafe"
)

func init() { EnablePoisoning() }

func getBytes(ref Ref, length int) []byte { return unsafe.Slice((*byte)(ref.GetPointer()), length) }

func allocateFilled(a *Allocator, length int, value byte) Ref {
	ref := a.AllocateData(length)
	copy(getBytes(ref, length), bytes.Repeat([]byte{value}, length))
	return ref
}

func allocateParent(a *Allocator, length int, left, right Ref) Ref {
	ref := a.AllocateBranch(length)
	*(*Children)(ref.GetPointer()) = Children{left, right}
	return ref
}

func requireFilled(t *testing.T, ref Ref, length int, expected byte) {
	t.Helper()
	if count := bytes.Count(getBytes(ref, length), []byte{expected}); count != length {
		t.Fatalf("%d of the %d bytes of node %d are %#x, expected all", count, length, ref, expected)
	}
}

func TestEveryLengthHasASlotThatFits(t *testing.T) {
	for length := range maxSlotLength + 1 {
		class := findDataClass(length)
		if slotLength := sizeClasses[class].slotLength; class >= largeClass || slotLength < length || slotLength > max(length*5/4+unitLength, lineLength) {
			t.Fatalf("length %d has class %d with slots of %d bytes", length, class, slotLength)
		}
	}
}

func TestLiveNodesKeepTheirContentsWhileSlotsAreReused(t *testing.T) {
	type heldNode struct {
		pin    *Pin
		ref    Ref
		length int
		value  byte
	}
	random := rand.New(rand.NewPCG(1, 1))
	held := make([]heldNode, 3000)
	for range 10 {
		for range held {
			var a Allocator
			n := heldNode{length: 1 + random.IntN(1<<random.IntN(15)), value: byte(random.IntN(PoisonByte))}
			n.ref = allocateFilled(&a, n.length, n.value)
			n.pin = a.Finish(allocateParent(&a, ShortBranchLength, 0, allocateParent(&a, LongBranchLength, n.ref, 0)))
			held[random.IntN(len(held))] = n
		}
		Collect()
		for _, n := range held {
			requireFilled(t, n.ref, n.length, n.value)
			n.pin.KeepAlive()
		}
	}
}

func TestNodeIsFreedOnlyAfterItsLastPin(t *testing.T) {
	var a Allocator
	neighbourPin := a.Finish(allocateFilled(&a, 100, 1)) // keeps the page
	shared, garbage := allocateFilled(&a, 100, 2), allocateFilled(&a, 100, 3)
	Collect()
	requireFilled(t, garbage, 100, 3) // its Allocator has not finished
	first := a.Finish(allocateParent(&a, ShortBranchLength, shared, 0))
	second := a.Finish(allocateParent(&a, ShortBranchLength, 0, shared))
	first.KeepAlive()
	Collect()
	requireFilled(t, garbage, 100, PoisonByte)
	requireFilled(t, shared, 100, 2)
	second.KeepAlive()
	Collect()
	requireFilled(t, shared, 100, PoisonByte)
	neighbourPin.KeepAlive()
}

// The page that a root passes through is owned, and the slots allocated during the marking are not marked.
func TestAllocationDuringACollectionIsKept(t *testing.T) {
	var owner, late Allocator
	child := allocateFilled(&owner, 200, 1)
	pin := owner.Finish(allocateParent(&owner, LongBranchLength, child, 0))
	allocateParent(&owner, LongBranchLength, 0, 0)

	collector.mutex.Lock()
	m := global.startMarking()
	added := allocateFilled(&late, 200, 2)
	latePin := late.Finish(added)
	m.markAll()
	m.poisonGarbage()
	global.sweep(m)
	collector.mutex.Unlock()

	for range 2000 {
		allocateFilled(&owner, 200, 3)
	}
	owner.Finish(0)
	requireFilled(t, child, 200, 1)
	requireFilled(t, added, 200, 2)
	pin.KeepAlive()
	latePin.KeepAlive()
}

func TestGarbageIsCollectedWithoutACall(t *testing.T) {
	const totalLength, maxReservedLength = 512 << 20, 64 << 20
	for range totalLength >> 20 {
		var a Allocator
		for range 256 {
			a.AllocateData(4096)
		}
		a.Finish(a.AllocateData(64 << 10))
		for isRunning := true; isRunning; runtime.Gosched() { // so the result does not depend on the collector's share of the processor
			global.mutex.Lock()
			isRunning = global.isCollectionScheduled
			global.mutex.Unlock()
		}
		if reservedLength := ReadStatistics().ReservedLength; reservedLength > maxReservedLength {
			t.Fatalf("the arena has %d bytes, expected at most %d", reservedLength, maxReservedLength)
		}
	}
}

func TestUnusedRegionsReturnToTheRuntime(t *testing.T) {
	var a Allocator
	for range 64 << 10 {
		a.AllocateData(4096)
	}
	a.Finish(0)
	for range 3 { // each lowers Go's heap goal, and with it the spare pages
		Collect()
	}
	if reservedLength := ReadStatistics().ReservedLength; reservedLength > 32<<20 {
		t.Errorf("the arena has %d bytes after freeing 256 MiB, expected at most 32 MiB", reservedLength)
	}
}
