package node

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

var testSigningKey = verifytest.DeriveKey("member")

// newBusyGrants returns those of a replica with a backlog, for which every key is enrolled.
func newBusyGrants(entryRate float64) *dialGrants {
	grants := &dialGrants{findAccount: func(key schema.PublicKey) string {
		if key == (schema.PublicKey{}) {
			return ""
		}
		return key.String()
	}}
	load := replicaLoad{hasQuorum: true, usesRelays: true, isBusy: true, hasRoomForResolvers: true, entryRate: entryRate}
	grants.update(load, schema.Hash{}, testSigningKey)
	return grants
}

func buildKeyedRequest(hostKey, signingKey ed25519.PrivateKey, purpose protocol.DialPurpose) protocol.DialRequest {
	key, _ := heartbeat.NewKeyDeriver(schema.Hash{}, hostKey).DeriveKey(schema.PublicKeyOf(signingKey))
	return protocol.DialRequest{Purpose: purpose, HostKey: schema.PublicKeyOf(hostKey), Tag: key.ComputeDialTag(purpose)}
}

// requestWithCookie repeats the request as a host does.
func requestWithCookie(grants *dialGrants, request protocol.DialRequest, source string, now time.Duration) protocol.DialDecision {
	response := grants.decideRequest(&request, source, false, now)
	if request.Cookie = response.Cookie; response.Decision == protocol.DialNeedsCookie {
		response = grants.decideRequest(&request, source, false, now)
	}
	return response.Decision
}

func TestDialGrantsBoundAFleetByTheReplicasCapacity(t *testing.T) {
	const hostCount, duration = 100_000, 10 * time.Second
	for _, sourceCount := range []int{1, 36, hostCount} {
		for entryRate, expected := range map[float64]int{0: 10, 2000: 20, 20_000: 110} {
			grants, grantCount := newBusyGrants(entryRate), 0
			for number := range hostCount {
				now := time.Duration(number) * duration / hostCount
				if requestWithCookie(grants, protocol.DialRequest{}, fmt.Sprint(number%sourceCount), now) == protocol.DialGranted {
					grantCount++
				}
			}
			if grantCount < expected || grantCount > expected+17 {
				t.Errorf("%d addresses get %d grants at %v entries a second, expected %d to %d", sourceCount, grantCount, entryRate, expected, expected+17)
			}
		}
	}
}

// Each millisecond has a request from a new forged address with the cookie of a real one, and one from one of 100 real addresses.
func TestFloodOfProbesDeniesNoHostItsGrant(t *testing.T) {
	grants := newBusyGrants(62_000)
	realCookie := grants.decideRequest(new(protocol.DialRequest), "0", false, 0).Cookie
	for now := time.Duration(0); now < 3*protocol.DialGrantPeriod; now += time.Millisecond {
		grants.decideRequest(&protocol.DialRequest{Cookie: realCookie}, fmt.Sprint("forged", now), false, now)
		requestWithCookie(grants, protocol.DialRequest{}, fmt.Sprint(now.Milliseconds()%100), now)
		if now%protocol.DialGrantPeriod < 5*time.Second || now%time.Second != 0 {
			continue
		}
		if requestWithCookie(grants, protocol.DialRequest{}, fmt.Sprint("quiet", now%protocol.DialGrantPeriod), now) != protocol.DialGranted {
			t.Fatalf("a quiet host gets no grant at %v", now)
		}
	}
}

// The attacker has a new address in each millisecond, that of the host, and 20 enrolled keys. It also forges the host's tag, and replays it.
func TestNoNumberOfAddressesDeniesAHostKeyItsGrant(t *testing.T) {
	const purpose = protocol.DialForExpiry
	grants, hostKey := newBusyGrants(0), verifytest.DeriveKey("host")
	request := buildKeyedRequest(hostKey, testSigningKey, purpose)
	var hostile []protocol.DialRequest
	for number := range 20 {
		hostile = append(hostile, buildKeyedRequest(verifytest.DeriveKey(fmt.Sprint(number)), testSigningKey, purpose))
	}
	outdated := buildKeyedRequest(hostKey, verifytest.DeriveKey("earlier key of the member"), purpose)
	for now := time.Duration(0); now < 3*protocol.DialGrantPeriod; now += time.Millisecond {
		requestWithCookie(grants, outdated, fmt.Sprint("attacker", now), now)
		requestWithCookie(grants, hostile[now.Milliseconds()%20], "shared", now)
		requestWithCookie(grants, outdated, "shared", now)
		if now%protocol.DialGrantPeriod < 2*time.Second || now%time.Second != 0 {
			continue
		}
		if decision := requestWithCookie(grants, request, "shared", now); decision != protocol.DialGranted {
			t.Fatalf("the host gets the decision %d at %v, expected a grant", decision, now)
		}
		if now > protocol.DialGrantPeriod && requestWithCookie(grants, outdated, "shared", now) != protocol.DialUnverified {
			t.Fatalf("a wrong tag is not reported as unverified at %v", now)
		}
	}
}

