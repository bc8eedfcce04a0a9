package heartbeat

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

var twoMembers = &schema.Membership{Members: []schema.Member{{ID: 1}, {ID: 2}}}

// makeCall returns a row for each of members, whose first byte is firstValue plus its position.
func makeCall(firstValue byte, members ...schema.MemberID) (call *protocol.Heartbeat) {
	call = new(protocol.Heartbeat)
	for position, member := range members {
		call.Rows = append(call.Rows, protocol.AddressedRow{Member: member, Row: protocol.HeartbeatRow{firstValue + byte(position)}})
	}
	return call
}

func TestForwarderSendsOneColumnPerMemberAndReturnsEachAck(t *testing.T) {
	for _, answeringCount := range []schema.MemberID{1, 2} {
		clock, columnCount := new(sched.Virtual), 0
		var forwarder *Forwarder
		forwarder = NewForwarder(clock, func(to schema.MemberID, column *Column) {
			answer := &ColumnAcks{Round: column.Round}
			for _, row := range column.Rows {
				answer.Acks = append(answer.Acks, protocol.HeartbeatAck{row[0]})
			}
			if columnCount++; to > answeringCount {
				answer.Acks = answer.Acks[1:]
			}
			forwarder.ReceiveAcks(to, answer)
			forwarder.ReceiveAcks(to, &ColumnAcks{column.Round, make([]protocol.HeartbeatAck, len(answer.Acks))})
		})
		var actual []byte
		for _, call := range []*protocol.Heartbeat{makeCall(10, 1, 2), makeCall(20, 3, 2, 1, 1, 1)} {
			if refusal := forwarder.Forward("host", twoMembers, call, func(reply *protocol.HeartbeatReply) {
				for _, ack := range reply.Acks {
					actual = append(actual, ack[0])
				}
			}); refusal != nil {
				t.Fatal(refusal)
			}
		}
		expected, expectedDelay := []byte{10, 11, 0, 21, 22, 23, 0}, batchDelay
		if answeringCount == 1 {
			expected[1], expected[3], expectedDelay = 0, 0, batchDelay+ackTimeout
		}
		clock.RunUntil(MaxAckDelay, func() bool { return actual != nil })
		delay := clock.Now()
		if clock.RunFor(MaxAckDelay); !slices.Equal(actual, expected) || delay != expectedDelay || columnCount != 2 || len(forwarder.sent) > 0 {
			t.Errorf("%d columns give %v after %v, expected 2 that give %v after %v", columnCount, actual, delay, expected, expectedDelay)
		}
	}
}

func TestFloodingAccountsLeaveRoomForAnother(t *testing.T) {
	forwarder := NewForwarder(new(sched.Virtual), nil)
	forward := func(account string) *schema.Refusal {
		return forwarder.Forward(account, twoMembers, makeCall(0, 1, 2), nil)
	}
	for range maxCallsPerBatch {
		_, _ = forward("first"), forward("second")
	}
	if forward("first") == nil || forward("quiet") != nil {
		t.Error("a flooding account is admitted, or a quiet one is refused")
	}
}

func TestForwarderWaitsOnlyOnceForUpToTwoSilentMembers(t *testing.T) {
	const roundTrip = 70 * time.Millisecond
	clock, membership := new(sched.Virtual), new(schema.Membership)
	for _, id := range allMembers {
		membership.Members = append(membership.Members, schema.Member{ID: id})
	}
	var forwarder *Forwarder
	var silentCount schema.MemberID
	forwarder = NewForwarder(clock, func(to schema.MemberID, column *Column) {
		if to > silentCount { // The members that were silent answer last.
			clock.After(roundTrip-time.Duration(to), func() { forwarder.ReceiveAcks(to, &ColumnAcks{column.Round, []protocol.HeartbeatAck{{1}}}) })
		}
	})
	for step, expected := range []struct {
		silentCount schema.MemberID
		ackCount    int
		hasWaited   bool
	}{{2, 5, true}, {2, 5, false}, {3, 4, true}, {3, 4, true}, {0, 5, false}, {0, 7, false}} {
		start, ackCount, hasWaited := clock.Now(), 0, false
		silentCount = expected.silentCount
		_ = forwarder.Forward("host", membership, makeCall(0, allMembers...), func(reply *protocol.HeartbeatReply) {
			ackCount = len(slices.DeleteFunc(slices.Clone(reply.Acks), func(ack protocol.HeartbeatAck) bool { return ack[0] == 0 }))
			hasWaited = clock.Now()-start > batchDelay+roundTrip
		})
		if clock.RunFor(Interval); ackCount != expected.ackCount || hasWaited != expected.hasWaited {
			t.Errorf("step %d has %d acknowledgements, and whether it has waited is %t; expected %+v", step, ackCount, hasWaited, expected)
		}
	}
}
