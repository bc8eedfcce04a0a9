package node

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lomafreight/septet/schema"
)

// The checkpointReads are the calls of GetCheckpoint.
type checkpointReads struct {
	// waiting holds the callbacks of the calls that wait for an origin signature.
	waiting []*func(note []byte)
	// served is the last head with an origin signature that a call has received.
	served atomic.Pointer[schema.Head]

	saveMutex sync.Mutex
	saved     *schema.Head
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
	reads.served.Store(n.publisher.GetHead())
	var note []byte
	if head := cmp.Or(n.publisher.GetHead(), n.committer.GetHead()); head != nil {
		note, _ = n.chain.FormatCheckpoint(head) // fails only before the authority is published
	}
	(*done)(note)
}

// answerCheckpointReads ends every wait, since a Node that has failed completes no signature.
func (n *Node) answerCheckpointReads() {
	for len(n.checkpointReads.waiting) > 0 {
		n.answerCheckpointRead(n.checkpointReads.waiting[0])
	}
}

// SaveServedCheckpoint keeps a restart from serving less than GetCheckpoint has returned. Call it off the loop,
// before the note is sent. It is safe for concurrent use.
func (n *Node) SaveServedCheckpoint() {
	reads := &n.checkpointReads
	reads.saveMutex.Lock()
	defer reads.saveMutex.Unlock()
	if head := reads.served.Load(); head != nil && head != reads.saved {
		reads.saved = head
		if err := n.ledger.SaveServedHead(head); err != nil { // The log must stay readable.
			n.logger.Warn("cannot store the served checkpoint", "size", head.Size, "error", err)
		}
	}
}
