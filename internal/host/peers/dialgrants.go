package peers

import (
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A host cannot tell a lying relay from one that waits for the replicas, so each replica decides whether the host may connect.
// The host asks by datagram. Where datagrams are blocked, it dials with the request as its ticket. See journal/fallback-design.md.
const (
	// A replica that has not answered is asked again after a backoff within these bounds.
	minSilenceDelay, maxSilenceDelay = time.Second, 16 * time.Second
	// A dial without a grant is repeated after a backoff within these bounds, unless it succeeds.
	minTicketDelay, maxTicketDelay = 4 * time.Second, time.Minute
)

var (
	errDialDeclined       = protocol.RefuseFor(time.Second, schema.Overloaded, "replica grants no dial to a host that has relays")
	errReplicaUnavailable = protocol.RefuseFor(time.Second, schema.Unavailable, "replica is starting, or has no quorum")
)

// A grantState is what a host with relays knows about the admission of one replica.
type grantState struct {
	// grantedUntil ends the last grant, which covers one dial unless isSpent.
	grantedUntil time.Duration
	isSpent      bool
	refusals     [protocol.DialPurposeCount]dialRefusal
	// silenceCount counts the requests since the last answer. The last of those has timed out at silentAt, and the next may follow at askAt.
	silenceCount    int
	silentAt, askAt time.Duration
	// ticketCount counts the dials without a grant since the last connection. The next may follow at ticketAt.
	ticketCount int
	ticketAt    time.Duration
	// refusedTicketCount counts the handshakes that the replica has refused since the last connection.
	refusedTicketCount int
	// answeredAt is the time of the last response, or 0.
	answeredAt time.Duration
	requests   [protocol.DialPurposeCount]env.SharedOperation
	dialRequester
}

// A dialRefusal holds until retryAt.
type dialRefusal struct {
	err     error
	retryAt time.Duration
}

func (p *Peer) getGrantState() *grantState {
	if p.grant == nil {
		p.grant = new(grantState)
	}
	return p.grant
}

// hasGrant reports whether the host may use or open a connection for purpose. Calls that can wait need a new grant for an open
// connection too: they overtake the queue of a relay, so their host would otherwise stay for a whole backlog.
func (p *Peer) hasGrant(purpose protocol.DialPurpose) bool {
	g := p.getGrantState()
	isCurrent := p.set.env.Now() < g.grantedUntil
	if p.getConnectionState() == calling.Disconnected {
		return isCurrent && !g.isSpent
	}
	return isCurrent || purpose != protocol.DialForCalls
}

func (p *Peer) isRefusing(purpose protocol.DialPurpose) bool {
	return p.set.env.Now() < p.getGrantState().refusals[purpose].retryAt
}

func (p *Peer) hasAnsweredRecently() bool {
	g := p.getGrantState()
	return g.silenceCount == 0 && g.answeredAt > 0 && p.set.env.Now() < g.answeredAt+2*protocol.MaxDialRetryDelay
}

// getNextRequestTime returns the earliest time for a datagram with purpose.
func (p *Peer) getNextRequestTime(purpose protocol.DialPurpose) time.Duration {
	g := p.getGrantState()
	return max(g.refusals[purpose].retryAt, g.askAt)
}

func (p *Peer) needsRequest(purpose protocol.DialPurpose) bool {
	return !p.hasGrant(purpose) && p.set.env.Now() >= p.getNextRequestTime(purpose)
}

// listGrantors returns the members, or the configured addresses of a host without an epoch chain, most preferred first.
func (s *Set) listGrantors() []*Peer {
	hasChain := s.config.Trust.GetChain() != nil
	return slices.DeleteFunc(s.RankReplicas(), func(p *Peer) bool { return hasChain && p.loggedMember == nil })
}

// hasCorrectMatch reports whether more replicas match than may be faulty.
func (s *Set) hasCorrectMatch(matches func(*Peer) bool) bool {
	grantors := s.listGrantors()
	maxFaulty := quorum.MaxFaulty(len(grantors))
	return len(slices.DeleteFunc(grantors, func(p *Peer) bool { return !matches(p) })) > maxFaulty
}

// isRefused reports whether f+1 replicas refuse purpose. One of those is correct, and has said when to ask again.
func (s *Set) isRefused(purpose protocol.DialPurpose) bool {
	return s.hasCorrectMatch(func(p *Peer) bool { return p.isRefusing(purpose) })
}

// mayDialWithTicket reports whether p has just been silent, and datagrams seem to be blocked: f+1 replicas are silent, and at most f answer.
func (p *Peer) mayDialWithTicket(purpose protocol.DialPurpose) bool {
	s, g, now := p.set, p.getGrantState(), p.set.env.Now()
	if g.silenceCount == 0 || now > g.silentAt+maxSilenceAge || now < g.ticketAt || p.isRefusing(purpose) || s.isRefused(purpose) {
		return false
	}
	isSilent := func(other *Peer) bool { return other.getGrantState().silenceCount > 0 }
	mayAnswer := func(other *Peer) bool { return !isSilent(other) }
	return s.hasCorrectMatch(isSilent) && !s.hasCorrectMatch(mayAnswer)
}

// checkGrant returns nil if the host may call p for purpose.
func (p *Peer) checkGrant(purpose protocol.DialPurpose) error {
	switch {
	case p.hasGrant(purpose) || p.mayDialWithTicket(purpose):
		return nil
	case p.isRefusing(purpose):
		return p.grant.refusals[purpose].err
	default:
		return calling.ErrNoResponse
	}
}

// obtainGrant asks p if necessary, and calls done with the result of checkGrant, unless scope is cancelled before.
// If p is silent it asks the others, unless those have recently shown that datagrams are not blocked.
func (p *Peer) obtainGrant(scope *sched.Scope, purpose protocol.DialPurpose, done func(error)) {
	s := p.set
	finish := func() { done(p.checkGrant(purpose)) }
	if p.checkGrant(purpose) == nil || !p.needsRequest(purpose) || s.isRefused(purpose) && p.grant.silenceCount > 0 {
		finish()
		return
	}
	s.requestGrants(scope, []*Peer{p}, purpose, func() {
		if p.grant.silenceCount == 0 || p.mayDialWithTicket(purpose) || s.hasCorrectMatch((*Peer).hasAnsweredRecently) {
			finish()
			return
		}
		s.requestGrants(scope, s.listUnasked(purpose), purpose, finish)
	})
}

// listUnasked returns the replicas that may get a request for purpose now.
func (s *Set) listUnasked(purpose protocol.DialPurpose) []*Peer {
	return slices.DeleteFunc(s.listGrantors(), func(p *Peer) bool { return !p.needsRequest(purpose) })
}

// requestGrants calls done once each of replicas has answered or timed out, unless scope is cancelled before.
func (s *Set) requestGrants(scope *sched.Scope, replicas []*Peer, purpose protocol.DialPurpose, done func()) {
	env.ForEach(replicas, func(replica **Peer, done func()) {
		p := *replica
		start := func(done func(error)) {
			p.sendDialRequest(purpose, func() { done(nil) })
		}
		p.getGrantState().requests[purpose].Join(scope, start, func(error) { done() }, func() {})
	}, done)
}

// recordResponse takes the final response to a request for purpose.
func (p *Peer) recordResponse(purpose protocol.DialPurpose, response *protocol.DialResponse) {
	g, e := p.grant, p.set.env
	g.silenceCount, g.askAt, g.answeredAt = 0, 0, e.Now()
	if refusal := &g.refusals[purpose]; errors.Is(refusal.err, errReplicaUnavailable) && response.Decision != protocol.DialUnavailable {
		*refusal = dialRefusal{}
		for _, other := range p.set.replicas { // The outage has ended, so the silent replicas may have returned.
			other.getGrantState().askAt = 0
		}
	}
	// Relays can withhold the epoch with the replica's new key, which the host then learns from the connection.
	if response.Decision == protocol.DialGranted || response.Decision == protocol.DialUnverified && purpose == protocol.DialForExpiry {
		g.grantedUntil, g.isSpent = e.Now()+protocol.DialGrantPeriod, false
		e.Lifetime.After(0, p.set.searchGrant) // Stalled calls may use the grant of a sync, or a late one.
		return
	}
	delay := min(max(response.RetryAfter, protocol.MinDialRetryDelay), protocol.MaxDialRetryDelay)
	g.refusals[purpose] = dialRefusal{errDialDeclined, e.Now() + backoff.AddJitter(e.Random, delay)}
	if response.Decision == protocol.DialUnavailable {
		g.refusals[purpose].err = errReplicaUnavailable
	}
}

func (p *Peer) recordSilence() {
	g, e := p.grant, p.set.env
	g.silenceCount++
	g.silentAt = e.Now()
	g.askAt = e.Now() + backoff.Compute(e.Random, minSilenceDelay, maxSilenceDelay, g.silenceCount)
}

// connectAsFallback is Connect for a host that has relays. A dial spends the grant, or else has the replica decide about its ticket.
func (p *Peer) connectAsFallback(purpose protocol.DialPurpose) *Connection {
	g, e := p.getGrantState(), p.set.env
	if p.getConnectionState() != calling.Disconnected {
		if g.silenceCount > 0 && !p.hasGrant(purpose) { // Without datagrams, only an eviction ends a grant.
			g.grantedUntil = e.Now() + protocol.DialGrantPeriod
		}
		return p.connection
	}
	ticket := p.buildDialRequest(purpose)
	if ticket.IsGranted = p.hasGrant(purpose); !ticket.IsGranted {
		g.ticketCount++
		g.ticketAt = e.Now() + backoff.Compute(e.Random, minTicketDelay, maxTicketDelay, g.ticketCount)
		g.grantedUntil = e.Now() + protocol.DialGrantPeriod
	}
	g.isSpent = true
	p.connection = openConnection(p, ticket)
	return p.connection
}

// recordRefusedTicket follows a handshake that the replica has refused. Its backoff ignores the dials of a stopped replica,
// and holds only for the ticket's purpose: a replica without a quorum refuses refreshes, and serves stale reads.
func (p *Peer) recordRefusedTicket(ticket *protocol.DialRequest) {
	g, e := p.grant, p.set.env
	g.refusedTicketCount++
	g.ticketAt = 0
	g.refusals[ticket.Purpose] = dialRefusal{errDialDeclined, e.Now() + backoff.Compute(e.Random, minTicketDelay, maxTicketDelay, g.refusedTicketCount)}
}

// RequestAdmission reports whether f+1 replicas refuse a host with relays its calls to all members, or scope is cancelled.
func (s *Set) RequestAdmission(scope *sched.Scope, done func(isRefused bool)) {
	purpose := s.getCallPurpose()
	var replicas []*Peer
	if !s.isRefused(purpose) {
		replicas = s.listUnasked(purpose)
	}
	wait := scope.NewChild()
	wait.OnCancel(func() { done(scope.Err() != nil || s.isRefused(purpose)) })
	s.requestGrants(wait, replicas, purpose, wait.Close)
}
