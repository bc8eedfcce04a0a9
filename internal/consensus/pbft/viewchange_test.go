package pbft

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// The next leader lacks the payload that the others have prepared, and gets it from the old leader's
// delayed proposal instead of a reply.
func TestLateProposalCompletesAViewChange(t *testing.T) {
	c := startCluster(t, 4)
	var delayed Message
	c.isDropped = func(_, to *node, message Message) bool {
		switch message := message.(type) {
		case *Proposal:
			delayed = message
			return to.config.Self == 2
		case *Vote:
			return message.Phase == PhaseCommit
		case *PayloadReply:
			return true
		}
		return false
	}
	c.propose(c.getNode(1), "a")
	c.runFor(50 * time.Millisecond)
	c.getNode(3).core.Complain()
	c.getNode(4).core.Complain()
	c.runFor(50 * time.Millisecond)
	next := c.getNode(2).core
	if next.View() != 1 || next.IsActive() {
		t.Fatalf("expected member 2 to wait for a payload in view 1:\n%s", c.describeNodes())
	}
	c.deliverMessage(1, delayed, 2)
	if !next.IsActive() {
		t.Errorf("member 2 holds every payload and has not started its view:\n%s", c.describeNodes())
	}
}

func TestCarriedOverSlotsLeaveTheWindowOfTheNextLeaderFree(t *testing.T) {
	c := startCluster(t, 4)
	c.isDropped = func(_, _ *node, message Message) bool {
		vote, isVote := message.(*Vote)
		return isVote && vote.Phase == PhaseCommit
	}
	fillWindow := func(leader *node) (count int) {
		for ; leader.core.CanPropose(); count++ {
			c.propose(leader, fmt.Sprint(leader.config.Self, "-", count))
		}
		return count
	}
	window := fillWindow(c.getNode(1))
	c.runFor(50 * time.Millisecond)
	c.getNode(3).core.Complain()
	c.getNode(4).core.Complain()
	c.runUntil(50*time.Millisecond, c.getNode(2).core.CanPropose)
	if count := fillWindow(c.getNode(2)); count != window {
		t.Errorf("the next leader has proposed %d slots, expected %d:\n%s", count, window, c.describeNodes())
	}
}

func TestLeaderWithAnInvalidSignatureIsReplacedWithoutATimeout(t *testing.T) {
	c := startCluster(t, 4)
	c.getNode(1).isFaulty = true
	payload := []byte("a")
	vote := c.signAs(1, Statement{PhasePrepare, testEpoch, 0, 1, HashPayload(payload)})
	vote.Signature[0]++
	c.deliverMessage(1, &Proposal{vote, payload}, 2, 3, 4)
	c.runFor(50 * time.Millisecond)
	c.requireView(1)
}

func TestSuccessorThatHasMissedAStatusIsSkipped(t *testing.T) {
	c := startCluster(t, 7)
	c.getNode(1).isPaused, c.getNode(2).isPaused = true, true
	c.runFor(150 * time.Millisecond)
	c.requireView(0)
	for _, n := range c.nodes[2:] {
		n.core.Complain()
	}
	if !c.runUntil(50*time.Millisecond, c.getNode(3).core.CanPropose) {
		t.Errorf("expected member 3 to lead:\n%s", c.describeNodes())
	}
}

func TestNoSuccessorIsSkippedAfterMoreThanFViewChanges(t *testing.T) {
	c := startCluster(t, 4)
	c.getNode(3).isPaused = true
	c.runFor(150 * time.Millisecond)
	for range 2 {
		c.getNode(1).core.Complain()
		c.getNode(4).core.Complain()
		c.runFor(50 * time.Millisecond)
	}
	if view := c.getNode(4).core.View(); view != 2 {
		t.Errorf("the view is %d, expected 2", view)
	}
}

// startDistantCluster returns seven members with a message delay of 35 ms.
func startDistantCluster(t *testing.T) *cluster {
	c := newCluster(t, 7, 1)
	c.delay = 35 * time.Millisecond
	c.startAll()
	c.runFor(time.Second)
	return c
}

func TestSilentSuccessorIsPassedOverWithinOneMessageDelay(t *testing.T) {
	for pausedCount := 1; pausedCount <= 2; pausedCount++ {
		c := startDistantCluster(t)
		for _, n := range c.nodes[:pausedCount] {
			n.isPaused = true
		}
		c.runFor(200 * time.Millisecond)
		for _, n := range c.nodes[2:] {
			n.core.Complain()
		}
		c.runFor(c.delay + 15*time.Millisecond)
		if view := c.getNode(7).core.View(); view != uint64(pausedCount) {
			t.Errorf("with %d paused members the view is %d, expected %d", pausedCount, view, pausedCount)
		}
	}
}

