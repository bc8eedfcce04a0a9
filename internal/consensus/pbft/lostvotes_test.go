package pbft

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// recoverMembers restarts members with empty WALs, as an admin recovery does.
func (c *cluster) recoverMembers(ids ...schema.MemberID) {
	for _, id := range ids {
		n := c.getNode(id)
		n.config.HasLostVotes, n.config.LastLostView = true, n.core.View()
		n.core, n.wal = nil, nil
		c.checker.markVotesLost(id)
		c.startNode(n)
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

// prepareInViewOne returns a cluster in which members 1 to 5 have started view 1 and prepared a
// payload for slot 1. No prepare vote has arrived, and members 6 and 7 are isolated in view 0.
func prepareInViewOne(t *testing.T) *cluster {
	c := startCluster(t, 7)
	c.isDropped = func(from, to *node, message Message) bool {
		_, isVote := message.(*Vote)
		return isVote || from.config.Self > 5 || to.config.Self > 5
	}
	for _, n := range c.nodes[:5] {
		n.core.Complain()
	}
	leader := c.getNode(2)
	if !c.runUntil(time.Second, leader.core.CanPropose) {
		t.Fatal(c.describeNodes())
	}
	c.propose(leader, "a")
	c.runFor(50 * time.Millisecond)
	return c
}

// The faulty leader of view 1 offers the recovered members that view again, and then another payload
// for slot 1. The checker fails if one of them prepares it.
func TestRecoveredMemberDoesNotVoteInAReplayedView(t *testing.T) {
	recovered := []schema.MemberID{3, 4, 5}
	for name, isSignedAgain := range map[string]bool{"same new view": false, "new view signed again": true} {
		t.Run(name, func(t *testing.T) {
			c := prepareInViewOne(t)
			newView := &NewView{ViewChanges: slices.Clone(c.getNode(2).core.view.newView.ViewChanges)}
			c.getNode(2).isFaulty = true
			c.isDropped = func(_, _ *node, _ Message) bool { return true }
			c.recoverMembers(recovered...)
			c.deliverMessage(2, c.makeCertificate(Statement{Phase: PhaseComplaint, Epoch: testEpoch}, 1, 2, 3), recovered...)
			c.runFor(50 * time.Millisecond)
			for i, lost := range newView.ViewChanges {
				if id := lost.Vote.Member; isSignedAgain && slices.Contains(recovered, id) {
					newView.ViewChanges[i] = *c.getNode(id).core.view.viewChange
				}
			}
			newView.Vote = c.signAs(2, Statement{PhaseNewView, testEpoch, 1, 0, newView.HashBody()})
			c.deliverMessage(2, newView, recovered...)
			payload := []byte("b")
			c.deliverMessage(2, &Proposal{c.signAs(2, Statement{PhasePrepare, testEpoch, 1, 1, HashPayload(payload)}), payload}, recovered...)
			c.runFor(50 * time.Millisecond)

			c.isDropped = nil
			c.requireProgress(5*time.Second, 3)
		})
	}
}

// No member is faulty. The recovered members and the two that missed view 1 are a quorum in view 0.
func TestRecoveredLeaderDoesNotStartItsViewAgain(t *testing.T) {
	c := prepareInViewOne(t)
	c.crashMembers(1, 5)
	c.isDropped = nil
	c.recoverMembers(2, 3, 4)
	c.requireProgress(5*time.Second, 3)
	c.startAll()
	c.requireProgress(5*time.Second, 3)
}

func TestMembersThatAllLostTheirVotesPassEveryEarlierView(t *testing.T) {
	c := startCluster(t, 4)
	const lostView = 9
	for c.getNode(1).core.View() < lostView {
		for _, n := range c.nodes {
			n.core.Complain()
		}
		c.runFor(tickInterval)
	}
	c.requireProgress(5*time.Second, 1)
	c.runFor(time.Second)
	c.recoverMembers(1, 2, 3, 4)
	c.requireProgress(5*time.Second, 3)
	c.requireView(lostView + 1)
}
