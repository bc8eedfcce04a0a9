package pbft

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// Only the leader gets the prepare votes for slots 1 to 3, so it alone may hold their certificates.
// If view 1 reused slot 1 or 2, a later view could place the old proposals behind the new ones.
func TestFreshProposalsFollowEveryPossibleCertificate(t *testing.T) {
	c := startCluster(t, 7)
	c.checkpointsEnabled = false
	c.isDropped = func(_, to *node, message Message) bool {
		_, isVote := message.(*Vote)
		return isVote && to.config.Self != 1
	}
	for _, payload := range []string{"a", "b", "c"} {
		c.propose(c.getNode(1), payload)
	}
	c.runFor(50 * time.Millisecond)
	for _, n := range c.nodes {
		c.crashNode(n, 0)
	}
	for _, n := range c.nodes[1:] {
		c.startNode(n)
	}
	leader := c.getNode(2)
	if !c.runUntil(time.Second, leader.core.CanPropose) {
		t.Fatal(c.describeNodes())
	}
	c.isDropped = nil
	c.propose(leader, "fresh")
	if !c.runUntil(time.Second, func() bool { return c.hasExecuted(3) }) || c.checker.decided[3] != HashPayload([]byte("fresh")) {
		t.Errorf("expected the fresh proposal in slot 3:\n%s", c.describeNodes())
	}
}

func TestReservationReplacesNoCertificate(t *testing.T) {
	c := newCluster(t, 4, 1)
	digest, forgedDigest := HashPayload([]byte("a")), HashPayload([]byte("forged"))
	p := computePlan([]ViewChange{
		c.makeViewChange(1, 5, Checkpoint{}, *c.makeCertificate(Statement{PhasePrepare, testEpoch, 0, 1, digest}, 1, 2, 3)),
		c.makeViewChange(2, 5, Checkpoint{}, *c.makeCertificate(Statement{PhasePrepare, testEpoch, 4, 1, forgedDigest})),
		c.makeViewChange(3, 5, Checkpoint{}, *c.makeCertificate(Statement{PhasePrepare, testEpoch, 4, 3, forgedDigest})),
	})
	if p.getLastSlot() != 2 || p.getDigest(1) != digest || p.getDigest(2) != nullDigest {
		t.Errorf("plan is %+v, expected the certified payload and a null batch", p)
	}
}

func TestFirstProposalOfAViewWaitsForNoReservedSlot(t *testing.T) {
	c := startCluster(t, 4)
	c.checkpointsEnabled = false
	c.getNode(1).isFaulty = true
	c.crashMembers(1)
	c.isDropped = func(from, _ *node, message Message) bool {
		_, isViewChange := message.(*ViewChange)
		return isViewChange && from.config.Self == 4
	}
	leader := c.getNode(2)
	c.runUntil(time.Second, func() bool { return leader.core.View() == 1 })
	viewChange := c.makeViewChange(1, 1, Checkpoint{}, *c.makeCertificate(Statement{PhasePrepare, testEpoch, 0, SlotCapacity, nullDigest}))
	c.deliverMessage(1, &viewChange, 2)
	if !c.runUntil(100*time.Millisecond, leader.core.CanPropose) {
		t.Fatalf("the leader cannot propose:\n%s", c.describeNodes())
	}
	c.propose(leader, "fresh")
	if leader.core.CanPropose() || !c.runUntil(time.Second, func() bool { return c.hasExecuted(SlotCapacity) }) {
		t.Errorf("expected exactly one proposal beyond the window, in slot %d:\n%s", SlotCapacity, c.describeNodes())
	}
}

func (c *cluster) deliverMessage(from schema.MemberID, message Message, recipients ...schema.MemberID) {
	for _, id := range recipients {
		n := c.getNode(id)
		if err := n.core.Step(from, EncodeMessage(testEpoch, message)); err != nil {
			c.t.Fatal(err)
		}
		c.handleReady(n)
	}
}
