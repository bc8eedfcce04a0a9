package heartbeat

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

const testLatency = 70 * time.Millisecond

// A fakeCluster has seven members, with the IDs 1 to 7, and relays.
type fakeCluster struct {
	*sched.Virtual
	hostKey    ed25519.PrivateKey
	membership schema.Membership
	keys       map[schema.MemberID]*Key
	// liars acknowledge every row, and forward none. Stopped members answer nothing, and isMarked makes all acknowledge nothing.
	liars, stopped, withoutDatagrams []schema.MemberID
	isMarked                         bool
	// unaware members answer with zeros.
	unaware []schema.MemberID
	// hasWrongClocks makes the liars acknowledge every row as outdated, and forward a round to three correct members.
	hasWrongClocks bool
	// selectRelayed, unless nil, returns the members to which the relay delivers a round. With nil the relay is silent.
	selectRelayed func() []schema.MemberID

	// relayDelay is the time after which a forwarder answers.
	relayDelay time.Duration
	// withholdsAcks makes relay return no late acknowledgement. With lacksRelays a member then replies after relayDelay.
	withholdsAcks, lacksRelays bool
	// relay, unless nil, takes the first path in place of selectRelayed.
	relay *Forwarder
	// memberDelay is the time for which a datagram waits at its member.
	memberDelay time.Duration
	// loopDelay is added to each timer and each message of the host.
	loopDelay time.Duration
	// The host runs no timer before pausedUntil.
	pausedUntil time.Duration
	// clockOrigin is the Clock of each member at the time 0.
	clockOrigin Clock

	heardAt                   map[schema.MemberID]time.Duration
	datagramTargets, dialed   []schema.MemberID
	roundCount, demotionCount int
}

var allMembers = []schema.MemberID{1, 2, 3, 4, 5, 6, 7}

func startSender(fallbackOffset uint32) *fakeCluster {
	c := &fakeCluster{Virtual: new(sched.Virtual), hostKey: verifytest.DeriveKey("host"), keys: map[schema.MemberID]*Key{}, heardAt: map[schema.MemberID]time.Duration{}}
	for _, id := range allMembers {
		publicKey := schema.PublicKeyOf(verifytest.DeriveKey(fmt.Sprint(id)))
		key, _ := NewKeyDeriver(schema.Hash{}, c.hostKey).DeriveKey(publicKey)
		c.keys[id], c.membership.Members = &key, append(c.membership.Members, schema.Member{ID: id, SigningKey: publicKey, Address: fmt.Sprint(id)})
	}
	c.relayDelay, c.selectRelayed = batchDelay+ackTimeout+testLatency, func() []schema.MemberID { return allMembers }
	sender := &Sender{Scheduler: c, Cluster: c, Signer: NewSigner(schema.Hash{}, rand.NewChaCha8([32]byte{})), GetProcess: func() Process { return Process{} }, FallbackOffset: fallbackOffset}
	sender.Start(sched.NewScope(c), time.Second)
	c.RunFor(time.Minute)
	return c
}

func (c *fakeCluster) After(delay time.Duration, callback func()) {
	c.Virtual.After(delay+c.loopDelay, func() {
		if c.Now() < c.pausedUntil {
			c.Virtual.After(c.pausedUntil-c.Now(), callback)
		} else {
			callback()
		}
	})
}

func (c *fakeCluster) GetHostKey() ed25519.PrivateKey    { return c.hostKey }
func (c *fakeCluster) GetMembership() *schema.Membership { return &c.membership }
func (c *fakeCluster) HasRelays() bool                   { return !c.lacksRelays }

func (c *fakeCluster) recordRow(member schema.MemberID, row *protocol.HeartbeatRow) protocol.HeartbeatAck {
	if c.isMarked || slices.Contains(slices.Concat(c.stopped, c.unaware), member) || !c.keys[member].VerifyRow(row) {
		return protocol.HeartbeatAck{}
	}
	clock := c.clockOrigin.Add(c.Now())
	if c.hasWrongClocks && slices.Contains(c.liars, member) {
		clock = loadClock(row[selectorLength:]).Add(Timeout)
	}
	if age, isCurrent := GetAge(row, clock); isCurrent {
		c.heardAt[member] = c.Now() - age
	}
	return c.keys[member].CreateAck(row, clock)
}

