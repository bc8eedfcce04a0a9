package blocking

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

const (
	// minBacklog is the number of unanswered requests from which further ones wait to share a signature.
	minBacklog = 8
	// The wait ends when the backlog has drained below minBacklog, or after delayPerRequest for each of its
	// requests, up to maxSigningDelay.
	delayPerRequest, maxSigningDelay = 5 * time.Millisecond, 250 * time.Millisecond
)

// A requestSigner signs the certificate requests behind a backlog together, which saves every replica
// most of their signature checks. See journal/shared-signatures.md. The zero value is ready to use.
type requestSigner struct {
	mutex sync.Mutex
	// unansweredCount excludes the requests of pending.
	unansweredCount int
	// pending is nil while unansweredCount is below minBacklog.
	pending *signingRound
}

// A signingRound collects the requests of one author. The goroutine of the first one signs them.
type signingRound struct {
	author   schema.PublicKey
	requests []*unsignedRequest
	delay    time.Duration
	// closed is closed once the round takes no further request.
	closed chan struct{}
}

type unsignedRequest struct {
	*schema.Request
	nameKey trie.Key
	signed  chan struct{}
}

// signIssue signs the request for the instance name. The caller must call finishRequest when it is answered.
func (s *requestSigner) signIssue(genesis schema.Hash, author ed25519.PrivateKey, request *schema.Request, name schema.InstanceName) {
	unsigned := &unsignedRequest{request, nametrie.Key(name), make(chan struct{})}
	round, isFirst := s.joinRound(unsigned)
	if !isFirst {
		<-unsigned.signed
		return
	}
	select {
	case <-round.closed:
	case <-time.After(round.delay):
		s.closeRound(round)
	}
	round.signRequests(genesis, author)
}

func (s *requestSigner) joinRound(request *unsignedRequest) (round *signingRound, isFirst bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending == nil || s.pending.author != request.Author {
		s.closePendingLocked()
		s.pending = &signingRound{author: request.Author, delay: min(time.Duration(s.unansweredCount)*delayPerRequest, maxSigningDelay), closed: make(chan struct{})}
	}
	round = s.pending
	round.requests = append(round.requests, request)
	if s.unansweredCount < minBacklog {
		s.closePendingLocked()
	}
	return round, len(round.requests) == 1
}

func (s *requestSigner) finishRequest() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unansweredCount--
	if s.unansweredCount < minBacklog {
		s.closePendingLocked()
	}
}

func (s *requestSigner) closeRound(round *signingRound) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending == round {
		s.closePendingLocked()
	}
}

func (s *requestSigner) closePendingLocked() {
	if s.pending != nil {
		s.unansweredCount += len(s.pending.requests)
		close(s.pending.closed)
		s.pending = nil
	}
}

// signRequests sorts the requests as replicas order a backlog. The entries of one signature are then
// adjacent, and compression stores it once.
func (r *signingRound) signRequests(genesis schema.Hash, author ed25519.PrivateKey) {
	slices.SortStableFunc(r.requests, func(a, b *unsignedRequest) int { return bytes.Compare(a.nameKey[:], b.nameKey[:]) })
	requests := make([]*schema.Request, len(r.requests))
	for i, unsigned := range r.requests {
		requests[i] = unsigned.Request
	}
	schema.SignRequests(genesis, author, requests...)
	for _, unsigned := range r.requests {
		close(unsigned.signed)
	}
}
