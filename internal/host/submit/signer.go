package submit

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

const (
	// minBacklog is the number of unanswered requests from which further ones wait to share a signature.
	minBacklog = 4
	// The wait ends when the backlog has drained below minBacklog, or below a number of waiting requests that fills a
	// signature. It lasts at most delayPerRequest for each request of the backlog, and at most maxSigningDelay.
	delayPerRequest, maxSigningDelay = 5 * time.Millisecond, time.Second
)

// A requestSigner signs requests off the loop. It signs the certificate requests behind a backlog together, which
// saves every replica most of their signature checks. See journal/shared-signatures.md.
type requestSigner struct {
	env     *env.Env
	genesis schema.Hash
	// unansweredCount excludes the requests of pending.
	unansweredCount int
	// pending is nil unless a request waits for others.
	pending *signingRound
}

// A signingRound collects the requests of one author.
type signingRound struct {
	author   ed25519.PrivateKey
	requests []unsignedRequest
}

type unsignedRequest struct {
	*schema.Request
	nameKey trie.Key
	done    func()
}

// signAlone gives request the signatures of signers, the first of which is its author.
func (s *requestSigner) signAlone(request *schema.Request, signers []ed25519.PrivateKey, done func()) {
	s.env.Go(sched.Urgent, func() {
		for _, key := range signers[1:] {
			request.Approve(s.genesis, key)
		}
		schema.SignRequests(s.genesis, signers[0], request)
	}, done)
}

// signIssue signs the request for the instance name. The caller must call finishRequest when it is answered.
func (s *requestSigner) signIssue(request *schema.Request, author ed25519.PrivateKey, name schema.InstanceName, done func()) {
	if s.pending != nil && !s.pending.author.Equal(author) {
		s.signPending()
	}
	if s.pending == nil {
		s.pending = &signingRound{author: author}
	}
	round := s.pending
	round.requests = append(round.requests, unsignedRequest{request, nametrie.Key(name), done})
	if len(round.requests) > 1 {
		return
	}
	var delay time.Duration // Even without a delay, the requests of one loop turn share a signature.
	if s.unansweredCount >= minBacklog {
		delay = min(time.Duration(s.unansweredCount)*delayPerRequest, maxSigningDelay)
	}
	s.env.After(delay, func() {
		if s.pending == round {
			s.signPending()
		}
	})
}

func (s *requestSigner) finishRequest() {
	s.unansweredCount--
	if s.pending == nil {
		return
	}
	if waitingCount := len(s.pending.requests); s.unansweredCount < minBacklog || waitingCount >= max(s.unansweredCount, schema.MaxRequestsPerSignature) {
		s.signPending()
	}
}

// signPending sorts the requests as replicas order a backlog. The entries of one signature are then
// adjacent, and compression stores it once.
func (s *requestSigner) signPending() {
	round := s.pending
	s.pending, s.unansweredCount = nil, s.unansweredCount+len(round.requests)
	s.env.Go(sched.Urgent, func() {
		slices.SortStableFunc(round.requests, func(a, b unsignedRequest) int { return bytes.Compare(a.nameKey[:], b.nameKey[:]) })
		requests := make([]*schema.Request, len(round.requests))
		for i, unsigned := range round.requests {
			requests[i] = unsigned.Request
		}
		schema.SignRequests(s.genesis, round.author, requests...)
	}, func() {
		for _, signed := range round.requests {
			signed.done()
		}
		round.requests = nil
	})
}