// forward calls done with the acknowledgements of members, or at the end of scope if members is nil.
func (c *fakeCluster) forward(scope *sched.Scope, call *protocol.Heartbeat, members []schema.MemberID, done func(*protocol.HeartbeatReply)) {
	remove := scope.OnCancel(func() { done(nil) })
	if members == nil {
		return
	}
	scope.After(c.relayDelay, func() {
		reply := &protocol.HeartbeatReply{Acks: make([]protocol.HeartbeatAck, len(call.Rows))}
		for position, row := range call.Rows {
			if slices.Contains(members, row.Member) {
				reply.Acks[position] = c.recordRow(row.Member, &row.Row)
			}
		}
		remove()
		done(reply)
	})
}

func (c *fakeCluster) ForwardHeartbeat(scope *sched.Scope, call *protocol.Heartbeat, _ int, done func(*protocol.HeartbeatReply)) func() {
	c.roundCount++
	if c.relay != nil {
		c.callRelay(scope, call, done)
	} else {
		c.forward(scope, call, c.selectRelayed(), done)
	}
	return func() { c.demotionCount++ }
}

func (c *fakeCluster) SendHeartbeat(scope *sched.Scope, member *schema.Member, call *protocol.Heartbeat, done func(*protocol.HeartbeatReply)) {
	members := allMembers
	if c.dialed = append(c.dialed, member.ID); slices.Contains(slices.Concat(c.liars, c.stopped), member.ID) {
		members = nil
	}
	if c.hasWrongClocks && slices.Contains(c.liars, member.ID) {
		members = allMembers[:c.membership.Quorum()]
	}
	c.forward(scope, call, members, done)
}

func (c *fakeCluster) SendDatagram(scope *sched.Scope, address string, payload []byte, receive func([]byte)) {
	member := schema.MemberID(address[0] - '0')
	if c.datagramTargets = append(c.datagramTargets, member); slices.Contains(slices.Concat(c.withoutDatagrams, c.stopped), member) {
		return
	}
	c.After(testLatency+c.memberDelay, func() {
		answers := AnswerDatagrams([]*Column{ParseDatagram(payload)}, func(rows []protocol.HeartbeatRow) []protocol.HeartbeatAck {
			return []protocol.HeartbeatAck{c.recordRow(member, &rows[0])}
		})
		if scope.Err() == nil {
			receive(answers[0])
		}
	})
}

// restartMembers starts all members with new clocks and new deadlines.
func (c *fakeCluster) restartMembers() {
	c.stopped, c.clockOrigin = nil, c.clockOrigin.Add(time.Hour)
	for _, id := range allMembers {
		c.heardAt[id] = c.Now() + 3*time.Second // the members' time for hosts to reconnect
	}
}

// requireHeard runs for five minutes, in which no quorum, liars included, may lack a row for maxSilence.
func (c *fakeCluster) requireHeard(t *testing.T, maxSilence time.Duration) {
	t.Helper()
	if silent := c.awaitSilentQuorum(maxSilence); silent != nil {
		t.Fatalf("at %v the members %v have heard nothing for %v", c.Now(), silent, maxSilence)
	}
}

// awaitSilentQuorum returns the members of the first quorum that has heard nothing for maxSilence, or nil after 5 minutes.
func (c *fakeCluster) awaitSilentQuorum(maxSilence time.Duration) []schema.MemberID {
	for range 3000 {
		c.RunFor(100 * time.Millisecond)
		silent := slices.DeleteFunc(slices.Clone(allMembers), func(id schema.MemberID) bool {
			return !slices.Contains(c.liars, id) && c.Now()-c.heardAt[id] < maxSilence
		})
		if len(silent) >= c.membership.Quorum() {
			return silent
		}
	}
	return nil
}

func TestCorrectRelayIsTheOnlyPathWithTwoStoppedMembers(t *testing.T) {
	c := startSender(0)
	c.stopped, c.roundCount = allMembers[:2], 0
	c.requireHeard(t, Interval+time.Second)
	if len(c.datagramTargets)+len(c.dialed)+c.demotionCount > 0 || c.roundCount != 75 {
		t.Errorf("%d rounds have datagrams to %v, calls to %v and %d demotions, expected 75 and none", c.roundCount, c.datagramTargets, c.dialed, c.demotionCount)
	}
}

