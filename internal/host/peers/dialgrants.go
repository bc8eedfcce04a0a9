package peers

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/net/protocol"
)

// A host cannot tell a lying relay from one that waits for the replicas. So its stalled calls go to the replicas once it has collected
// the dial grants of f+1. One of those is correct, and has counted the host. See journal/dial-grants.md.
const (
	grantPollTimeout = 500 * time.Millisecond
	// The delay after a round of probes doubles from minProbeDelay, until the host is admitted or none is needed for maxProbeDelay.
	minProbeDelay, maxProbeDelay = time.Second, 16 * time.Second
	// A refusal of a grant shows for refusalLifetime that datagrams reach the replica.
	refusalLifetime = 3 * maxProbeDelay
	// An attacker that shares the host's address, or has very many, can take all its grants. So a host admits itself once it has
	// waited for minForcedDelay, and up to forcedDelayPerRelay for each counted relay.
	minForcedDelay, forcedDelayPerRelay = 4 * time.Minute, 24 * time.Second
	// answerTimeout lets a grant count after the poll that has asked for it.
	answerTimeout = 2 * grantPollTimeout
)

// A grantCollector probes the replicas while any call waits for admission.
type grantCollector struct {
	// progress is published after each round, and at the admission.
	progress      sched.Event[struct{}]
	waiterCount   int
	isRunning     bool
	admittedUntil time.Duration
	// failureCount counts the rounds since the last admission. The next may start at nextProbeAt.
	failureCount int
	nextProbeAt  time.Duration
	// waitDuration sums the time of those rounds, and of those before a pause of less than minForcedDelay.
	waitDuration time.Duration
	// lastIndex selects the replica whose turn was the last.
	lastIndex int
	// records has an entry for each address that was probed.
	records map[string]*probeRecord
}

type probeRecord struct {
	cookie uint64
	// decision is the last for protocol.DialForCalls. A grant is kept until the admission, so contention wastes none, and a refusal until refusedUntil.
	decision     protocol.DialDecision
	refusedUntil time.Duration
}

func (r *probeRecord) isGranted() bool { return r.decision == protocol.DialGranted }

func (r *probeRecord) isRefusing(now time.Duration) bool { return now < r.refusedUntil }

func (g *grantCollector) getRecord(address string) *probeRecord {
	if g.records[address] == nil {
		if g.records == nil {
			g.records = map[string]*probeRecord{}
		}
		g.records[address] = new(probeRecord)
	}
	return g.records[address]
}

// admitHost spends the grants.
func (s *Set) admitHost() {
	g := &s.grants
	for _, record := range g.records {
		*record = probeRecord{cookie: record.cookie}
	}
	g.admittedUntil, g.waitDuration = s.env.Now()+protocol.DialGrantPeriod, 0
	g.progress.Publish(struct{}{})
}

func (s *Set) isAdmitted() bool { return s.env.Now() < s.grants.admittedUntil }

// isRefused reports whether f+1 replicas have recently refused a grant. Otherwise datagrams may reach only liars.
func (s *Set) isRefused(ignoresOutage bool) bool {
	return !s.isAdmitted() && s.hasCorrectMatch(func(record *probeRecord) bool {
		return record.isRefusing(s.env.Now()) && (!ignoresOutage || record.decision != protocol.DialUnavailable)
	})
}

// hasCorrectMatch reports whether the records of more replicas than may be faulty match.
func (s *Set) hasCorrectMatch(matches func(*probeRecord) bool) bool {
	addresses := s.listProbeAddresses()
	maxFaulty := quorum.MaxFaulty(len(addresses))
	return len(slices.DeleteFunc(addresses, func(address string) bool { return !matches(s.grants.getRecord(address)) })) > maxFaulty
}

// awaitAdmission calls done once the host is admitted, and onRoundFailed after each round before that, until scope is cancelled.
func (s *Set) awaitAdmission(scope *sched.Scope, onRoundFailed, done func()) {
	g, now := &s.grants, s.env.Now()
	if s.isAdmitted() {
		done()
		return
	}
	g.waiterCount++
	env.AwaitEvent(scope, &g.progress, func(struct{}) {
		if g.waiterCount--; !s.isAdmitted() {
			onRoundFailed()
		}
		s.awaitAdmission(scope, onRoundFailed, done)
	}, func() { g.waiterCount-- })
	if g.isRunning {
		return
	}
	if g.nextProbeAt == 0 || now > g.nextProbeAt+maxProbeDelay {
		g.failureCount, g.lastIndex = 0, int(s.env.Random.Uint32()>>1)
	}
	if now > g.nextProbeAt+minForcedDelay {
		g.waitDuration = 0
	}
	g.isRunning = true
	s.env.Lifetime.After(max(g.nextProbeAt-now, 0), s.runProbeRound)
}

