package names

import (
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A server cannot shorten a reply. Under load it has its resolvers sync less often, and when that no longer
// suffices it takes no further ones. See journal/sync-overload.md.
const (
	// maxQueueDelay is the wait for a worker from which a server is saturated. With longer ones, its resolvers would hedge.
	maxQueueDelay = 800 * time.Millisecond
	// minResolverCount resolvers are admitted however slow the server is, since so few cannot be the cause.
	minResolverCount = 2048
	// From minBusyResolverCount resolvers on, a relay asks for busyRelayInterval. That saves it a fifth of its work, and
	// leaves 400 ms of the 1.5 s in which a change should reach every host. See journal/sync-roofline.md.
	minBusyResolverCount, busyRelayInterval = 1000, 1100 * time.Millisecond
	// An interval from minDelayedInterval on tells the resolver that the server has delayed the reply.
	minDelayedInterval = busyRelayInterval + cohortInterval
)

var errSaturated = protocol.RefuseFor(maxRefreshInterval, schema.Overloaded, "server is saturated, and takes no further resolver")

// getQueueDelay returns for how long the oldest settled sync has waited for a worker.
func (s *Server) getQueueDelay() time.Duration {
	if len(s.ready) == 0 {
		return 0
	}
	return s.config.Scheduler.Now() - s.ready[0].settledAt
}

// isSaturated reports whether another resolver would make those of the server stale.
func (s *Server) isSaturated() bool {
	return s.sessionCount >= minResolverCount && (s.getQueueDelay() > maxQueueDelay || s.config.IsCongested())
}

// HasRoom reports whether a resolver that has relays may come here instead. One host counts once.
func (s *Server) HasRoom() bool { return s.shares.Len() < minResolverCount }

// chooseInterval returns the interval for a resolver whose reply has waited for queueDelay. If it returns that much later, it
// finds the queue empty or no longer, so resolvers that have arrived together spread by themselves.
func (s *Server) chooseInterval(queueDelay time.Duration) time.Duration {
	interval := RefreshInterval
	if s.config.IsCongested() {
		return maxRefreshInterval
	} else if s.isRelay && s.sessionCount >= minBusyResolverCount {
		interval = busyRelayInterval
	}
	return min(interval+queueDelay.Truncate(cohortInterval), maxRefreshInterval)
}

func (s *Server) isPaced() bool { return s.chooseInterval(s.getQueueDelay()) > RefreshInterval }

// getQuorumTimeout is longer on a congested link, since a refusal sends the resolver to another replica.
func (s *Server) getQuorumTimeout() time.Duration {
	if s.config.IsCongested() {
		return MaxStaleness
	}
	return quorumTimeout
}

// paceBatch sets the interval of each reply.
func (s *Server) paceBatch(batch []*pendingSync) {
	now := s.config.Scheduler.Now()
	for _, pending := range batch {
		s.stats.RefreshInterval = s.chooseInterval(now - pending.settledAt)
		pending.interval = min(s.stats.RefreshInterval+pending.phaseShift, maxRefreshInterval)
		if now-pending.admittedAt > minSlowLatency/2 { // The resolver must not blame its link for a slow round.
			pending.interval = max(pending.interval, minDelayedInterval)
		}
	}
}