func TestDatagramsCompleteEveryRoundOfALyingRelay(t *testing.T) {
	c, random := startSender(0), rand.New(rand.NewPCG(1, 2))
	c.liars, c.roundCount = allMembers[:2], 0
	c.selectRelayed = func() []schema.MemberID {
		return [][]schema.MemberID{nil, {}, {1, 2, 3, 4}, {1, 2, 6, 7}, {5}}[random.IntN(5)]
	}
	c.requireHeard(t, Interval+MaxAckDelay)
	if len(c.dialed) > 0 || c.roundCount != 75 || c.demotionCount != c.roundCount {
		t.Errorf("%d rounds have calls to %v and %d demotions, expected 75, no call and 75", c.roundCount, c.dialed, c.demotionCount)
	}
}

// The relay chooses the candidates of the third path, and the liars may answer datagrams where correct members cannot.
func TestRelaysAndTwoLiarsCannotSilenceAHostWithoutDatagrams(t *testing.T) {
	for seed := range uint32(100) {
		c, random := startSender(seed), rand.New(rand.NewPCG(1, uint64(seed)))
		drawMembers := func(count int) (members []schema.MemberID) {
			for _, position := range random.Perm(7)[:count] {
				members = append(members, allMembers[position])
			}
			return members
		}
		c.liars, c.withoutDatagrams = drawMembers(2), drawMembers(7-int(seed%3))
		isIntermittent := seed%2 == 0
		c.selectRelayed = func() []schema.MemberID {
			if isIntermittent && random.IntN(6) == 0 {
				return allMembers
			}
			return drawMembers(random.IntN(3))
		}
		c.requireHeard(t, Timeout-Interval)
	}
}

// Relays can flood the members' UDP ports after they have made a host use them.
func TestRelaysAndTwoLiarsCannotSilenceAHostWhoseDatagramsStop(t *testing.T) {
	for index := range uint32(14) {
		c := startSender(index)
		c.liars, c.selectRelayed = allMembers[:2], func() []schema.MemberID { return []schema.MemberID{} }
		if index%2 == 0 {
			c.relayDelay = 0
		}
		c.RunFor(time.Minute)
		c.withoutDatagrams = allMembers
		c.requireHeard(t, Timeout-time.Second)
	}
}

// A quorum of answers of which two are outdated makes the host repeat the round, which must not give each liar two rounds.
func TestLiarsWithWrongClocksCannotSilenceAHostWhoseDatagramsStop(t *testing.T) {
	for index := range uint32(7) {
		c := startSender(index)
		c.liars, c.selectRelayed = allMembers[:2], func() []schema.MemberID { return nil }
		c.RunFor(time.Minute)
		c.withoutDatagrams, c.hasWrongClocks = allMembers, true
		c.requireHeard(t, Timeout-time.Second)
	}
}

// The host cannot tell when an outage ends, or whether its datagrams pass afterwards. The members restart their timeout then.
func TestHostWhoseDatagramsStopDuringAnOutageIsHeardAfterIt(t *testing.T) {
	for index := range uint32(42) {
		c := startSender(index)
		c.liars, c.selectRelayed = allMembers[5:], func() []schema.MemberID { return nil }
		c.RunFor(time.Minute)
		c.stopped = allMembers[:3+index%2*4]
		c.RunFor(25*time.Second + time.Duration(index)*time.Second)
		c.withoutDatagrams = allMembers
		c.restartMembers()
		c.requireHeard(t, Timeout-2*Interval)
	}
}

func TestSilentClusterGetsOneCallInEachRound(t *testing.T) {
	c := startSender(0)
	c.selectRelayed = func() []schema.MemberID { return nil }
	c.RunFor(time.Minute)
	c.stopped, c.roundCount = allMembers, 0
	const lastRoundCalls = 3 * 2 // Each of the three rounds before Timeout calls f more members.
	if c.RunFor(Timeout); len(c.dialed) > c.roundCount+lastRoundCalls {
		t.Errorf("the %d rounds before Timeout have %d calls, expected one each and %d more", c.roundCount, len(c.dialed), lastRoundCalls)
	}
	earlyRoundCount := c.roundCount
	c.dialed = nil
	if c.RunFor(5*time.Minute - Timeout); len(c.dialed) > c.roundCount-earlyRoundCount || c.roundCount > 75+MaxPromptRetries {
		t.Errorf("%d rounds, of which %d precede Timeout, have %d later calls, expected at most %d rounds with one each", c.roundCount, earlyRoundCount, len(c.dialed), 75+MaxPromptRetries)
	}
}

