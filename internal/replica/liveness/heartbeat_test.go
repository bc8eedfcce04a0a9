package liveness

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

const testID schema.IncarnationID = 7

var testProcess = heartbeat.Process{Label: "agent", Nonce: 1}

// A fixture is the only member of a cluster, whose ticks do not run, and a process with testID and the index 0.
type fixture struct {
	*Detector
	clock      *sched.Virtual
	signingKey ed25519.PrivateKey
	hostKey    ed25519.PrivateKey
	signer     *heartbeat.Signer
	process    heartbeat.Process
	// known is the membership that the process knows.
	known *schema.Membership
}

func makeMembership(signingKey ed25519.PrivateKey) *schema.Membership {
	return &schema.Membership{Members: []schema.Member{{ID: 1, SigningKey: schema.PublicKeyOf(signingKey)}}}
}

func newFixture() *fixture {
	random := rand.NewChaCha8([32]byte{})
	f := &fixture{process: testProcess, clock: new(sched.Virtual), hostKey: verifytest.DeriveKey("host"), signer: heartbeat.NewSigner(schema.Hash{}, random)}
	f.Detector = &Detector{tracker: newTracker(), polling: newPolling(), config: Config{
		Scheduler: f.clock, Random: random, GetView: func() *state.View { return new(state.View) },
		HasClientBacklog: func() bool { return false }, HasRefusedHeartbeats: func() bool { return false },
		GetSigningKey: func() ed25519.PrivateKey { return f.signingKey }, Send: func(schema.MemberID, []byte) {},
	}}
	f.connectedAt = map[schema.MemberID]time.Duration{}
	f.rotate("first")
	f.known, f.trackedSize = f.membership, 100
	f.apply(makeChange(0, testID, f.hostKey, testProcess))
	return f
}

func makeChange(index uint32, id schema.IncarnationID, hostKey ed25519.PrivateKey, process heartbeat.Process) state.IncarnationChange {
	return state.IncarnationChange{Index: index, ID: id, HostKey: schema.PublicKeyOf(hostKey), Process: process.Label, Nonce: process.Nonce}
}

// rotate changes the member's key, and derives no host's key yet.
func (f *fixture) rotate(label string) {
	f.signingKey, f.membership = verifytest.DeriveKey(label), nil
	f.adoptMembership(f.clock.Now(), makeMembership(f.signingKey))
}

// apply also derives the outdated keys.
func (f *fixture) apply(changes ...state.IncarnationChange) {
	f.changes = changes
	f.continueUpdate()
	f.clock.RunUntil(time.Minute, func() bool { return !f.isUpdating && !f.isRekeying })
}

func (f *fixture) createRound() *heartbeat.Round {
	return f.signer.CreateRound(f.clock.Now(), f.hostKey, f.known, f.process)
}

func (f *fixture) deliver(round *heartbeat.Round) *protocol.HeartbeatReply {
	var column heartbeat.Column
	for _, row := range round.Call.Rows {
		column.Rows = append(column.Rows, row.Row)
	}
	return &protocol.HeartbeatReply{Acks: f.recordColumn(&column).Acks}
}

func (f *fixture) sendHeartbeat() heartbeat.Result {
	round := f.createRound()
	return f.checkReply(round, f.deliver(round))
}

func (f *fixture) checkReply(round *heartbeat.Round, reply *protocol.HeartbeatReply) heartbeat.Result {
	return round.GetResult(f.signer.CheckAcks(round, f.clock.Now(), 0, reply.Acks))
}

// requireHeard advances the time, and requires that the member counts the next heartbeat and that the process knows it.
func (f *fixture) requireHeard(t *testing.T, description string, isExpected bool) {
	t.Helper()
	f.clock.RunFor(heartbeat.Interval)
	result := f.sendHeartbeat()
	if isHeard := f.clock.Now()-f.tracker.slots[0].heardAt < time.Second; isHeard != isExpected || result.IsDelivered != isExpected {
		t.Fatalf("%s: the result is %+v and whether the member has counted it is %t, expected %t", description, result, isHeard, isExpected)
	}
}

