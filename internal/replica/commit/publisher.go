package commit

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/schema"
)

// publishTimeout bounds the wait for an origin signature before an older checkpoint is served.
const publishTimeout = 500 * time.Millisecond

// PublisherConfig holds the inputs of a Publisher.
type PublisherConfig struct {
	env.Env
	Peers interface {
		Broadcast(message peermsg.Message)
		GetSelf() schema.MemberID
		List() []*peers.Peer
		Send(to schema.MemberID, message peermsg.Message)
		ReportFault(id schema.MemberID, err error)
	}
	Committer *Committer
	Signer    interface {
		SignHead(head *schema.Head, lane issuer.Lane, timeout time.Duration, done func(*schema.Head, error))
	}
	// HasQuorum reports whether a quorum of voters is responsive.
	HasQuorum func() bool
}

// The Publisher keeps the checkpoint of the tlog-tiles API: the largest committed head that has an
// origin signature.
type Publisher struct {
	PublisherConfig
	head *schema.Head
	// polledHead is head as of the previous poll, and publishing is set until a poll's signature ends.
	polledHead *schema.Head
	publishing bool
	// size is the committed size, for readers on other goroutines.
	size atomic.Int64
	// received holds each peer's latest origin-signed head, unverified.
	received map[schema.MemberID]*schema.Head
	headStorage
}

// Init restores the stored checkpoint, if the log covers it.
func (p *Publisher) Init(config PublisherConfig, stored *ledger.Stored) {
	p.PublisherConfig, p.received = config, map[schema.MemberID]*schema.Head{}
	if size := ledger.GetHeadSize(stored.Published); size <= p.Ledger.Log.Size() {
		p.head = stored.Published
		p.size.Store(size)
	}
	p.headStorage = headStorage{
		saved:    ledger.Heads{Committed: stored.Head, Published: p.head},
		requests: map[schema.MemberID][]*schema.Head{}, storedSizes: map[schema.MemberID]int64{},
	}
}

// GetHead returns the largest head with an origin signature, or nil.
func (p *Publisher) GetHead() *schema.Head { return p.head }

// ObserveCommit raises the size up to which the log may be served.
func (p *Publisher) ObserveCommit(head *schema.Head) {
	p.size.Store(max(head.Size, p.size.Load()))
	if len(p.requests) > 0 {
		p.continuation.Request(p.Scheduler, p.continueStorage)
	}
}

// GetCommittedSize is safe for concurrent use.
func (p *Publisher) GetCommittedSize() int64 { return p.size.Load() }

// ReceivePublished keeps an untrusted head for AdoptFromPeers.
func (p *Publisher) ReceivePublished(from schema.MemberID, head *schema.Head) {
	p.received[from] = head
}

// ObserveSigned takes a committed head that has received its origin signature. The peers get it
// before any client does, so that their checkpoints cover every receipt if the quorum is lost.
func (p *Publisher) ObserveSigned(head *schema.Head) {
	if head.Size > ledger.GetHeadSize(p.head) {
		p.head = head
		p.Peers.Broadcast(&peermsg.Published{Head: *head})
	}
}

// AdoptFromPeers takes the largest valid head that a peer has published. They are verified only
// here, since most are superseded before anyone reads them.
func (p *Publisher) AdoptFromPeers() {
	candidates := slices.DeleteFunc(slices.Clone(p.Peers.List()), func(from *peers.Peer) bool { return p.received[from.ID] == nil })
	slices.SortStableFunc(candidates, func(a, b *peers.Peer) int { return cmp.Compare(p.received[b.ID].Size, p.received[a.ID].Size) })
	for _, from := range candidates {
		if !p.adoptHead(from.ID, p.received[from.ID]) {
			delete(p.received, from.ID)
		}
	}
}

// adoptHead makes the untrusted head of a peer the checkpoint, if it is larger and this replica has executed it. It
// returns false if head is of no further use.
func (p *Publisher) adoptHead(from schema.MemberID, head *schema.Head) (isUsable bool) {
	if head.OriginSignature == nil {
		return false
	}
	if head.Size <= ledger.GetHeadSize(p.head) {
		return true
	}
	if err := p.GetChain().VerifyHead(head); err != nil {
		p.Peers.ReportFault(from, peers.IgnoreUnknownEpoch(err))
		return false
	}
	p.Committer.LearnHead(head)
	if head.Size > p.Committer.GetSize() {
		return true
	}
	// A head that a recovery before state version 4 has dropped verifies too.
	if tree, err := p.Ledger.Log.TreeAt(head.Size); err == nil && tree.Hash == head.Root {
		p.head = head
	}
	return true
}

// RefreshCheckpoint keeps the checkpoint close behind the committed head, since none can be signed once the
// quorum is lost. While certificates are issued, their receipts do that already. Without a quorum the peers
// get the checkpoint, since each may have stored a different one.
func (p *Publisher) RefreshCheckpoint() {
	p.AdoptFromPeers()
	p.repeatStorageRequest()
	if p.head != nil && !p.HasQuorum() {
		p.Peers.Broadcast(&peermsg.Published{Head: *p.head})
	}
	if p.head == p.polledHead && !p.publishing {
		p.publishing = true
		p.PublishHead(func() { p.publishing = false })
	}
	p.polledHead = p.head
}

// PublishHead brings the checkpoint up to the committed head if a quorum can sign, then calls done.
func (p *Publisher) PublishHead(done func()) {
	if p.Committer.GetSize() <= ledger.GetHeadSize(p.head) || !p.HasQuorum() || p.GetChain().Latest().Authority == nil {
		done()
		return
	}
	p.Signer.SignHead(p.Committer.GetHead(), issuer.BulkLane, publishTimeout, func(*schema.Head, error) { done() })
}
