package node

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/schema"
)

// The checkpointReads are the calls of GetCheckpoint.
type checkpointReads struct {
	// waiting holds the callbacks of the calls that wait for an origin signature.
	waiting []*func(note []byte)
	// served is the last one that a call has received, and saved the last one that a restart would find.
	served, saved atomic.Pointer[publishedCheckpoint]

	saveMutex sync.Mutex
	// unsavedHead is the last head whose failed write has been logged.
	unsavedHead *schema.Head
	// writtenHead is the last head that this process has written. It starts as nil, so the first read replaces a damaged file.
	writtenHead *schema.Head
}

// A publishedCheckpoint is a head with an origin signature, and its signed note.
type publishedCheckpoint struct {
	head *schema.Head
	note []byte
}

// GetCheckpoint calls done with the published checkpoint as a signed note, or with nil if there is
// none yet. Until the first origin signature it has cosignatures only.
func (n *Node) GetCheckpoint(done func(note []byte)) {
	n.checkpointReads.waiting = append(n.checkpointReads.waiting, &done)
	n.publisher.PublishHead(func() { n.answerCheckpointRead(&done) })
}

func (n *Node) answerCheckpointRead(done *func(note []byte)) {
	reads := &n.checkpointReads
	index := slices.Index(reads.waiting, done)
	if index < 0 {
		return
	}
	reads.waiting = slices.Delete(reads.waiting, index, index+1)
	published := n.getPublishedCheckpoint()
	reads.served.Store(published)
	if published != nil {
		(*done)(published.note)
	} else {
		(*done)(n.formatCheckpoint(n.committer.GetHead()))
	}
}

// answerCheckpointReads ends every wait, since a Node that has failed completes no signature.
func (n *Node) answerCheckpointReads() {
	for len(n.checkpointReads.waiting) > 0 {
		n.answerCheckpointRead(n.checkpointReads.waiting[0])
	}
}

// SaveServedCheckpoint keeps a restart from serving less than its result, which the caller sends in place of note, the
// result of GetCheckpoint. They differ only on a full disk. Call it off the loop. It is safe for concurrent use.
func (n *Node) SaveServedCheckpoint(note []byte) []byte {
	reads := &n.checkpointReads
	reads.saveMutex.Lock()
	defer reads.saveMutex.Unlock()
	served, saved := reads.served.Load(), reads.saved.Load()
	if served == nil || served.head == reads.writtenHead {
		return note
	}
	err := n.ledger.SaveServedHead(served.head)
	if err == nil {
		reads.saved.Store(served)
		reads.writtenHead = served.head
		return note
	}
	if served.head != reads.unsavedHead {
		reads.unsavedHead = served.head
		n.logger.Warn("cannot store the served checkpoint", "size", served.head.Size, "error", err)
	}
	if disk.IsFull(err) && saved != nil {
		return saved.note
	}
	return note // The log must stay readable.
}

// getPublishedCheckpoint returns nil before the first origin signature.
func (n *Node) getPublishedCheckpoint() *publishedCheckpoint {
	if head := n.publisher.GetHead(); head != nil {
		return &publishedCheckpoint{head, n.formatCheckpoint(head)}
	}
	return nil
}

func (n *Node) formatCheckpoint(head *schema.Head) (note []byte) {
	if head != nil {
		note, _ = n.chain.FormatCheckpoint(head) // fails only before the authority is published
	}
	return note
}