func TestRetryDelayFollowsTheNumberOfRefusedHosts(t *testing.T) {
	for hostCount, expected := range map[int]time.Duration{20: protocol.MinDialRetryDelay, 500: 10 * time.Second, 100_000: protocol.MaxDialRetryDelay} {
		grants := new(dialGrants)
		var response protocol.DialResponse
		for range hostCount {
			response = grants.decideRequest(new(protocol.DialRequest), "", false, 0)
		}
		if response.Decision != protocol.DialUnavailable || response.RetryAfter != expected {
			t.Errorf("the last of %d hosts gets %+v, expected a refusal for %v", hostCount, response, expected)
		}
	}
}

// Every host keeps its connection, as one that syncs on it does.
func TestCallsTakeTurnsAtAFullReplicaAndEvictNoResolver(t *testing.T) {
	grants := newBusyGrants(0)
	grants.load.isBusy = false
	grantCounts := map[protocol.DialPurpose]int{}
	const duration = time.Minute
	for now := time.Duration(0); now < duration; now += 5 * time.Millisecond {
		for _, purpose := range []protocol.DialPurpose{protocol.DialForRefreshes, protocol.DialForCalls} {
			account := fmt.Sprint(purpose, now)
			isGranted := requestWithCookie(grants, protocol.DialRequest{Purpose: purpose}, "", now) == protocol.DialGranted
			if isGranted && grants.enrolled.makeRoom(account, maxEnrolledFallbacks, now) {
				grantCounts[purpose]++
				grants.enrolled.add(account, purpose, now, func() {})
			}
		}
	}
	if count := grantCounts[protocol.DialForRefreshes]; count != maxResolverCount {
		t.Errorf("%d resolvers have connected, expected %d and no eviction", count, maxResolverCount)
	}
	if count, expected := grantCounts[protocol.DialForCalls], int(crowdedGrantRate*duration.Seconds()); count < expected*3/4 || count > expected+maxEnrolledFallbacks {
		t.Errorf("%d hosts have connected for calls, expected about %d", count, expected)
	}
	grants.load.usesRelays = false
	if requestWithCookie(grants, protocol.DialRequest{Purpose: protocol.DialForRefreshes}, "", time.Hour) != protocol.DialGranted {
		t.Error("connected hosts end the grants of a fleet whose relays have stopped")
	}
}

func TestConnectionsForCallsKeepNoResolverOut(t *testing.T) {
	grants := newBusyGrants(0)
	for number := range maxEnrolledFallbacks {
		grants.enrolled.add(fmt.Sprint(number), protocol.DialForCalls, 0, nil)
	}
	if decision := requestWithCookie(grants, protocol.DialRequest{Purpose: protocol.DialForRefreshes}, "", 0); decision != protocol.DialGranted {
		t.Errorf("a resolver gets the decision %d, expected a grant", decision)
	}
}

func TestFallbackConnectionsAreBoundedAndSharedByAccount(t *testing.T) {
	const maxCount = 10
	var connections fallbackConnections
	var evicted []string
	connect := func(account string, now time.Duration) bool {
		hasRoom := connections.makeRoom(account, maxCount, now)
		if hasRoom {
			connections.add(account, protocol.DialForCalls, now, func() { evicted = append(evicted, account) })
		}
		if connections.byAge.Len() > maxCount {
			t.Fatalf("%d connections are open, expected at most %d", connections.byAge.Len(), maxCount)
		}
		return hasRoom
	}
	connect("first", 0)
	for range 2 * maxCount {
		connect("hostile", 0)
	}
	for number := range maxCount - 2 {
		if !connect(fmt.Sprint(number), 0) || evicted[len(evicted)-1] != "hostile" {
			t.Fatalf("host %d has evicted %v, expected a connection of the largest account", number, evicted)
		}
	}
	if connect("early", minFallbackAge-1) {
		t.Errorf("a host has evicted %v before minFallbackAge", evicted[len(evicted)-1])
	}
	if !connect("late", minFallbackAge) || evicted[len(evicted)-1] != "first" {
		t.Errorf("the evictions are %v, expected that of the oldest connection last", evicted)
	}
	for range maxCount {
		connections.reduceExcess(4)
	}
	if connections.byAge.Len() != 4 {
		t.Errorf("%d connections remain, expected the lower bound of 4", connections.byAge.Len())
	}
}

func TestIdleReplicaTakesTheResolversOfDeadRelaysWithinTheirDeadline(t *testing.T) {
	const resolverCount, diedAt = 600, time.Minute
	var meter loadMeter
	grants, retryAt := newBusyGrants(0), make([]time.Duration, resolverCount)
	for now := time.Duration(0); now < diedAt+3*time.Second; now += 10 * time.Millisecond {
		if now%loadSampleInterval == 0 {
			grants.load = meter.sampleLoad(now, 0, min(now, diedAt), false, true)
			grants.load.hasRoomForResolvers = true
		}
		for number := range retryAt {
			if now < max(retryAt[number], diedAt+time.Duration(number)*time.Millisecond) {
				continue
			}
			response := grants.decideRequest(&protocol.DialRequest{Purpose: protocol.DialForRefreshes}, fmt.Sprint(number), true, now)
			if retryAt[number] = now + response.RetryAfter; response.Decision == protocol.DialGranted {
				grants.enrolled.add(fmt.Sprint(number), protocol.DialForRefreshes, now, nil)
				retryAt[number] = time.Hour
			}
		}
	}
	if count := len(grants.enrolled.syncCounts); count != resolverCount {
		t.Errorf("%d resolvers have a grant 3 s after their relays died, expected %d", count, resolverCount)
	}
}

