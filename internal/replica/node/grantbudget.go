package node

import (
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
)

const (
	// idleGrantRate is about a third of the handshakes per second that package transport serves beside relays.
	idleGrantRate = 300
	// Refused hosts are told to return retrySpacing apart, so few of them wait briefly and many cause few datagrams.
	// An idle replica has them return at the rate of its grants.
	retrySpacing = 20 * time.Millisecond
)

// A grantPolicy holds the limits of one grantBudget.
type grantPolicy struct {
	// A busy replica grants minBusyRate dials per second, and one more for each entriesPerGrant log entries. A dial costs about as
	// much as three entries, so the grants take a fixed share of any machine's capacity.
	minBusyRate, entriesPerGrant float64
	// burst is the size of each of the budget's first two parts, and keyBurst that of the third. Fewer hostile keys cannot empty it at once.
	burst, keyBurst float64
	// maxRetryDelay bounds the RetryAfter of a refusal.
	maxRetryDelay time.Duration
}

var (
	callGrantPolicy   = grantPolicy{minBusyRate: 1, entriesPerGrant: 2000, burst: 4, keyBurst: 32, maxRetryDelay: protocol.MaxDialRetryDelay}
	syncGrantPolicy   = grantPolicy{minBusyRate: 8, entriesPerGrant: 500, burst: 64, keyBurst: 64, maxRetryDelay: protocol.DialGrantPeriod}
	expiryGrantPolicy = grantPolicy{minBusyRate: 8, entriesPerGrant: 200, burst: 8, keyBurst: 128, maxRetryDelay: protocol.DialGrantPeriod}
)

// computeRate returns the grants per second. A replica without a quorum counts as busy.
func (p *grantPolicy) computeRate(load *replicaLoad) float64 {
	if load.isIdle() {
		return idleGrantRate
	}
	return min(p.minBusyRate+load.entryRate/p.entriesPerGrant, idleGrantRate)
}

type keyStatus uint8

const (
	keyUnknown keyStatus = iota
	// keyUnverified is that of an enrolled key with a wrong tag.
	keyUnverified
	keyProven
)

// An applicant is the sender of a dial request.
type applicant struct {
	source         string
	isSourceProven bool
	// account is empty unless the request names an enrolled key. Only then checkKey may be called.
	account  string
	checkKey func() keyStatus
}

// A grantBudget is a token bucket of three parts. Anyone may take from the first. A proven source address may take one grant of
// the second in each protocol.DialGrantPeriod, and an enrolled host key one of the third. So no number of addresses denies a host its grant.
type grantBudget struct {
	// spentCount is the number of grants that the bucket lacked at refilledAt.
	spentCount float64
	refilledAt time.Duration
	// sources and accounts hold those that have taken their grant in the period that ends at periodEnd.
	sources   map[string]bool
	accounts  map[string]bool
	periodEnd time.Duration
	// lastRetryAt is the latest time at which a refused host is expected back.
	lastRetryAt time.Duration
}

func (b *grantBudget) refill(rate float64, now time.Duration) {
	if now > b.refilledAt {
		b.spentCount = max(b.spentCount-rate*(now-b.refilledAt).Seconds(), 0)
		b.refilledAt = now
	}
	if now >= b.periodEnd {
		b.periodEnd = now + protocol.DialGrantPeriod
		b.sources, b.accounts = map[string]bool{}, map[string]bool{}
	}
}

func (b *grantBudget) decideGrant(policy *grantPolicy, a applicant) protocol.DialDecision {
	if b.spentCount < policy.burst {
		b.spentCount++
		return protocol.DialGranted
	}
	status := keyUnknown
	if a.account != "" && (b.spentCount < 2*policy.burst+policy.keyBurst || b.accounts[a.account]) {
		status = a.checkKey()
	}
	switch hasSourceGrant := b.spentCount < 2*policy.burst && !b.sources[a.source]; {
	case status == keyProven && b.accounts[a.account]: // The first response may be lost, or may have answered a replay.
		return protocol.DialGranted
	case status == keyProven:
		b.accounts[a.account] = true
	case hasSourceGrant && a.isSourceProven:
		b.sources[a.source] = true
	case hasSourceGrant:
		return protocol.DialNeedsCookie
	case status == keyUnverified:
		return protocol.DialUnverified
	default:
		return protocol.DialDeclined
	}
	b.spentCount++
	return protocol.DialGranted
}

// scheduleRetry returns the RetryAfter of a refusal.
func (b *grantBudget) scheduleRetry(load *replicaLoad, maxDelay, now time.Duration) time.Duration {
	spacing := retrySpacing
	if load.isIdle() {
		spacing = time.Second / idleGrantRate
	}
	b.lastRetryAt = min(max(b.lastRetryAt, now)+spacing, now+maxDelay)
	return max(b.lastRetryAt-now, protocol.MinDialRetryDelay)
}