func TestRowCountsOnlyWithTheMembersCurrentClock(t *testing.T) {
	f := newFixture()
	f.clock.RunFor(time.Minute)
	if result := f.sendHeartbeat(); result != (heartbeat.Result{IsRedated: true}) || f.tracker.rowCount > 0 {
		t.Fatalf("the first round has the result %+v, and %d rows count, expected only the clock", result, f.tracker.rowCount)
	}
	f.requireHeard(t, "the second round", true)
	recorded := f.createRound()
	f.clockOrigin, f.tracker.rowCount = nil, 0 // a restart
	if f.deliver(recorded); f.tracker.rowCount > 0 {
		t.Fatal("a row from before the restart counts")
	}
	f.requireHeard(t, "the first round after the restart", false)
	f.requireHeard(t, "the next round", true)
}

// A forwarder may delay rows and acknowledgements as it likes, in order to make the process date its rows ahead.
func TestForwarderCanNeitherFakeADeliveryNorDelayAMark(t *testing.T) {
	f, random := newFixture(), rand.New(rand.NewPCG(1, 2))
	var rounds []*heartbeat.Round
	var replies []*protocol.HeartbeatReply
	deliveredCount := 0
	for range 2000 {
		createdAt, round := f.clock.Now(), f.createRound()
		f.clock.RunFor(time.Duration(random.IntN(3)*random.IntN(1500)) * time.Millisecond)
		rounds = append(rounds, round)
		replies = append(replies, f.deliver(rounds[max(0, len(rounds)-1-random.IntN(2)*random.IntN(20))]))
		f.clock.RunFor(time.Duration(random.IntN(500)) * time.Millisecond)
		result := f.checkReply(round, replies[max(0, len(replies)-1-random.IntN(2)*random.IntN(3))])
		heardAt := f.tracker.slots[0].heardAt
		if result.IsDelivered {
			deliveredCount++
		}
		if result.IsDelivered && heardAt < createdAt-time.Millisecond || heardAt > createdAt+heartbeat.MaxAckDelay+2*time.Millisecond {
			t.Fatalf("the round of %v has the result %+v, and the process was heard at %v", createdAt, result, heardAt)
		}
	}
	if deliveredCount < 100 {
		t.Errorf("%d rounds were delivered, expected at least 100", deliveredCount)
	}
}

func TestWithheldRowCountsFromItsCreation(t *testing.T) {
	f := newFixture()
	f.sendHeartbeat()
	f.clock.RunFor(time.Minute)
	createdAt, round := f.clock.Now(), f.createRound()
	for range 10 {
		f.clock.RunFor(10 * time.Second)
		if f.deliver(round); f.tracker.slots[0].heardAt != createdAt {
			t.Fatalf("at %v the process was heard at %v, expected %v", f.clock.Now(), f.tracker.slots[0].heardAt, createdAt)
		}
	}
}

func TestRowCountsOnlyForItsProcess(t *testing.T) {
	f := newFixture()
	f.sendHeartbeat()
	f.apply(makeChange(0, testID+1, f.hostKey, heartbeat.Process{Label: testProcess.Label, Nonce: 2}))
	f.requireHeard(t, "a row of the predecessor", false)
	f.apply(state.IncarnationChange{})
	f.requireHeard(t, "a row for a free index", false)
	if len(f.tracker.hosts)+len(f.tracker.indexes) > 0 {
		t.Error("the tracker keeps a host or a selector without an incarnation")
	}
}

func TestRowCountsAfterItsProcessHasMovedToALowerIndex(t *testing.T) {
	f := newFixture()
	f.sendHeartbeat()
	f.apply(state.IncarnationChange{}, makeChange(1, testID+1, f.hostKey, testProcess))
	f.apply(makeChange(0, testID+2, f.hostKey, testProcess), makeChange(1, testID+3, f.hostKey, heartbeat.Process{Label: "other"}))
	f.requireHeard(t, "a row of the moved process", true)
}

