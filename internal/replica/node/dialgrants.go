package node

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A host with relays needs a grant for each connection to a replica. The relays of a fleet are slow together, and the connections
// of all their hosts would slow consensus, which keeps the relays slow. See journal/fallback-design.md.
const (
	// cookieLifetime bounds how long the former holder of an address can use it.
	cookieLifetime = time.Hour
	// maxCachedHostKeys bounds the keys that verify the tags of requests.
	maxCachedHostKeys = 1 << 18
	// heartbeatRefusalLifetime covers a host's longest backoff after a refused ticket, and the rounds that follow.
	heartbeatRefusalLifetime = 2 * time.Minute

	loadSampleInterval = 250 * time.Millisecond
	// A replica counts as busy for busyDuration after a sample with a backlog, or with busyEntryRate log entries a second. From that
	// rate on, the relays may limit a burst.
	busyDuration, busyEntryRate = time.Second, 5000
	// The fleet uses relays for relayTimeout after a call of a granted relay, and after the replica's start. An idle replica would
	// have had the next call within idleRelayTimeout, and the resolvers of dead relays have only a few seconds.
	relayTimeout, idleRelayTimeout = 10 * time.Second, time.Second
	// Such relays have resumptionDuration to catch up after a start, or after an outage of minOutage.
	resumptionDuration, minOutage = 5 * time.Second, time.Second
)

// A replicaLoad is what the grants of a replica depend on.
type replicaLoad struct {
	hasQuorum, usesRelays, isResuming, isBusy bool
	// hasRoomForResolvers is false once the name server has so many that it may be saturated.
	hasRoomForResolvers bool
	// entryRate is the log's growth per second.
	entryRate float64
}

func (l *replicaLoad) isIdle() bool { return l.hasQuorum && !l.isBusy && !l.isResuming }

// dialGrants decides about dial requests, and holds the connections that follow. It is safe for concurrent use.
type dialGrants struct {
	mutex        sync.Mutex
	cookieSecret [sha256.Size]byte
	load         replicaLoad
	// The two purposes of syncs share a budget.
	calls, syncs, expiry grantBudget
	// enrolled and unenrolled hold the open connections.
	enrolled, unenrolled fallbackConnections
	// heartbeatRefusalEnd is heartbeatRefusalLifetime after the last refused connection that may have had a host's only heartbeat.
	heartbeatRefusalEnd time.Duration

	// findAccount returns the name of the host whose current key it gets, or "". It is nil before the start.
	findAccount func(schema.PublicKey) string
	// hostKeys holds the results of deriver, which belongs to signingKey.
	signingKey ed25519.PrivateKey
	deriver    *heartbeat.KeyDeriver
	hostKeys   map[schema.PublicKey]*heartbeat.Key
}

// decideRequest takes a request from source. A ticket comes from a source that TCP has proved.
func (g *dialGrants) decideRequest(request *protocol.DialRequest, source string, isTicket bool, now time.Duration) protocol.DialResponse {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(g.cookieSecret[:], uint64(now/cookieLifetime)), source...))
	response := protocol.DialResponse{Decision: protocol.DialDeclined, Cookie: binary.BigEndian.Uint64(digest[:])}
	budget, policy := g.selectBudget(request.Purpose)
	// A heartbeat needs no quorum, so that a host without datagrams has no backoff at the end of an outage.
	needsQuorum := request.Purpose == protocol.DialForCalls || request.Purpose == protocol.DialForRefreshes
	switch {
	case g.findAccount == nil || needsQuorum && !g.load.hasQuorum:
		response.Decision = protocol.DialUnavailable
	case needsQuorum && g.load.isResuming:
	case request.Purpose.IsForSyncs() && !g.hasRoomForResolvers():
	default:
		rate := policy.computeRate(&g.load)
		if request.Purpose == protocol.DialForCalls && g.load.usesRelays && len(g.enrolled.counts) >= crowdedHostCount {
			rate = min(rate, crowdedGrantRate)
		}
		budget.refill(rate, now)
		account := g.findAccount(request.HostKey)
		response.Decision = budget.decideGrant(policy, applicant{
			source: source, isSourceProven: isTicket || request.Cookie == response.Cookie,
			account: account, checkKey: func() keyStatus { return g.checkKey(request) },
		})
		// A host whose datagram arrives has that path for heartbeats. A proven key is declined only once many others have had grants.
		if isTicket && response.Decision == protocol.DialDeclined && account != "" && request.Purpose == protocol.DialForExpiry && g.checkKey(request) == keyProven {
			g.heartbeatRefusalEnd = now + heartbeatRefusalLifetime
		}
	}
	if response.Decision != protocol.DialGranted {
		response.RetryAfter = budget.scheduleRetry(&g.load, policy.maxRetryDelay, now)
	}
	return response
}

