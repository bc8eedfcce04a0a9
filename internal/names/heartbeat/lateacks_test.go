package heartbeat

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// overloadMembers makes every member record a column after columnDelay, and answer ackDelay later. They drop datagrams,
// and the third path takes longer than a round.
func (c *fakeCluster) overloadMembers(columnDelay, ackDelay time.Duration) {
	c.withoutDatagrams, c.relayDelay = allMembers, time.Hour
	c.relay = NewForwarder(c.Virtual, func(to schema.MemberID, column *Column) {
		c.Virtual.After(columnDelay, func() {
			answer := &ColumnAcks{Round: column.Round}
			for _, row := range column.Rows {
				answer.Acks = append(answer.Acks, c.recordRow(to, &row))
			}
			c.Virtual.After(ackDelay, func() { c.relay.ReceiveAcks(to, answer) })
		})
	})
}

func (c *fakeCluster) callRelay(scope *sched.Scope, call *protocol.Heartbeat, done func(*protocol.HeartbeatReply)) {
	remove := scope.OnCancel(func() { done(nil) })
	_ = c.relay.Forward("host", &c.membership, call, func(reply *protocol.HeartbeatReply) {
		if !c.withholdsAcks {
			c.relay.AddLateAcks(call, reply)
		} else if c.lacksRelays {
			remove()
			c.forward(scope, call, allMembers, done)
			return
		}
		scope.After(testLatency, func() {
			remove()
			done(reply)
		})
	})
}

// The members here never abstain, so the host has 24 s for two of these delays and two waits for its next round.
func TestLateMembersCountAHostAfterTheirRestart(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second, 5 * time.Second, 7 * time.Second} {
		for _, ackDelay := range []time.Duration{0, delay / 2, delay} {
			t.Run(fmt.Sprint(delay-ackDelay, " ", ackDelay), func(t *testing.T) {
				for phase := range 8 {
					c := startSender(0)
					c.overloadMembers(delay-ackDelay, ackDelay)
					c.RunFor(time.Minute + time.Duration(phase)*Interval/8)
					c.restartMembers()
					c.requireHeard(t, Timeout)
				}
			})
		}
	}
}

func TestKnownBugMembersThatAnswerVeryLateHearNoHostWithinTheTimeout(t *testing.T) {
	c := startSender(0)
	c.overloadMembers(17*time.Second, 0)
	c.RunFor(time.Minute)
	if c.restartMembers(); c.awaitSilentQuorum(Timeout) == nil {
		t.Error("the members have heard the host in time, so the bug is fixed: invert this test, and remove the known issue")
	}
}

// A member forwards the rounds, since the host has no relay or its relay returns nothing. It replies after the round has ended.
func TestLateForwardingMemberCountsAHostAfterARestart(t *testing.T) {
	for _, lacksRelays := range []bool{false, true} {
		for _, delay := range []time.Duration{3 * time.Second, 5 * time.Second} {
			t.Run(fmt.Sprint(lacksRelays, " ", delay), func(t *testing.T) {
				c := startSender(0)
				c.overloadMembers(delay, 0)
				c.lacksRelays, c.relayDelay, c.withholdsAcks = lacksRelays, delay, true
				c.RunFor(time.Minute)
				c.restartMembers()
				c.requireHeard(t, Timeout)
			})
		}
	}
}

// Real members abstain until they hear hosts. Only the age of a row then limits the delay.
func TestVeryLateMembersCountAHostFromItsFirstAcknowledgement(t *testing.T) {
	for delay := 8 * time.Second; delay <= 14*time.Second; delay += time.Second / 2 {
		for _, ackDelay := range []time.Duration{0, delay} {
			c := startSender(0)
			c.overloadMembers(delay-ackDelay, ackDelay)
			c.restartMembers()
			c.RunFor(2*delay + 3*Interval)
			c.requireHeard(t, Timeout)
		}
	}
}

// A relay returns any acknowledgement that it has ever seen, of rows that it has withheld for any time, across restarts of the members.
func TestLateAcksNeitherPostdateARowNorSpoilAnEstimate(t *testing.T) {
	cluster, random := startSender(0), rand.New(rand.NewPCG(1, 2))
	signer, key := NewSigner(schema.Hash{}, rand.NewChaCha8([32]byte{})), cluster.keys[1]
	var rows []protocol.HeartbeatRow
	var acks []protocol.HeartbeatAck
	var origin Clock
	var previousError time.Duration
	wasKnown, redatedCount := false, 0
	for now := time.Second; now < 10*time.Hour; now += time.Duration(1+random.IntN(4000)) * time.Millisecond {
		if random.IntN(50) == 0 {
			origin, wasKnown = origin.Add(1000*time.Hour), false
		}
		round := signer.CreateRound(now, cluster.hostKey, &cluster.membership, Process{})
		dateError := time.Duration(int64(loadClock(round.Call.Rows[0].Row[selectorLength:])-origin.Add(now))) * time.Millisecond
		isKnown := dateError.Abs() < time.Hour
		if isKnown && dateError > MaxAckDelay || wasKnown && (!isKnown || dateError < previousError) {
			t.Fatalf("the date of the row of %v has the error %v after %v, expected no less and at most %v", now, dateError, previousError, MaxAckDelay)
		}
		wasKnown, previousError = isKnown, dateError
		rows = append(rows, round.Call.Rows[0].Row)
		acks = append(acks, key.CreateAck(&rows[max(0, len(rows)-1-random.IntN(12))], origin.Add(now)))
		now += time.Millisecond
		if signer.checkLateAcks(round, now, acks[max(0, len(acks)-1-random.IntN(12)):][:1]) != 0 {
			redatedCount++
		}
		signer.endRound(round, now, Tally{})
	}
	if redatedCount < 100 {
		t.Errorf("late acknowledgements have corrected %d estimates, expected at least 100", redatedCount)
	}
}

func TestForwarderForgetsUnansweredColumnsAndLateAcks(t *testing.T) {
	c := startSender(0)
	c.overloadMembers(3*time.Second, 0)
	c.RunFor(time.Minute)
	if count := len(c.relay.currentAcks) + len(c.relay.previousAcks); count == 0 {
		t.Fatal("the forwarder has no late acknowledgement")
	}
	c.relay.send = func(schema.MemberID, *Column) {}
	c.RunFor(5 * time.Minute)
	maxColumnCount := len(allMembers) * int(MaxLateAckDelay/Interval+1)
	if ackCount := len(c.relay.currentAcks) + len(c.relay.previousAcks); ackCount > 0 || len(c.relay.unanswered) > maxColumnCount {
		t.Errorf("the forwarder keeps %d acknowledgements and %d columns, expected none and at most %d", ackCount, len(c.relay.unanswered), maxColumnCount)
	}
}
