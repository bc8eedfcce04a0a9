package names

import (
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

const (
	// declineRetention exceeds the time between a stale resolver's hedges to one server. An older decline belongs to an
	// earlier load.
	declineRetention = time.Minute
	// maxLateTTL is the TTL from which a hedge is late. A paced resolver's first hedge is.
	maxLateTTL = MaxStaleness / 2
)

// ErrHedgeDeclined is the refusal of a Hedge.
var ErrHedgeDeclined = protocol.RefuseFor(maxRefreshInterval, schema.Overloaded, "server is congested, and declines an optional sync")

// A Hedge describes an optional sync, which a loaded server declines. See journal/hedge-admission.md.
type Hedge struct {
	// Primary is the member that the resolver is connected to, or 0.
	Primary schema.MemberID
	// IsOverdue says that the resolver has been stale for a total of MaxStaleness since it began to hedge
	// at the server. The server then declines only if its own resolvers are stale too.
	IsOverdue bool
	// IsLate says that the resolver is about to become stale. The server then declines only if it cannot reply in time.
	IsLate bool
}

// Wire implements the canonical encoding. A Hedge ends its SyncRequest.
func (h *Hedge) Wire(c *wire.Codec) {
	h.Primary.Wire(c)
	c.Bool(&h.IsOverdue)
	wire.Extension(c, &h.IsLate, (*wire.Codec).Bool)
}

// A declineRun is one server's declines since the last overdue hedge.
type declineRun struct {
	// initialStaleDuration is the resolver's stale duration at the first decline.
	initialStaleDuration, lastDeclinedAt time.Duration
}

// getStaleDuration returns for how long in total the resolver has awaited a sync without a fresh view.
func (r *Resolver) getStaleDuration() time.Duration {
	return r.pastStaleDuration + max(r.config.Scheduler.Now()-max(r.exchange.startedAt, r.exchange.base.deadline), 0)
}

// rateHedge returns the urgency of a hedge to server, and extends its run if it hasDeclined. Sending an overdue hedge ends
// the run, so a server gets at most one for each MaxStaleness for which the resolver is stale.
func (r *Resolver) rateHedge(server schema.MemberID, hasDeclined bool) calling.Urgency {
	now, staleDuration := r.config.Scheduler.Now(), r.getStaleDuration()
	run, found := r.declineRuns[server]
	if !found || now-run.lastDeclinedAt > declineRetention {
		run.initialStaleDuration = staleDuration
	}
	if hasDeclined {
		r.declineRuns[server] = declineRun{run.initialStaleDuration, now}
	}
	switch ttl := r.exchange.base.getTTL(now); {
	case staleDuration-run.initialStaleDuration >= MaxStaleness:
		return calling.Overdue
	case ttl > 0 && ttl <= maxLateTTL:
		return calling.Late
	default:
		return calling.Ordinary
	}
}

// moveToHedge follows an overdue hedge that was served, but after the primary's reply or the timeout of ended.
// Otherwise a liar could keep the resolver by answering just before each one, or by silence.
func (r *Resolver) moveToHedge(ended *exchange, a *attempt) {
	primary, hasRefreshed := ended.attempts[0].server, r.view.Load().deadline > ended.base.deadline
	if a.server == primary || hasRefreshed && r.sessionServer != primary {
		return
	}
	a.replacePrimary(primary)
	if e := r.exchange; e != nil && len(e.attempts) > 0 && e.attempts[0].server == primary {
		r.finishExchange(nil)
	}
}

func (s *Server) declinesHedge(hedge *Hedge) bool {
	return hedge != nil && s.config.DeclinesHedge != nil && s.config.DeclinesHedge(*hedge)
}
