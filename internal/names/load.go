package names

import (
	"cmp"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A server cannot shorten a reply. Under load it has its resolvers sync less often, and then keep fewer
// names. See journal/sync-pacing.md.
const (
	// minBusySessionCount is the number of resolvers from which their syncs can be why a message is late.
	minBusySessionCount = 1000
	// maxQueueDelay is by how much a round trip to a peer may exceed its minimum. That minimum grows by
	// roundTripDrift with each sample, in case the route has changed.
	maxQueueDelay, roundTripDrift = 10 * time.Millisecond, 100 * time.Microsecond
	// reproofCost is charged for each held name that a reply proves again, which limits those to about 4 MB/s.
	reproofCost = 200 * time.Microsecond
	// maxWorkerWait is the wait for a worker from which deltas must be as small as on a congested link.
	maxWorkerWait = 500 * time.Millisecond
	// addedNameLength is what each new name adds to the limit of a delta.
	addedNameLength      = 1 << 10
	minOverflowRunLength = 2 * maxSessionSyncs
)

// isCongested reports whether the server's link or the members' processors are behind.
func (s *Server) isCongested() bool {
	return s.config.IsCongested() || s.pacer.isCongested(s.config.Scheduler.Now())
}

// IsBehind reports whether more than half of many resolvers await a reply. Requests then yield the processor.
func (s *Server) IsBehind() bool {
	return s.sessionCount >= minBusySessionCount && s.pendingCount > s.sessionCount/2 && s.isCongested()
}

func (s *Server) isPaced() bool {
	return s.pacer.getInterval(s.config.Scheduler.Now()) > RefreshInterval
}

// recordRoundTrip takes a peer's response. More late peers than may be faulty mean a queue at this replica, or at many.
func (s *Server) recordRoundTrip(r *round, peer schema.MemberID) {
	now := s.config.Scheduler.Now()
	roundTrip := now - r.startedAt
	minimum := min(roundTrip, cmp.Or(s.rounds.minRoundTrips[peer], roundTrip)+roundTripDrift)
	s.rounds.minRoundTrips[peer] = minimum
	if roundTrip > minimum+maxQueueDelay {
		r.lateCount++
	}
	if r.lateCount > s.config.Membership().MaxFaulty() && s.sessionCount >= minBusySessionCount {
		s.pacer.recordDelay(now)
	}
}

// recordWait takes the start of a wait for a round or for a worker.
func (s *Server) recordWait(startedAt time.Duration) {
	if now := s.config.Scheduler.Now(); now-startedAt >= roundRetryInterval && s.sessionCount >= minBusySessionCount {
		s.pacer.recordCongestion(now)
	}
}

// recordBatchDuration leaves a replica the slack to take over the resolvers of another. A relay has no cohorts.
func (s *Server) recordBatchDuration(batch []*pendingSync) {
	if now := s.config.Scheduler.Now(); batch[0].isInCohort && now-batch[0].settledAt > cohortInterval/2 && s.sessionCount >= minBusySessionCount {
		s.pacer.recordDelay(now)
	}
}

// getQuorumTimeout is longer under congestion, since a refusal sends the resolver to another replica.
func (s *Server) getQuorumTimeout() time.Duration {
	if s.isCongested() {
		return MaxStaleness
	}
	return quorumTimeout
}

// paceBatch sets the interval and the limits of each reply.
func (s *Server) paceBatch(batch []*pendingSync) {
	now, isLinkCongested := s.config.Scheduler.Now(), s.config.IsCongested()
	settledAt := slices.MinFunc(batch, func(a, b *pendingSync) int { return cmp.Compare(a.settledAt, b.settledAt) }).settledAt
	s.recordWait(settledAt)
	if isLinkCongested {
		s.pacer.recordCongestion(now)
	}
	for _, pending := range batch {
		pending.pace = pace{
			interval:       s.pacer.reserveRefresh(now, pending.cohortAt, s.sessionCount) + pending.phaseShift,
			isCongested:    s.pacer.isCongested(now),
			maxDeltaLength: s.reserveDelta(pending, isLinkCongested || now-settledAt > maxWorkerWait && s.pacer.isCongested(now)),
		}
	}
}

// A pace is what a worker needs of the server's load.
type pace struct {
	interval       time.Duration
	isCongested    bool
	maxDeltaLength int
}

// reserveDelta returns the limit of a settled sync's delta. It is low if the resolver could evict names, and the
// server is congested or must prove all the names of many resolvers again.
func (s *Server) reserveDelta(pending *pendingSync, hasLongQueue bool) int {
	now, heldCount := s.config.Scheduler.Now(), pending.countHeldNames()
	addedLength := addedNameLength * max(len(pending.next.Selection.Selectors())-heldCount, 0)
	switch {
	case pending.IsReduced || pending.isMirror || heldCount < reductionFactor:
	case hasLongQueue:
		return addedLength + minLargeDeltaLength/reductionFactor
	case s.pacer.isCongested(now), pending.isSelfContained() && s.reproofLimit.getDebt(now) >= sessionBurst:
		return addedLength + minLargeDeltaLength
	case pending.isSelfContained():
		s.reproofLimit.addCost(now, reproofCost*time.Duration(heldCount))
	}
	return MaxDeltaLength
}

func (p *pendingSync) countHeldNames() int { return len(p.base.Selection.Selectors()) }

// An overflowRun counts the consecutive deltas of a batch that have exceeded a low limit. Finding that out costs about
// as much as a reply, so after minOverflowRunLength, syncs with as many names are refused without it.
type overflowRun struct{ length, minHeldCount int }

func (r *overflowRun) predictsOverflow(pending *pendingSync) bool {
	return r.length >= minOverflowRunLength && pending.maxDeltaLength < MaxDeltaLength && pending.head != nil && pending.countHeldNames() >= r.minHeldCount
}

func (r *overflowRun) recordDelta(pending *pendingSync, hasOverflowed bool) {
	switch {
	case pending.maxDeltaLength == MaxDeltaLength || pending.head == nil:
	case hasOverflowed:
		r.length, r.minHeldCount = r.length+1, min(pending.countHeldNames(), cmp.Or(r.minHeldCount, MaxSelectors))
	case r.length < minOverflowRunLength:
		*r = overflowRun{}
	}
}

// errMustReduce asks a resolver to evict names and to repeat the sync. RetryAfter tells it from a lost session.
var errMustReduce = protocol.RefuseFor(time.Millisecond, schema.NotFound, "delta exceeds %d bytes under load: evict names", minLargeDeltaLength)

// setPace sets the reply's interval and load.
func (p *pendingSync) setPace(reply *SyncReply) {
	reply.RefreshInterval = min(p.interval, maxRefreshInterval)
	reply.IsOverloaded = p.isCongested
}
