package pbft

import (
	"fmt"
	"testing"
	"time"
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
