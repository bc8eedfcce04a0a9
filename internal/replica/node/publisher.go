package node

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/schema"
)

// publishTimeout bounds the wait for an origin signature before an older checkpoint is served.
const publishTimeout = 500 * time.Millisecond

// The publisher keeps the checkpoint of the tlog-tiles API: the largest committed head that has an
// origin signature.
type publisher struct {
	*Node
	head *schema.Head
	// polledHead is head as of the previous poll, and publishing is set until a poll's signature ends.
	polledHead *schema.Head
	publishing bool
	// size is the committed size, for readers on other goroutines.
	size atomic.Int64
}

func (p *publisher) restore(stored *ledger.Stored) {
	if size := getHeadSize(stored.Published); size <= p.ledger.Log.Size() {
		p.head = stored.Published
		p.size.Store(size)
	}
}

func (p *publisher) observeCommit(head *schema.Head) { p.size.Store(max(head.Size, p.size.Load())) }

// observeSigned takes a committed head that has received its origin signature. The peers get it
// before any client does, so that their checkpoints cover every receipt if the quorum is lost.
func (p *publisher) observeSigned(head *schema.Head) {
	if head.Size > getHeadSize(p.head) {
		p.head = head
		p.peers.broadcast(&Published{*head})
	}
}

// adoptFromPeers takes the largest valid head that a peer has published. They are verified only
// here, since most are superseded before anyone reads them.
func (p *publisher) adoptFromPeers() {
	candidates := slices.DeleteFunc(slices.Clone(p.peers.list), func(from *peer) bool { return from.published == nil })
	slices.SortStableFunc(candidates, func(a, b *peer) int { return cmp.Compare(b.published.Size, a.published.Size) })
	for _, from := range candidates {
		head := from.published
		if head.Size <= getHeadSize(p.head) || head.OriginSignature == nil {
			continue
		}
		if err := p.chain.VerifyHead(head); err != nil {
			from.published = nil
			p.peers.reportFault(from, ignoreUnknownEpoch(err))
		} else if p.committer.learnHead(head); head.Size <= p.committer.getSize() {
			p.head = head
		}
	}
}

// poll keeps the checkpoint close behind the committed head, since none can be signed once the
// quorum is lost. While certificates are issued, their receipts do that already.
func (p *publisher) poll() {
	if p.adoptFromPeers(); p.head == p.polledHead && !p.publishing {
		p.publishing = true
		p.publish(func() { p.publishing = false })
	}
	p.polledHead = p.head
}

// publish brings the checkpoint up to the committed head if a quorum can sign, then calls done.
func (p *publisher) publish(done func()) {
	if p.committer.getSize() <= getHeadSize(p.head) || !p.hasQuorum() || p.chain.Latest().Authority == nil {
		done()
		return
	}
	p.signing.signHead(p.committer.head, publishTimeout, func(*schema.Head, error) { done() })
}

// GetCheckpoint calls done with the published checkpoint as a signed note, or with nil if there is
// none yet. Until the first origin signature it has cosignatures only.
func (n *Node) GetCheckpoint(done func(note []byte)) {
	n.publisher.publish(func() {
		var note []byte
		if head := cmp.Or(n.publisher.head, n.committer.head); head != nil {
			note, _ = n.chain.FormatCheckpoint(head) // fails only before the authority is published
		}
		done(note)
	})
}

// CommittedSize returns the size up to which the log may be served. It is safe for concurrent use.
func (n *Node) CommittedSize() int64 { return n.publisher.size.Load() }
