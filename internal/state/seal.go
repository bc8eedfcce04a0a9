package state

import (
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// minParallelUpdates is the size from which a batch is sealed on several goroutines. Batches are sealed one at a
	// time, so that duration bounds a storm's rate. See journal/executor-pipeline.md.
	minParallelUpdates = 128
	// certificatesPerTask are encoded on one goroutine.
	certificatesPerTask = 256
)

// An UnsealedBatch is a slot that has run. It lacks its tries, its seal and the entries of its service certificates.
type UnsealedBatch struct {
	transaction *transaction
	// view lacks the tries, and their roots in its seal.
	view *View
	*batchBuffers
	sealedView atomic.Pointer[View]
}

// batchBuffers are what a batch needs until it is sealed and no later batch reads it. Another batch then reuses them.
type batchBuffers struct {
	recordUpdates, nameUpdates updateLayer
	// These are empty, and the transaction appends to them.
	names               nameChangeList
	pendingCertificates []pendingCertificate
}

var batchBufferPool = sync.Pool{New: func() any { return new(batchBuffers) }}

func newUnsealedBatch() *UnsealedBatch {
	buffers, _ := batchBufferPool.Get().(*batchBuffers)
	return &UnsealedBatch{batchBuffers: buffers}
}

func (b *UnsealedBatch) releaseBuffers() {
	t := b.transaction
	clear(t.names)
	clear(t.pendingCertificates)
	b.names, b.pendingCertificates = t.names[:0], t.pendingCertificates[:0]
	b.recordUpdates.reset()
	b.nameUpdates.reset()
	batchBufferPool.Put(b.batchBuffers)
	b.transaction, b.batchBuffers = nil, nil
}

// EndsEpoch reports whether the batch is the last of its epoch.
func (b *UnsealedBatch) EndsEpoch() bool { return b.view.EndsEpoch() }

// GetNextSlot returns the slot that follows the batch, and its epoch.
func (b *UnsealedBatch) GetNextSlot() (slot, epoch uint64) { return b.view.GetNextSlot() }

// computeResult takes the state before the batch. It modifies nothing that a later batch reads while it runs.
func (b *UnsealedBatch) computeResult(previous *View) *Result {
	t, view := b.transaction, new(*b.view)
	var tasks sync.WaitGroup
	startTask := tasks.Go
	if len(b.recordUpdates.updates)+len(t.names) < minParallelUpdates {
		startTask = func(task func()) { task() }
	}
	startTask(func() {
		b.nameUpdates.grow(len(t.names))
		t.names.encodeChanges(&b.nameUpdates.values, b.nameUpdates.Set)
		view.names = previous.names.Apply(b.nameUpdates.updates)
	})
	for certificates := range slices.Chunk(t.pendingCertificates, certificatesPerTask) {
		startTask(func() { t.encodeCertificates(certificates) })
	}
	view.records = previous.records.Apply(b.recordUpdates.updates)
	tasks.Wait()
	view.seal.StateRoot, view.seal.NameRoot = view.records.Root(), view.names.Root()
	return t.buildResult(view)
}
