package names

import (
	"time"

	"github.com/lomafreight/septet/schema"
)

// A server cannot shorten a reply. Under load it has its resolvers sync less often, and then keep fewer
// names. See journal/resolver-load.md.
const (
	// targetDeltaRate is the rate of delta bytes, per second, above which resolvers are asked to sync less
	// often. Above maxDeltaRate at the longest interval, they are told of overload.
	targetDeltaRate = 12_000_000
	maxDeltaRate    = 80_000_000
	// minBusySessionCount is the number of resolvers from which their syncs can be why a round is slow.
	minBusySessionCount = 1000
	// reproofCost is charged for each held name that a reply proves again, which limits those to about 5 MB/s.
	reproofCost = 200 * time.Microsecond
)

// isCongested reports whether the server's link or the members' processors are behind.
func (s *Server) isCongested() bool {
	return s.config.IsCongested() || s.config.Scheduler.Now() < s.rounds.slowUntil
}

func (s *Server) recordRoundDuration(r *round) {
	now := s.config.Scheduler.Now()
	if now-r.startedAt < roundRetryInterval || s.sessionCount < minBusySessionCount {
		return
	}
	s.rounds.slowUntil = now + 3*MaxStaleness
	if now-r.startedAt < quorumTimeout || s.config.SetBacklogged == nil {
		return
	}
	endsAt := now + maxRefreshInterval
	s.backloggedUntil = endsAt
	s.config.SetBacklogged(true)
	s.config.Scheduler.After(maxRefreshInterval, func() {
		if s.backloggedUntil == endsAt { // timers may run out of order
			s.config.SetBacklogged(false)
		}
	})
}

// getQuorumTimeout is longer under congestion, since a refusal sends the resolver to another replica, and
// a fallback to proofs costs more than the wait.
func (s *Server) getQuorumTimeout() time.Duration {
	if s.isCongested() {
		return MaxStaleness
	}
	return quorumTimeout
}

// A serverLoad is what a worker needs to pace the resolvers.
type serverLoad struct {
	sessionCount                 int
	isCongested, isLinkCongested bool
}

// computePace returns the interval at which replies with deltaLength bytes of changes to every session make
// targetDeltaRate. It has few possible values, so that a cohort has few base versions. Eviction saves bytes
// and costs processor time in misses, so only a large delta on a full link is overload.
func (l serverLoad) computePace(deltaLength int) (interval time.Duration, isOverloaded bool) {
	totalLength := deltaLength * l.sessionCount
	if l.isLinkCongested || time.Second/maxDeltaRate*time.Duration(totalLength) > maxRefreshInterval {
		return maxRefreshInterval, deltaLength > minLargeDeltaLength
	}
	if l.isCongested {
		return maxRefreshInterval, false
	}
	interval = time.Second / targetDeltaRate * time.Duration(totalLength)
	return min(max(interval.Round(4*cohortInterval), RefreshInterval), maxRefreshInterval), false
}

// setPace sets the reply's interval and load.
func (l serverLoad) setPace(pending *pendingSync, reply *SyncReply) {
	deltaLength := len(reply.Delta)
	if pending.nonce == nil || pending.isSelfContained() { // It says nothing about the next one.
		deltaLength = 0
	}
	interval, isOverloaded := l.computePace(deltaLength)
	pending.isExpensive = deltaLength > minLargeDeltaLength || interval > RefreshInterval
	reply.RefreshInterval = min(interval+pending.phaseShift, maxRefreshInterval)
	if pending.IsCompact {
		reply.IsOverloaded = isOverloaded
	} else if isOverloaded {
		reply.RefreshInterval = MaxStaleness // A resolver of the first release takes this for overload.
	}
}

// declineOptional refuses a hedge while the server is congested.
func (s *Server) declineOptional(request *SyncRequest) *schema.Refusal {
	if !request.IsOptional || !s.isCongested() {
		return nil
	}
	refusal := schema.Refuse(schema.Overloaded, "server is congested, and declines an optional sync")
	refusal.RetryAfter = maxRefreshInterval
	return refusal
}

// limitReproof refuses a settled sync whose held names must all be proven again, if many resolvers need that
// at once. The resolver then evicts its idle names and asks again. RetryAfter tells this from a lost session.
func (s *Server) limitReproof(pending *pendingSync) *schema.Refusal {
	now, count := s.config.Scheduler.Now(), len(pending.base.Selection.Selectors())
	if count == 0 || !pending.IsCompact || pending.IsReduced || !pending.isSelfContained() {
		return nil
	}
	if s.reproofLimit.getDebt(now) < sessionBurst && !s.isCongested() {
		s.reproofLimit.addCost(now, reproofCost*time.Duration(count))
		return nil
	}
	refusal := schema.Refuse(schema.NotFound, "server has no delta: evict the idle ones of %d names and send the selection again", count)
	refusal.RetryAfter = time.Millisecond
	return refusal
}