func (g *dialGrants) hasRoomForResolvers() bool {
	return g.load.hasRoomForResolvers && (!g.load.usesRelays || len(g.enrolled.syncCounts) < maxResolverCount)
}

func (g *dialGrants) selectBudget(purpose protocol.DialPurpose) (*grantBudget, *grantPolicy) {
	switch purpose {
	case protocol.DialForCalls:
		return &g.calls, &callGrantPolicy
	case protocol.DialForExpiry:
		return &g.expiry, &expiryGrantPolicy
	default:
		return &g.syncs, &syncGrantPolicy
	}
}

// checkKey derives the key of each enrolled host once, so a forged request costs a lookup and a hash.
func (g *dialGrants) checkKey(request *protocol.DialRequest) keyStatus {
	key := g.hostKeys[request.HostKey]
	if key == nil {
		derived, err := g.deriver.DeriveKey(request.HostKey)
		if err != nil {
			return keyUnknown
		}
		if len(g.hostKeys) >= maxCachedHostKeys {
			clear(g.hostKeys)
		}
		key = &derived
		g.hostKeys[request.HostKey] = key
	}
	if expected := key.ComputeDialTag(request.Purpose); subtle.ConstantTimeCompare(expected[:], request.Tag[:]) != 1 {
		return keyUnverified
	}
	return keyProven
}

// update takes the load and the signing key of a sample.
func (g *dialGrants) update(load replicaLoad, genesis schema.Hash, signingKey ed25519.PrivateKey) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.load = load; !signingKey.Equal(g.signingKey) {
		g.signingKey = append(ed25519.PrivateKey(nil), signingKey...)
		g.deriver = heartbeat.NewKeyDeriver(genesis, signingKey)
		g.hostKeys = map[schema.PublicKey]*heartbeat.Key{}
	}
	if load.usesRelays {
		g.enrolled.reduceExcess(maxEnrolledFallbacks)
		g.unenrolled.reduceExcess(maxUnenrolledFallbacks)
	}
}

// AnswerDialRequest returns nil unless payload is a dial request. It may be called from any goroutine.
func (n *Node) AnswerDialRequest(payload []byte, source string) []byte {
	return protocol.AnswerDialRequest(payload, func(request *protocol.DialRequest) protocol.DialResponse {
		return n.dialGrants.decideRequest(request, source, false, n.scheduler.Now())
	})
}

// AdmitFallback reports whether the handshake with ticket may go on. It may be called from any goroutine.
// It believes a claim of a grant, since a faulty host could as well omit the ticket.
func (n *Node) AdmitFallback(ticket *protocol.DialRequest, source string) bool {
	return ticket.IsGranted || n.dialGrants.decideRequest(ticket, source, true, n.scheduler.Now()).Decision == protocol.DialGranted
}