func TestStarvedHostAddsNoTrafficAndKeepsItsRelay(t *testing.T) {
	c := startSender(0)
	c.loopDelay, c.relayDelay, c.roundCount = time.Second, 3*time.Second, 0
	if c.RunFor(5 * time.Minute); len(c.datagramTargets)+len(c.dialed)+c.demotionCount > 0 || c.roundCount > 75 {
		t.Errorf("%d rounds have %d datagrams, calls to %v and %d demotions, expected at most 75 and none", c.roundCount, len(c.datagramTargets), c.dialed, c.demotionCount)
	}
}

// No row counts until the host has learned the members' new clocks.
func TestStarvedHostIsHeardAfterAColdRestart(t *testing.T) {
	for _, loopDelay := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, time.Second, 2 * time.Second} {
		for _, relayDelay := range []time.Duration{3 * time.Second, time.Hour} {
			t.Run(fmt.Sprint(loopDelay, " ", relayDelay), func(t *testing.T) {
				c := startSender(0)
				c.loopDelay, c.relayDelay, c.stopped = loopDelay, relayDelay, allMembers
				c.RunFor(time.Minute)
				c.restartMembers()
				c.requireHeard(t, Timeout)
			})
		}
	}
}

// Hosts that know the clocks are heard meanwhile, so the members do not abstain.
func TestHostLearnsTheClocksOfOverloadedMembers(t *testing.T) {
	for _, memberDelay := range []time.Duration{time.Second, 3 * time.Second, 6 * time.Second} {
		t.Run(memberDelay.String(), func(t *testing.T) {
			c := startSender(0)
			c.memberDelay, c.relayDelay = memberDelay, time.Hour
			c.restartMembers()
			c.requireHeard(t, Timeout)
		})
	}
}

func TestLyingRelayCannotSilenceASlowHost(t *testing.T) {
	c := startSender(0)
	c.loopDelay, c.selectRelayed = 3*maxLoopDelay/2, func() []schema.MemberID { return nil }
	c.requireHeard(t, Timeout-Interval)
}

// Members that start together derive their keys for seconds, and a whole fleet's datagrams overflow their buffers.
func TestLostDatagramMakesNoHostDialWhileTheMembersLackItsIncarnation(t *testing.T) {
	c := startSender(0)
	c.isMarked, c.withoutDatagrams, c.roundCount = true, allMembers[:4], 0
	if c.RunFor(time.Minute); len(c.dialed) > 0 || c.roundCount > 15 {
		t.Errorf("%d rounds have calls to %v, expected at most 15 and none", c.roundCount, c.dialed)
	}
}

func TestOutageOrMarkMakesNoHostDialARunningMemberOrLeaveItsRelay(t *testing.T) {
	for name, startFault := range map[string]func(*fakeCluster){
		"three members stop":        func(c *fakeCluster) { c.stopped = allMembers[:3] },
		"the incarnation has ended": func(c *fakeCluster) { c.isMarked = true },
	} {
		c := startSender(0)
		startFault(c)
		c.roundCount = 0
		c.RunFor(5 * time.Minute)
		if slices.ContainsFunc(c.dialed, func(id schema.MemberID) bool { return !slices.Contains(c.stopped, id) }) || c.demotionCount > 0 || c.roundCount > 75+MaxPromptRetries {
			t.Errorf("%s: %d rounds have calls to %v and %d demotions", name, c.roundCount, c.dialed, c.demotionCount)
		}
	}
}

