package commit

import (
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// Fewer members than a quorum cannot sign a head again. So a checkpoint outlasts a crash of all members, of which only
// some return, only if it is on their disks. See journal/checkpoint-publication.md.

// minStorageVersion is the state version from which every member understands a peermsg.StoreCheckpoint.
const minStorageVersion = 5

var errCheckpointNotStored = errors.New("no quorum has stored a checkpoint with the entry")

// headStorage is the part of a Publisher that writes the heads to the disk, and has the peers write the checkpoint.
type headStorage struct {
	// saved has the heads that a restart would find.
	saved    ledger.Heads
	isSaving bool
	// syncedSize is that of the last checkpoint that this process has written. One from the start may be in an unsynced file.
	syncedSize int64
	// isRewriteDue is set if the file of heads must be written although no head has changed.
	isRewriteDue bool
	// requests has the oldest and the latest unacknowledged head of each peer, unverified. With only the latest, a
	// replica that lags by a batch would never acknowledge one.
	requests map[schema.MemberID][]*schema.Head
	// storedSizes has each peer's latest acknowledgement, and requestedSize is that of this replica's latest request.
	storedSizes   map[schema.MemberID]int64
	requestedSize int64
	waiters       []storageWaiter
	continuation  sched.DeferredCall
}

// A storageWaiter is a call of StoreAtQuorum.
type storageWaiter struct {
	size     int64
	deadline time.Duration
	done     func(error)
}

// StoreAtQuorum calls done with nil once a quorum has a checkpoint of at least size on its disks. That needs a head of
// that size from ObserveSigned. Before minStorageVersion only this replica stores it.
func (p *Publisher) StoreAtQuorum(size int64, timeout time.Duration, done func(error)) {
	p.waiters = append(p.waiters, storageWaiter{size, p.Scheduler.Now() + timeout, done})
	if size > p.requestedSize {
		p.requestStorage(size)
	}
	p.continuation.Request(p.Scheduler, p.continueStorage)
}

func (p *Publisher) mayRequestStorage() bool {
	return p.Committer.GetView().Seal().StateVersion >= minStorageVersion
}

// requestStorage sends the checkpoint to the peers that have not acknowledged size.
func (p *Publisher) requestStorage(size int64) {
	if !p.mayRequestStorage() {
		return
	}
	p.requestedSize = p.head.Size
	for _, peer := range p.Peers.List() {
		if p.storedSizes[peer.ID] < size {
			p.Peers.Send(peer.ID, &peermsg.StoreCheckpoint{Head: *p.head})
		}
	}
}

// ReceiveStorageRequest takes an untrusted head, and acknowledges it once a checkpoint of its size is on the disk.
func (p *Publisher) ReceiveStorageRequest(from schema.MemberID, head *schema.Head) {
	pending := p.requests[from]
	p.requests[from] = append(pending[:min(len(pending), 1)], head)
	p.continuation.Request(p.Scheduler, p.continueStorage)
}

// ReceiveStoredSize takes a peer's acknowledgement.
func (p *Publisher) ReceiveStoredSize(from schema.MemberID, size int64) {
	p.storedSizes[from] = size
	p.finishWaiters()
}

// repeatStorageRequest ends the waits that have timed out, and repeats the request for the others, since a channel may lose it.
func (p *Publisher) repeatStorageRequest() {
	if p.finishWaiters(); len(p.waiters) > 0 {
		p.requestStorage(p.waiters[0].size)
	}
}

// continueStorage answers the requests and waits that the saved checkpoint satisfies, and starts a write for the others.
func (p *Publisher) continueStorage() {
	isSaveNeeded := slices.ContainsFunc(p.waiters, func(waiter storageWaiter) bool { return waiter.size > p.syncedSize })
	for _, peer := range p.Peers.List() {
		var unsaved []*schema.Head
		isAcknowledged := false
		for _, head := range p.requests[peer.ID] {
			if head.Size <= p.syncedSize {
				isAcknowledged = true
			} else if p.adoptHead(peer.ID, head) {
				unsaved = append(unsaved, head)
				isSaveNeeded = isSaveNeeded || head.Size <= ledger.GetHeadSize(p.head)
			}
		}
		if isAcknowledged {
			p.Peers.Send(peer.ID, &peermsg.CheckpointStored{Size: p.syncedSize})
		}
		if len(unsaved) > 0 {
			p.requests[peer.ID] = unsaved
		} else {
			delete(p.requests, peer.ID)
		}
	}
	if isSaveNeeded && !p.isSaving {
		p.RequestRewrite()
		p.SaveHeads()
	}
	p.finishWaiters()
}

func (p *Publisher) finishWaiters() {
	waiters := p.waiters
	p.waiters = nil
	for _, waiter := range waiters {
		switch {
		case p.isStoredAtQuorum(waiter.size):
			waiter.done(nil)
		case p.Scheduler.Now() >= waiter.deadline:
			waiter.done(errCheckpointNotStored)
		default:
			p.waiters = append(p.waiters, waiter)
		}
	}
}

func (p *Publisher) isStoredAtQuorum(size int64) bool {
	isSaved := p.syncedSize >= size
	if !p.mayRequestStorage() {
		return isSaved
	}
	membership := p.GetChain().Latest()
	count := 0
	for _, member := range membership.Members {
		if p.storedSizes[member.ID] >= size || member.ID == p.Peers.GetSelf() && isSaved {
			count++
		}
	}
	return count >= membership.Quorum()
}

// CollectHeads returns the heads that a restart should find.
func (p *Publisher) CollectHeads() *ledger.Heads {
	return &ledger.Heads{Committed: p.Committer.GetHead(), Published: p.head, Cosigned: p.Committer.ListNewestCosigned()}
}

// RequestRewrite makes the next SaveHeads write the heads even if they are unchanged, since they have no checksum.
func (p *Publisher) RequestRewrite() { p.isRewriteDue = true }

// SaveHeads starts a write of the heads, unless one is running or they are unchanged.
func (p *Publisher) SaveHeads() {
	isUnchanged := p.Committer.GetHead() == p.saved.Committed && p.head == p.saved.Published
	if p.isSaving || p.Committer.GetHead() == nil || isUnchanged && !p.isRewriteDue {
		return
	}
	p.isSaving, p.isRewriteDue = true, false
	heads := p.CollectHeads()
	var err error
	p.Scheduler.Go(sched.Urgent, func() { err = p.Ledger.SaveHeads(heads) }, func() {
		if p.isSaving = false; !p.StopOnError(err) {
			p.saved, p.syncedSize = *heads, ledger.GetHeadSize(heads.Published)
			p.continueStorage()
		}
	})
}
