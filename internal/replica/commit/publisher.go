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
		List() []*peers.Peer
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
}

// Init restores the stored checkpoint, if the log covers it.
func (p *Publisher) Init(config PublisherConfig, stored *ledger.Stored) {
	p.PublisherConfig, p.received = config, map[schema.MemberID]*schema.Head{}
	if size := ledger.GetHeadSize(stored.Published); size <= p.Ledger.Log.Size() {
		p.head = stored.Published
		p.size.Store(size)
	}
}

// GetHead returns the largest head with an origin signature, or nil.
func (p *Publisher) GetHead() *schema.Head { return p.head }

// ObserveCommit raises the size up to which the log may be served.
func (p *Publisher) ObserveCommit(head *schema.Head) { p.size.Store(max(head.Size, p.size.Load())) }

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
		head := p.received[from.ID]
		if head.Size <= ledger.GetHeadSize(p.head) || head.OriginSignature == nil {
			continue
		}
		if err := p.GetChain().VerifyHead(head); err != nil {
			delete(p.received, from.ID)
			p.Peers.ReportFault(from.ID, peers.IgnoreUnknownEpoch(err))
			continue
		}
		p.Committer.LearnHead(head)
		if head.Size > p.Committer.GetSize() {
			continue
		}
		// A head that a recovery before state version 4 has dropped verifies too.
		if tree, err := p.Ledger.Log.TreeAt(head.Size); err == nil && tree.Hash == head.Root {
			p.head = head
		}
	}
}

// RefreshCheckpoint keeps the checkpoint close behind the committed head, since none can be signed once the
// quorum is lost. While certificates are issued, their receipts do that already.
func (p *Publisher) RefreshCheckpoint() {
	p.AdoptFromPeers()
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
