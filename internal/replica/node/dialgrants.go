package node

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
)

// A host whose relays stall asks for a grant before it dials. The relays of a fleet are slow together, and the connections of all
// their hosts would stop consensus, which keeps the relays slow. Lying relays can cause any load, so a load only lowers the rate
// of grants. See journal/dial-grants.md.
const (
	// grantInterval is about a third of the handshakes that package transport serves beside relays.
	grantInterval = time.Second / 300
	// busyGrantInterval applies to calls during a backlog, or from busyEntryRate log entries a second, when the relays may limit a burst.
	busyGrantInterval, busyEntryRate = time.Second / 32, 5000
	// A budget accumulates for 2*grantWindow. Its second half is a reserve, from which a proven source address gets one grant in each
	// protocol.DialGrantPeriod. So probes with forged or repeated addresses cannot deny a host its grant.
	grantWindow = 250 * time.Millisecond
	// cookieLifetime bounds how long the former holder of an address can use it.
	cookieLifetime = time.Hour

	loadSampleInterval = 250 * time.Millisecond
	// A replica counts as busy for busyDuration after a sample.
	busyDuration = time.Second
	// Calls get no grant for resumptionDuration after a start, or after an outage of minOutage, while the relays catch up.
	resumptionDuration, minOutage = 5 * time.Second, time.Second
)

// A grantBudget is a token bucket with a reserve.
type grantBudget struct {
	// interval is the cost of a grant. Without one, every probe gets refusal.
	interval time.Duration
	refusal  protocol.DialDecision
	// refilledAt is when the bucket will be full.
	refilledAt time.Duration
	// reserveUsers holds the source addresses that have used the reserve in the period that ends at periodEnd.
	reserveUsers map[string]bool
	periodEnd    time.Duration
}

func (b *grantBudget) decideGrant(source string, isSourceProven bool, now time.Duration) protocol.DialDecision {
	if now >= b.periodEnd {
		b.periodEnd, b.reserveUsers = now+protocol.DialGrantPeriod, map[string]bool{}
	}
	switch spent := b.refilledAt - now; {
	case b.interval == 0:
		return b.refusal
	case spent < grantWindow:
	case spent >= 2*grantWindow || b.reserveUsers[source]:
		return protocol.DialDeclined
	case !isSourceProven:
		return protocol.DialNeedsCookie
	default:
		b.reserveUsers[source] = true
	}
	b.refilledAt = max(b.refilledAt, now) + b.interval
	return protocol.DialGranted
}

// dialGrants answers dial probes. It is safe for concurrent use.
type dialGrants struct {
	mutex        sync.Mutex
	cookieSecret [sha256.Size]byte
	budgets      [protocol.DialForSyncs + 1]grantBudget
}

func (g *dialGrants) setInterval(purpose protocol.DialPurpose, interval time.Duration, refusal protocol.DialDecision) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.budgets[purpose].interval, g.budgets[purpose].refusal = interval, refusal
}

func (g *dialGrants) decideProbe(probe protocol.DialProbe, source string, now time.Duration) (_ protocol.DialDecision, cookie uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(g.cookieSecret[:], uint64(now/cookieLifetime)), source...))
	cookie = binary.BigEndian.Uint64(digest[:])
	return g.budgets[probe.Purpose].decideGrant(source, probe.Cookie == cookie, now), cookie
}

// AnswerDialProbe returns nil unless payload is a dial probe. It may be called from any goroutine.
func (n *Node) AnswerDialProbe(payload []byte, source string) []byte {
	return protocol.AnswerDialProbe(payload, func(probe protocol.DialProbe) (protocol.DialDecision, uint64) {
		return n.dialGrants.decideProbe(probe, source, n.scheduler.Now())
	})
}

func (n *Node) startDialGrants() {
	g := &n.dialGrants
	g.mutex.Lock()
	g.cookieSecret = sha256.Sum256(fmt.Appendf(nil, "dial cookie %x %d", []byte(n.keys.Signing), n.WallTime().UnixNano()))
	g.mutex.Unlock()
	g.setInterval(protocol.DialForSyncs, grantInterval, protocol.DialDeclined)
	meter := loadMeter{logSize: n.committer.GetSize(), sampledAt: n.scheduler.Now()}
	sched.Every(n.scheduler, loadSampleInterval, func() {
		interval, refusal := meter.sampleLoad(n.scheduler.Now(), n.committer.GetSize(), n.frontend.IsBusy(), n.mayVote() && n.hasQuorum())
		g.setInterval(protocol.DialForCalls, interval, refusal)
		if interval = grantInterval; !n.names.HasRoom() {
			interval = 0
		}
		g.setInterval(protocol.DialForSyncs, interval, protocol.DialDeclined)
	})
}

// A loadMeter selects the rate of grants for calls.
type loadMeter struct {
	// The last sample has seen logSize at sampledAt.
	logSize                         int64
	sampledAt, busyUntil, resumesAt time.Duration
	// outageAt is minOutage after the last sample with a quorum, or 0.
	outageAt time.Duration
}

// sampleLoad returns the interval and the refusal of the grantBudget for calls.
func (m *loadMeter) sampleLoad(now time.Duration, logSize int64, hasBacklog, hasQuorum bool) (time.Duration, protocol.DialDecision) {
	if hasBacklog || float64(logSize-m.logSize) >= busyEntryRate*(now-m.sampledAt).Seconds() {
		m.busyUntil = now + busyDuration
	}
	if now >= m.outageAt {
		m.resumesAt = now + resumptionDuration
	}
	if m.logSize, m.sampledAt = logSize, now; hasQuorum {
		m.outageAt = now + minOutage
	}
	switch {
	case !hasQuorum:
		return 0, protocol.DialUnavailable
	case now < m.resumesAt:
		return 0, protocol.DialDeclined
	case now < m.busyUntil:
		return busyGrantInterval, protocol.DialDeclined
	default:
		return grantInterval, protocol.DialDeclined
	}
}