func TestAdvanceComplaintsLapseWithTheirComplaints(t *testing.T) {
	c := startDistantCluster(t)
	c.isDropped = func(from, _ *node, _ Message) bool { return from.config.Self == 2 }
	c.runFor(200 * time.Millisecond)
	for _, n := range c.nodes[2:6] { // at most f at a time
		n.core.Complain()
		c.runFor(20 * time.Millisecond)
		n.core.WithdrawComplaint()
		c.runFor(20 * time.Millisecond)
	}
	c.isDropped = nil
	c.runFor(150 * time.Millisecond)
	c.requireView(0)
	for _, n := range c.nodes[4:] {
		n.core.Complain()
	}
	c.runFor(time.Second)
	c.requireView(1)
}

func TestExcessiveReservationIsUsedOnlyIfTheOtherViewChangesAreNoQuorum(t *testing.T) {
	for _, test := range []struct {
		pausedCount  int
		expectedSlot uint64
	}{{0, 1}, {2, SlotCapacity}} {
		c := startDistantCluster(t)
		for _, n := range c.nodes[7-test.pausedCount:] {
			n.isPaused = true
		}
		c.getNode(1).isFaulty = true
		c.isDropped = func(from, _ *node, message Message) bool {
			_, isViewChange := message.(*ViewChange)
			return isViewChange && from.isFaulty
		}
		for _, n := range c.nodes[2:5] {
			n.core.Complain()
		}
		next := c.getNode(2).core
		c.runUntil(time.Second, func() bool { return next.View() == 1 })
		forged := &ViewChange{Prepared: []Certificate{{Statement: Statement{Phase: PhasePrepare, Epoch: testEpoch, Slot: SlotCapacity}}}}
		forged.Vote = c.signAs(1, Statement{PhaseViewChange, testEpoch, 1, 0, forged.HashBody()})
		c.deliverMessage(1, forged, 2)
		if !c.runUntil(3*c.delay, next.IsActive) || next.NextSlot() != test.expectedSlot {
			t.Errorf("with %d paused members the next slot is %d, expected %d:\n%s", test.pausedCount, next.NextSlot(), test.expectedSlot, c.describeNodes())
		}
	}
}

func TestEntryDelayEndsOnlyOnceAllButTheTwoLeadersHaveEnteredTheView(t *testing.T) {
	for _, pausedID := range []schema.MemberID{1, 6} {
		c := startDistantCluster(t)
		c.getNode(pausedID).isPaused = true
		for _, n := range c.nodes[1:5] {
			n.core.Complain()
		}
		observer := c.getNode(7).core
		c.runFor(6 * c.delay)
		if delay := observer.EstimateEntryDelay(); observer.View() != 1 || (delay >= c.delay*3/4) != (pausedID == 6) {
			t.Errorf("with member %d paused, the delay is %v in view %d, expected half a round trip in view 1 only without member 6", pausedID, delay, observer.View())
		}
	}
}

func TestSilenceIsJudgedAgainstTheRecentSilencesOfAllPeers(t *testing.T) {
	for _, test := range []struct {
		earlierPause, gap time.Duration
		isUnusual         bool
	}{{0, 0, true}, {300 * time.Millisecond, time.Second, false}, {300 * time.Millisecond, 20 * time.Second, true}} {
		c := startCluster(t, 7)
		c.getNode(6).isPaused = true
		c.runFor(test.earlierPause)
		c.getNode(6).isPaused = false
		c.runFor(test.gap)
		c.getNode(1).isPaused, c.getNode(2).isPaused = true, true
		c.runFor(230 * time.Millisecond)
		observer := c.getNode(7).core
		if isSilent, isAbsent := observer.IsLeaderUnusuallySilent(), observer.hasMissedStatus(observer.findPeer(2)); isSilent != test.isUnusual || isAbsent != test.isUnusual {
			t.Errorf("%v after a pause of %v, the leader is silent: %v, and its successor absent: %v, expected %v", test.gap, test.earlierPause, isSilent, isAbsent, test.isUnusual)
		}
	}
}

// The proposal reaches member 7 after the complaints, and before the new view that carries it over.
func TestLateProposalOfAReplacedLeaderNeedsNoFetch(t *testing.T) {
	c := startDistantCluster(t)
	var late *Proposal
	requestCount := 0
	c.isDropped = func(_, to *node, message Message) bool {
		switch message := message.(type) {
		case *Proposal:
			late = message
			return to.config.Self == 7
		case *Vote:
			return message.View == 0 && (to.config.Self == 7 || message.Phase == PhaseCommit)
		case *PayloadRequest:
			requestCount++
		}
		return false
	}
	c.propose(c.getNode(1), "a")
	c.runFor(3 * c.delay)
	for _, n := range c.nodes[2:5] {
		n.core.Complain()
	}
	member := c.getNode(7).core
	c.runUntil(time.Second, func() bool { return member.View() == 1 })
	if !member.AwaitsProposal(1, late.Vote.Statement) {
		t.Error("member 7 would not expand the late proposal")
	}
	c.deliverMessage(1, late, 7)
	if !c.runUntil(time.Second, func() bool { return c.hasExecuted(1) }) || requestCount != 0 {
		t.Errorf("%d payloads were requested, expected none:\n%s", requestCount, c.describeNodes())
	}
}
