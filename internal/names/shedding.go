package names

import (
	"time"

	"github.com/lomafreight/septet/schema"
)

// A server whose replies queue in the network must send less before they miss their deadlines. It
// cannot shorten a delta, so it has its resolvers evict their idle names. See journal/sync-congestion.md.
const (
	// When a storm starts, one interval's deltas can fill the network for seconds before any is late. So
	// a server also sheds load once its deltas exceed maxDeltaRate bytes a second by deltaBurst.
	maxDeltaRate = 80_000_000
	deltaBurst   = 300 * time.Millisecond
)

// A loadShedding is the part of a Server that decides when to send less.
type loadShedding struct {
	deltaLimit rateLimit
	// endsAt is when the last excess over maxDeltaRate ceases to count.
	endsAt time.Duration
	// servesRelaysUntil is MaxStaleness after the last sync of a relay.
	servesRelaysUntil time.Duration
}

func (s *Server) isSheddingLoad() bool {
	return s.config.Scheduler.Now() < s.shedding.endsAt || s.config.IsCongested()
}

func (s *Server) recordDelta(length int) {
	now, limit := s.config.Scheduler.Now(), &s.shedding.deltaLimit
	if limit.addCost(now, time.Second*time.Duration(length)/maxDeltaRate); limit.getDebt(now) > deltaBurst {
		limit.fullAt, s.shedding.endsAt = now+deltaBurst, now+maxRefreshInterval
	}
}

// reserveForRelays refuses a resolver that still waits for a relay, while this replica is congested and serves a relay.
// A relay's sync refreshes thousands of resolvers, and would queue behind the replies to those that leave it.
func (s *Server) reserveForRelays(pending *pendingSync) *schema.Refusal {
	now := s.config.Scheduler.Now()
	if pending.isFromRelay {
		s.shedding.servesRelaysUntil = now + MaxStaleness
	}
	if pending.isFallback && now < s.shedding.servesRelaysUntil && s.config.IsCongested() {
		return schema.Refuse(schema.Overloaded, "replica is congested, and serves relays before their resolvers")
	}
	return nil
}

// requestEviction refuses a refresh once, so that its resolver evicts idle names before this delta and
// not only before the next. Any resolver answers schema.NotFound by repeating the sync here with its
// selection, and RetryAfter tells this refusal from a lost session.
func (s *Session) requestEviction(request *SyncRequest, selectorCount int) *schema.Refusal {
	now := s.server.config.Scheduler.Now()
	if request.Nonce == nil || !s.server.isSheddingLoad() {
		return nil
	}
	isInformed := now < s.informedUntil
	if s.informedUntil = now + congestionDuration; isInformed || request.Held != nil || selectorCount <= maxUnreducedNames {
		return nil
	}
	refusal := schema.Refuse(schema.NotFound, "server is congested: evict the idle ones of %d names and send the selection again", selectorCount)
	refusal.RetryAfter = time.Millisecond
	return refusal
}