// AddFallback counts an admitted connection whose client has proved key. It returns nil if the connection must close at once.
// Evict must close it without blocking. AddFallback and remove may be called from any goroutine.
func (n *Node) AddFallback(ticket *protocol.DialRequest, key schema.PublicKey, source string, evict func()) (remove func()) {
	g := &n.dialGrants
	g.mutex.Lock()
	defer g.mutex.Unlock()
	connections, account, maxCount := &g.unenrolled, source, maxUnenrolledFallbacks
	if g.findAccount != nil {
		if enrolledAccount := g.findAccount(key); enrolledAccount != "" {
			connections, account, maxCount = &g.enrolled, enrolledAccount, maxEnrolledFallbacks
		}
	}
	now := n.scheduler.Now()
	if g.load.usesRelays && !connections.makeRoom(account, maxCount, now) {
		// An account without a connection is refused only if maxCount others have one each.
		if connections == &g.enrolled && ticket.Purpose == protocol.DialForExpiry && connections.counts[account] == 0 {
			g.heartbeatRefusalEnd = now + heartbeatRefusalLifetime
		}
		return nil
	}
	added := connections.add(account, ticket.Purpose, now, evict)
	return func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		connections.remove(added)
	}
}

// hasRefusedHeartbeats implements liveness.Config.HasRefusedHeartbeats.
func (g *dialGrants) hasRefusedHeartbeats(now time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return now < g.heartbeatRefusalEnd
}

func (n *Node) startDialGrants() {
	g := &n.dialGrants
	n.relayCallAt = n.scheduler.Now()
	g.update(replicaLoad{usesRelays: true, hasRoomForResolvers: true}, n.chain.GenesisHash(), n.keys.Signing)
	g.mutex.Lock()
	g.cookieSecret = sha256.Sum256(fmt.Appendf(nil, "dial cookie %x %d", []byte(n.keys.Signing), n.WallTime().UnixNano()))
	g.findAccount = func(key schema.PublicKey) string {
		view := n.executor.GetView()
		if name, isHost := view.FindHost(key); isHost {
			return name
		}
		return ""
	}
	g.mutex.Unlock()
	meter := loadMeter{logSize: n.committer.GetSize(), sampledAt: n.scheduler.Now()}
	sched.Every(n.config.Scheduler, loadSampleInterval, func() { // also after a failure, which ends the quorum
		load := meter.sampleLoad(n.scheduler.Now(), n.committer.GetSize(), n.relayCallAt, n.frontend.HasClusterBacklog(), n.mayVote() && n.hasQuorum())
		load.hasRoomForResolvers = n.names.HasRoom()
		g.update(load, n.chain.GenesisHash(), n.keys.Signing)
	})
}

// A loadMeter derives the replicaLoad from samples.
type loadMeter struct {
	// The last sample has seen logSize at sampledAt.
	logSize                         int64
	sampledAt, busyUntil, resumesAt time.Duration
	// outageAt is minOutage after the last sample with a quorum, or 0.
	outageAt time.Duration
}

// sampleLoad takes the time of the last call of a granted relay as relayCallAt.
func (m *loadMeter) sampleLoad(now time.Duration, logSize int64, relayCallAt time.Duration, hasBacklog, hasQuorum bool) replicaLoad {
	load := replicaLoad{hasQuorum: hasQuorum, usesRelays: now < relayCallAt+relayTimeout}
	load.entryRate = float64(max(logSize-m.logSize, 0)) / max(now-m.sampledAt, loadSampleInterval).Seconds()
	if hasBacklog || load.entryRate >= busyEntryRate {
		m.busyUntil = now + busyDuration
	}
	if now >= m.outageAt {
		m.resumesAt = now + resumptionDuration
	}
	if m.logSize, m.sampledAt = logSize, now; hasQuorum {
		m.outageAt = now + minOutage
	}
	load.isBusy = now < m.busyUntil
	load.isResuming = load.usesRelays && now < m.resumesAt
	if load.isIdle() && now >= relayCallAt+idleRelayTimeout {
		load.usesRelays = false
	}
	return load
}