func TestLoadLowersTheRateOfGrantsAndOnlyAnOutageEndsThem(t *testing.T) {
	var meter loadMeter
	var now, relayCallAt time.Duration
	var logSize int64
	for _, phase := range []struct {
		duration                         time.Duration
		entriesPerSample                 int64
		hasRelays, hasBacklog, hasQuorum bool
		// expectedRate is 0 if calls get no grant.
		expectedRate float64
	}{
		{4 * time.Second, 0, true, false, true, 0},
		{2 * time.Second, 1000, true, false, true, idleGrantRate},
		{time.Minute, 0, true, true, true, 1},
		{time.Minute, 2000, true, false, true, 5},
		{2 * time.Second, 0, true, false, false, 0},
		{4 * time.Second, 0, true, false, true, 0},
		{2 * time.Second, 0, true, false, true, idleGrantRate},
		{time.Minute, 0, false, false, false, 0},
		{loadSampleInterval, 0, false, false, true, idleGrantRate},
	} {
		var load replicaLoad
		for range phase.duration / loadSampleInterval {
			if now, logSize = now+loadSampleInterval, logSize+phase.entriesPerSample; phase.hasRelays {
				relayCallAt = now
			}
			load = meter.sampleLoad(now, logSize, relayCallAt, phase.hasBacklog, phase.hasQuorum)
		}
		rate := callGrantPolicy.computeRate(&load)
		if !load.hasQuorum || load.isResuming {
			rate = 0
		}
		if rate != phase.expectedRate || load.usesRelays != phase.hasRelays {
			t.Errorf("the load after %+v is %+v, with the rate %v", phase, load, rate)
		}
	}
}

// Otherwise anyone could delay the marks of dead hosts.
func TestOnlyADeclinedTicketOfAProvenKeyCountsAsARefusedHeartbeat(t *testing.T) {
	const purpose = protocol.DialForExpiry
	grants := newBusyGrants(0)
	proven := buildKeyedRequest(verifytest.DeriveKey("host"), testSigningKey, purpose)
	forged := protocol.DialRequest{Purpose: purpose, HostKey: proven.HostKey}
	for number := range 200 {
		other := buildKeyedRequest(verifytest.DeriveKey(fmt.Sprint(number)), testSigningKey, purpose)
		grants.decideRequest(&other, "others", false, 0)
	}
	grants.decideRequest(&protocol.DialRequest{Purpose: purpose}, "attacker", true, 0)
	grants.decideRequest(&forged, "attacker", true, 0)
	if grants.decideRequest(&proven, "host", false, 0); grants.hasRefusedHeartbeats(0) {
		t.Fatal("a datagram or an unproven ticket counts as a refused heartbeat")
	}
	if grants.decideRequest(&proven, "host", true, 0); !grants.hasRefusedHeartbeats(0) || grants.hasRefusedHeartbeats(heartbeatRefusalLifetime) {
		t.Errorf("the refusal of a proven ticket counts until %v, expected %v", grants.heartbeatRefusalEnd, heartbeatRefusalLifetime)
	}
}

func TestOneHostCannotFillAReplicaToCauseARefusedHeartbeat(t *testing.T) {
	for hostCount, isExpected := range map[int]bool{1: false, maxEnrolledFallbacks + 1: true} {
		n := &Node{scheduler: new(sched.Virtual)}
		n.dialGrants.findAccount, n.dialGrants.load = schema.PublicKey.String, replicaLoad{usesRelays: true}
		for number := range maxEnrolledFallbacks + 1 {
			key := schema.PublicKeyOf(verifytest.DeriveKey(fmt.Sprint(number % hostCount)))
			n.AddFallback(&protocol.DialRequest{Purpose: protocol.DialForExpiry}, key, "", func() {})
		}
		if actual := n.dialGrants.hasRefusedHeartbeats(0); actual != isExpected {
			t.Errorf("with the connections of %d hosts, hasRefusedHeartbeats returns %t", hostCount, actual)
		}
	}
}

// Lying relays keep calling an idle replica, and serve none of their hosts.
func TestKnownBugLyingRelaysLimitAnIdleReplicaTo256Resolvers(t *testing.T) {
	grants := newBusyGrants(0)
	grants.load.isBusy = false
	for number := range maxResolverCount {
		grants.enrolled.add(fmt.Sprint(number), protocol.DialForRefreshes, 0, nil)
	}
	request := buildKeyedRequest(verifytest.DeriveKey("host"), testSigningKey, protocol.DialForRefreshes)
	if requestWithCookie(grants, request, "host", time.Hour) == protocol.DialGranted {
		t.Error("a further resolver has a grant, so the bug is fixed: invert this test, and remove the known issue")
	}
}