func TestHostLeavesTheDirectPathsOnceItsRelayRecovers(t *testing.T) {
	c := startSender(0)
	c.withoutDatagrams, c.selectRelayed = allMembers, func() []schema.MemberID { return nil }
	c.requireHeard(t, Timeout/2)
	if len(slices.Compact(c.dialed)) != 1 {
		t.Errorf("the host has called %v, expected one member", c.dialed)
	}
	c.selectRelayed = func() []schema.MemberID { return allMembers }
	c.RunFor(2 * Interval)
	c.dialed, c.datagramTargets = nil, nil
	if c.requireHeard(t, Interval+time.Second); len(c.dialed)+len(c.datagramTargets) > 0 {
		t.Errorf("the host still sends calls to %v and datagrams to %v", c.dialed, c.datagramTargets)
	}
}

func FuzzAnswerIsShorterThanItsDatagram(f *testing.F) {
	f.Add(wire.Marshal(&Column{Round: 1, Rows: make([]protocol.HeartbeatRow, maxRowsPerMember)}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if column := ParseDatagram(payload); column != nil {
			answers := AnswerDatagrams([]*Column{column}, func(rows []protocol.HeartbeatRow) []protocol.HeartbeatAck {
				return make([]protocol.HeartbeatAck, len(rows))
			})
			if len(answers[0]) >= len(payload) || len(payload) >= MaxDatagramLength {
				t.Errorf("a datagram of %d bytes has an answer of %d", len(payload), len(answers[0]))
			}
		}
	})
}

// Only one round may be left after the pause, and the two members that the host calls first may both be faulty.
func TestPausedHostWithoutDatagramsIsHeardInItsLastRound(t *testing.T) {
	for index := range uint32(7 * 8) {
		c := startSender(index)
		c.RunFor(time.Duration(index/7) * Interval / 8)
		c.relayDelay = batchDelay + testLatency
		c.liars = []schema.MemberID{allMembers[index%7], allMembers[(index+1)%7]}
		c.selectRelayed, c.withoutDatagrams = func() []schema.MemberID { return nil }, allMembers
		c.pausedUntil = c.Now() + 15*time.Second
		c.requireHeard(t, Timeout)
	}
}

func TestMembersThatLackTheIncarnationGetThreeDatagramsInEachRound(t *testing.T) {
	c := startSender(0)
	c.unaware = allMembers
	c.RunFor(time.Minute)
	c.datagramTargets, c.roundCount = nil, 0
	c.RunFor(5 * time.Minute)
	if len(c.datagramTargets) != 3*c.roundCount || c.roundCount != 75 || len(c.dialed) > 0 {
		t.Errorf("%d rounds have %d datagrams and calls to %v, expected 75, 225 and none", c.roundCount, len(c.datagramTargets), c.dialed)
	}
}

// The relay is silent. Two liars answer with zeros or not at all, and one correct member still lacks the incarnation.
func TestNewIncarnationIsHeardDespiteThreeMembersThatLackIt(t *testing.T) {
	for seed := range uint32(100) {
		c, random := startSender(seed), rand.New(rand.NewPCG(1, uint64(seed)))
		c.unaware, c.selectRelayed = allMembers, func() []schema.MemberID { return nil }
		c.RunFor(time.Minute + time.Duration(random.Int64N(int64(Interval))))
		c.unaware = nil
		for _, position := range random.Perm(7)[:3] {
			c.unaware = append(c.unaware, allMembers[position])
		}
		c.liars, c.withoutDatagrams = c.unaware[:2], c.unaware[:seed%3]
		c.restartMembers()
		c.requireHeard(t, 2*Interval)
	}
}

func TestOutageHalvesTheDatagramsAndEndsThemWithItsEnd(t *testing.T) {
	for index := range uint32(16) {
		c := startSender(index)
		c.stopped = allMembers
		c.RunFor(time.Minute + time.Duration(index)*Interval/8)
		c.datagramTargets, c.roundCount = nil, 0
		if c.RunFor(2 * time.Minute); len(c.datagramTargets) > (c.roundCount/2+1)*len(allMembers) {
			t.Errorf("%d rounds have %d datagrams, expected those of every second round", c.roundCount, len(c.datagramTargets))
		}
		c.restartMembers()
		c.RunFor(3 * Interval)
		c.datagramTargets = nil
		if c.requireHeard(t, Interval+time.Second); len(c.datagramTargets) > 0 {
			t.Errorf("the host has sent %d datagrams after the outage, expected none", len(c.datagramTargets))
		}
	}
}
