package names

import (
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A share is what the sessions of one account may use together. The cost of a reply is known only once it
// is built, so the workers have at most one sync of a share. See journal/connection-isolation.md.
type share struct {
	limit      rateLimit
	isBuilding bool
	// settled holds the syncs that wait for the one that is being built.
	settled []*pendingSync
}

// SetAccount gives the Session the limits of all those with account, in place of its own. Call it before HandleSync.
func (s *Session) SetAccount(account string) {
	s.share, s.releaseShare = s.server.shares.Acquire(account, func() *share { return s.share })
}

func (s *share) checkDebt(now time.Duration) *schema.Refusal {
	excess := s.limit.getDebt(now) - sessionBurst
	if excess <= 0 {
		return nil
	}
	return protocol.RefuseFor(max(excess, roundRetryInterval), schema.Overloaded,
		"the host exceeds its limit of %d syncs or %d bytes a second", time.Second/syncCost, time.Second/byteCost)
}

// queueSettled passes a sync to the workers, after the earlier ones of its share.
func (s *Server) queueSettled(pending *pendingSync) {
	owner := pending.session.share
	switch {
	case owner.isBuilding:
		owner.settled = append(owner.settled, pending)
	case pending.hasRelayPriority():
		s.readyForRelays = append(s.readyForRelays, pending)
	default:
		s.ready = append(s.ready, pending)
	}
	owner.isBuilding, pending.settledAt = true, s.config.Scheduler.Now()
}

// finishBuild charges the share of built, and queues its next sync unless that reply has overdrawn it.
func (s *Server) finishBuild(built *pendingSync) {
	owner, now, length := built.session.share, s.config.Scheduler.Now(), len(built.payload)
	if built.refusal != nil && !built.refusal.Code.Temporary() {
		length = MaxDeltaLength // the work was done before the limit stopped it
	}
	if built.isDeferred {
		length += maxUndeferredLength
	}
	owner.limit.addCost(now, byteCost*time.Duration(length))
	owner.isBuilding = false
	for !owner.isBuilding && len(owner.settled) > 0 {
		next := owner.settled[0]
		owner.settled[0], owner.settled = nil, owner.settled[1:]
		if refusal := owner.checkDebt(now); refusal != nil {
			s.refuseSync(next, refusal)
		} else {
			s.queueSettled(next)
		}
	}
}