func (s *Set) runProbeRound() {
	g := &s.grants
	if g.isRunning = g.waiterCount > 0; !g.isRunning {
		return
	}
	startedAt := s.env.Now()
	if g.waitDuration >= minForcedDelay+s.spreadDelay(forcedDelayPerRelay) {
		s.admitHost()
	}
	finishRound := func() {
		if g.failureCount++; s.isAdmitted() {
			g.failureCount = 0
		}
		delay := backoff.Compute(s.env.Random, minProbeDelay, maxProbeDelay, max(g.failureCount, 1))
		g.nextProbeAt = s.env.Now() + delay
		g.waitDuration += g.nextProbeAt - startedAt
		s.env.Lifetime.After(delay, s.runProbeRound)
		g.progress.Publish(struct{}{})
	}
	addresses := s.listProbeAddresses()
	s.probeInTurn(addresses, len(addresses), finishRound)
}

// probeInTurn asks up to maxCount of addresses, one at a time, until one answers. So a backlog costs about one datagram for each
// round, and a liar can fail only its own turn. After a grant it asks all others, which then probably grant too.
func (s *Set) probeInTurn(addresses []string, maxCount int, done func()) {
	g := &s.grants
	if maxCount == 0 || s.isAdmitted() {
		done()
		return
	}
	g.lastIndex = (g.lastIndex + 1) % len(addresses)
	record := g.getRecord(addresses[g.lastIndex])
	hadGrant := record.isGranted()
	s.requestGrants(s.env.Lifetime, addresses[g.lastIndex:][:1], grantPollTimeout, func() {
		switch {
		case record.isRefusing(s.env.Now()):
			done()
		case record.isGranted() && !hadGrant:
			s.requestGrants(s.env.Lifetime, addresses, grantPollTimeout, done)
		default:
			s.probeInTurn(addresses, maxCount-1, done)
		}
	})
}

// RequestAdmission reports whether f+1 replicas refuse the host a direct call. It does not call done after the host's end.
func (s *Set) RequestAdmission(done func(isRefused bool)) {
	s.requestGrants(s.env.Lifetime, s.listProbeAddresses(), grantPollTimeout, func() { done(s.isRefused(false)) })
}

// listProbeAddresses returns one address for each member, or the configured ones without an epoch chain.
func (s *Set) listProbeAddresses() (addresses []string) {
	chain := s.config.Trust.GetChain()
	if chain == nil {
		return slices.Clone(s.config.Replicas)
	}
	for _, member := range chain.Latest().Members {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

// requestGrants probes those of addresses whose grant is missing. It calls done at the admission, after all answers or after timeout,
// unless parent is cancelled.
func (s *Set) requestGrants(parent *sched.Scope, addresses []string, timeout time.Duration, done func()) {
	g := &s.grants
	addresses = slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return s.isAdmitted() || g.getRecord(address).isGranted() })
	if len(addresses) == 0 {
		timeout = 0
	}
	scope, answerCount := parent.WithTimeout(timeout), 0
	scope.OnCancel(func() {
		if parent.Err() == nil {
			done()
		}
	})
	for _, address := range addresses {
		probeScope := s.env.Lifetime.WithTimeout(answerTimeout)
		s.sendDialProbe(probeScope, address, protocol.DialForCalls, func(decision protocol.DialDecision) {
			probeScope.Close()
			s.recordDecision(g.getRecord(address), decision)
			if answerCount++; s.isAdmitted() || answerCount == len(addresses) {
				scope.Close()
			}
		})
	}
}

// recordDecision keeps a grant despite the refusal of a concurrent probe.
func (s *Set) recordDecision(record *probeRecord, decision protocol.DialDecision) {
	if s.isAdmitted() || record.isGranted() {
		return
	}
	if record.decision, record.refusedUntil = decision, 0; !record.isGranted() {
		record.refusedUntil = s.env.Now() + refusalLifetime
	} else if s.hasCorrectMatch((*probeRecord).isGranted) {
		s.admitHost()
	}
}

// sendDialProbe calls done with the replica's decision, unless scope is cancelled before. It repeats the probe once for a new cookie.
func (s *Set) sendDialProbe(scope *sched.Scope, address string, purpose protocol.DialPurpose, done func(protocol.DialDecision)) {
	record := s.grants.getRecord(address)
	send := func(done func(protocol.DialDecision)) {
		probe := protocol.DialProbe{Purpose: purpose, Nonce: s.env.Random.Uint64(), Cookie: record.cookie}
		s.config.Network.SendDatagram(scope, address, wire.Marshal(&probe), func(payload []byte) {
			var answer protocol.DialAnswer
			if wire.Unmarshal(payload, &answer) == nil && answer.Nonce == probe.Nonce {
				record.cookie = answer.Cookie
				done(answer.Decision)
			}
		})
	}
	send(func(decision protocol.DialDecision) {
		if decision == protocol.DialNeedsCookie {
			send(done)
		} else {
			done(decision)
		}
	})
}