func TestSuccessorsRowsCountForMaxSuccession(t *testing.T) {
	f := newFixture()
	f.sendHeartbeat()
	f.process = heartbeat.Process{Label: "other", IsSuccessor: true}
	f.requireHeard(t, "a successor with another label", false)
	for range 2 {
		f.process = heartbeat.Process{Label: testProcess.Label, Nonce: 2, IsSuccessor: true}
		for range MaxSuccession / heartbeat.Interval {
			f.requireHeard(t, "a successor", true)
		}
		f.requireHeard(t, "a successor after MaxSuccession", false)
		f.process = testProcess
		f.requireHeard(t, "the process itself", true)
	}
}

func TestHeartbeatsSurviveRepeatedRotationsOfTheMember(t *testing.T) {
	f := newFixture()
	f.sendHeartbeat()
	for _, label := range []string{"second", "third"} {
		f.rotate(label)
		f.requireHeard(t, "neither side has the key "+label, true)
		f.known = f.membership
		f.requireHeard(t, "only the process has the key "+label, true)
	}
	f.apply()
	f.requireHeard(t, "both have the key", true)
	if count := len(f.createRound().Call.Rows); count != 1 {
		t.Errorf("a round has %d rows after the member has answered under its new key, expected 1", count)
	}
	f.rotate("fourth")
	f.apply()
	f.requireHeard(t, "only the member has the key", true)
	f.clock.RunFor(previousKeyLifetime)
	f.requireHeard(t, "the previous key has expired", false)
}

func TestForgedRowNeverCountsAfterARotationInALargeFleet(t *testing.T) {
	f := newFixture()
	f.sendHeartbeat()
	var changes []state.IncarnationChange
	var forged heartbeat.Column
	for index := range uint32(maxKeysPerJob*maxConcurrentJobs + 100) {
		changes = append(changes, makeChange(index+1, testID, verifytest.DeriveKey(fmt.Sprint(index)), testProcess))
		forged.Rows = append(forged.Rows, new(heartbeat.Key).CreateRow(testProcess.ComputeSelector(changes[index].HostKey), f.clockOrigin.Add(time.Minute)))
	}
	f.apply(changes...)
	f.clock.RunFor(time.Minute - f.clock.Now())
	f.rotate("second")
	for range 2 { // before and after the derivation
		acks := f.recordColumn(&forged).Acks
		if f.tracker.listSilent(f.clock.Now()).Len() != len(changes)+1 || slices.ContainsFunc(acks, func(ack protocol.HeartbeatAck) bool { return ack != protocol.HeartbeatAck{} }) {
			t.Fatal("a forged row was counted or acknowledged")
		}
		f.apply()
	}
	if slices.ContainsFunc(f.tracker.slots, func(s slot) bool { return s.host.key == nil }) {
		t.Error("a key was not derived again")
	}
}

func TestHeartbeatsFollowTheRotationOfTheHostKey(t *testing.T) {
	f := newFixture()
	f.sendHeartbeat()
	f.requireHeard(t, "the first key", true)
	deadline, nextKey := f.tracker.slots[0].getDeadline(), verifytest.DeriveKey("next")
	f.apply(makeChange(0, testID, nextKey, testProcess))
	f.requireHeard(t, "the retired key", false)
	if actual := f.tracker.slots[0].getDeadline(); actual != deadline {
		t.Errorf("deadline is %v, expected %v", actual, deadline)
	}
	f.hostKey = nextKey
	f.sendHeartbeat()
	f.requireHeard(t, "the next key", true)
}

// The scan that has a host's next key is delayed, and no row verifies meanwhile.
func TestMemberWhoseTrackerIsBehindSuspectsNoProcess(t *testing.T) {
	f := newFixture()
	f.isUpdating = true
	for range time.Minute / tickInterval {
		f.clock.RunFor(tickInterval)
		if f.updateTracker(); len(f.tracker.listSilent(f.clock.Now())) > 0 {
			t.Fatalf("the process is suspected at %v, during a scan since 0s", f.clock.Now())
		}
	}
}

func BenchmarkRecordRow(b *testing.B) {
	f := newFixture()
	f.sendHeartbeat()
	row := f.createRound().Call.Rows[0].Row
	for b.Loop() {
		f.tracker.recordRow(0, *f.clockOrigin, &row)
	}
}
