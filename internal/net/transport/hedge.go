package transport

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lomafreight/septet/schema"
)

// These ALPN protocols are offered beside alpnClient and never selected. They encode a Hedge.
const (
	alpnHedge         = "septet-speculative"
	alpnSync          = "septet-sync"
	alpnOverdue       = "septet-overdue"
	alpnLate          = "septet-late"
	alpnPrimaryPrefix = "septet-primary/"
)

// A Server with fewer than minDecliningClientCount clients declines no Hedge, since their handshakes take
// about one core-second together.
const minDecliningClientCount = 2048

// A Hedge is a dial or a sync by a client that is connected to another server. A whole fleet hedges at once
// when the cluster is slow, so a loaded Server declines. See journal/hedge-admission.md.
type Hedge struct {
	// Primary is the member that the client is connected to, or 0.
	Primary schema.MemberID
	// IsSync exempts the Hedge from a backlog of requests, which syncs overtake.
	IsSync bool
	// IsOverdue marks a client that has long been stale. It is declined only if the Server's own clients are stale too.
	IsOverdue bool
	// IsLate marks a client whose requests make no progress, and exempts it from a backlog of requests. With IsSync it marks
	// one that is about to become stale, for which only a latency above MaxLateHedgeLatency counts as load.
	IsLate bool
}

func (h Hedge) listProtocols() []string {
	protocols := []string{alpnHedge, alpnPrimaryPrefix + strconv.Itoa(int(h.Primary))}
	if h.IsSync {
		protocols = append(protocols, alpnSync)
	}
	if h.IsOverdue {
		protocols = append(protocols, alpnOverdue)
	}
	if h.IsLate {
		protocols = append(protocols, alpnLate)
	}
	return protocols
}

// parseHedge reverses listProtocols.
func parseHedge(protocols []string) (hedge Hedge, isHedge bool) {
	for _, protocol := range protocols {
		if digits, found := strings.CutPrefix(protocol, alpnPrimaryPrefix); found {
			id, _ := strconv.ParseUint(digits, 10, 16) // A client can name any member, or omit the Hedge.
			hedge.Primary = schema.MemberID(id)
		}
	}
	hedge.IsSync, hedge.IsOverdue = slices.Contains(protocols, alpnSync), slices.Contains(protocols, alpnOverdue)
	hedge.IsLate = slices.Contains(protocols, alpnLate)
	return hedge, slices.Contains(protocols, alpnHedge)
}

// DeclinesHedge reports whether the Server is loaded and hears the client's primary replica, which is then
// probably no slower.
func (s *Server) DeclinesHedge(hedge Hedge) bool {
	a := s.admission
	if hedge.IsOverdue {
		return (a.output.stale.isExceeded() || a.syncs.stale.isExceeded()) && s.mayDecline(hedge)
	}
	isNearlyFull := a.clients.CountWithoutLargestSource() >= a.maxClients-a.unidentifiedReserve
	if hedge.IsLate && hedge.IsSync {
		return (isNearlyFull || a.output.slow.isExceeded() || a.syncs.slow.isExceeded()) && s.mayDecline(hedge)
	}
	isLoaded := isNearlyFull || a.output.late.isExceeded() || a.syncs.late.isExceeded() || !hedge.IsSync && !hedge.IsLate && a.isBacklogged.Load()
	return isLoaded && s.mayDecline(hedge)
}

func (s *Server) mayDecline(hedge Hedge) bool {
	return s.admission.clients.Len() >= min(s.config.minDecliningClientCount, s.admission.maxClients/2) && !s.isPeerSilent(hedge.Primary)
}

// isPeerSilent reports whether the heartbeat of a peer is late. Heartbeats wait behind no client, at either end.
func (s *Server) isPeerSilent(id schema.MemberID) bool {
	peer := s.getRemote(id)
	if peer == nil {
		return false
	}
	heardAt := peer.heardAt.Load()
	return heardAt == nil || time.Since(*heardAt) > s.config.timeouts.heartbeatInterval+maxDeliveryDelay
}

// SetBacklogged says whether the Server's owner has a backlog of requests.
func (s *Server) SetBacklogged(isBacklogged bool) { s.admission.isBacklogged.Store(isBacklogged) }
