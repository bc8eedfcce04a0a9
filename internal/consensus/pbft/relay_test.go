package pbft

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// Members 1 and 2 send members 6 and 7 nothing but status messages.
func TestStarvedMembersDecideWithoutRetransmission(t *testing.T) {
	const delay = 5 * time.Millisecond
	for length, limit := range map[int]time.Duration{maxRelayedLength: 5 * delay, maxRelayedLength + 1: 8*delay + 2*tickInterval} {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			c := startCluster(t, 7)
			c.delay, c.checkpointsEnabled = delay, false
			copyCount := 0
			c.isDropped = func(from, to *node, message Message) bool {
				_, isStatus := message.(*Status)
				isDropped := from.config.Self <= 2 && to.config.Self >= 6 && !isStatus
				if !isDropped && len(EncodeMessage(testEpoch, message)) > length {
					copyCount++
				}
				return isDropped
			}
			// The first payload request may go to a faulty member.
			c.propose(c.getNode(1), strings.Repeat("a", length))
			c.runFor(time.Second)
			copyCount = 0
			c.propose(c.getNode(1), strings.Repeat("b", length))
			if !c.runUntil(limit, func() bool { return c.hasExecuted(2) }) {
				t.Errorf("slot 2 is not executed after %v:\n%s", limit, c.describeNodes())
			}
			if length > maxRelayedLength && copyCount != 6 {
				t.Errorf("the payload was sent %d times, expected once per backup", copyCount)
			}
			c.requireView(0)
		})
	}
}

func TestForgedRelayIsNotBlamedOnTheLeader(t *testing.T) {
	c := startCluster(t, 4)
	payload := []byte("forged")
	vote := c.signAs(1, Statement{PhasePrepare, testEpoch, 0, 1, HashPayload(payload)})
	vote.Signature[0]++
	for _, n := range c.nodes[2:] {
		if n.core.Step(2, EncodeMessage(testEpoch, &Proposal{vote, payload})) == nil {
			t.Errorf("member %d accepted a forged relay", n.config.Self)
		}
	}
	c.requireProgress(time.Second, 3)
	c.requireView(0)
}

func TestSlotBehindAGapIsNotPrepared(t *testing.T) {
	c := newCluster(t, 4, 1)
	core, _ := New(c.getNode(4).config, nil)
	for _, step := range []struct{ slot, expectedCount int }{{3, 0}, {2, 0}, {1, 3}} {
		payload := []byte{byte(step.slot)}
		vote := c.signAs(1, Statement{PhasePrepare, testEpoch, 0, uint64(step.slot), HashPayload(payload)})
		if err := core.Step(1, EncodeMessage(testEpoch, &Proposal{vote, payload})); err != nil {
			t.Fatal(err)
		}
		if count := len(core.TakeReady().Accepted); count != step.expectedCount {
			t.Errorf("the proposal for slot %d prepared %d slots, expected %d", step.slot, count, step.expectedCount)
		}
	}
}

func TestCoreAwaitsOneProposalPerSlotFromTheLeader(t *testing.T) {
	c := newCluster(t, 4, 1)
	core, _ := New(c.getNode(4).config, nil)
	payload := []byte("batch")
	statement := Statement{PhasePrepare, testEpoch, 0, 1, HashPayload(payload)}
	rival, vote := Statement{PhasePrepare, testEpoch, 0, 1, schema.Hash{1}}, c.signAs(1, statement)
	if !core.AwaitsProposal(1, statement) || core.AwaitsProposal(2, statement) || core.AwaitsProposal(1, Statement{PhasePrepare, testEpoch, 4, 1, vote.Digest}) {
		t.Error("expected the core to await a proposal only from member 1, in view 0")
	}
	for _, message := range []Message{&vote, &Proposal{vote, payload}} {
		if err := core.Step(2, EncodeMessage(testEpoch, message)); err != nil {
			t.Fatal(err)
		}
		if isMissing := message == &vote; core.AwaitsProposal(1, statement) != isMissing || core.AwaitsProposal(1, rival) {
			t.Errorf("after a relayed %T, expected the core to await only a missing payload", message)
		}
	}
}

func TestDecisionOfOneMemberReachesAllWithoutARetransmission(t *testing.T) {
	c := startCluster(t, 4)
	c.checkpointsEnabled = false
	c.isDropped = func(from, to *node, message Message) bool {
		vote, isVote := message.(*Vote)
		_, isCertificate := message.(*Certificate)
		return isVote && vote.Phase == PhaseCommit && to.config.Self != 1 || isCertificate && from.config.Self == 1 && to.config.Self != 2
	}
	c.propose(c.getNode(1), "a")
	if !c.runUntil(50*time.Millisecond, func() bool { return c.hasExecuted(1) }) {
		t.Errorf("expected all members to execute slot 1:\n%s", c.describeNodes())
	}
}

func TestBackupPreparesOneWindowAboveItsLastDecision(t *testing.T) {
	c := newCluster(t, 4, 1)
	core, _ := New(c.getNode(4).config, nil)
	payload := []byte("batch")
	for slot := range uint64(SlotCapacity) {
		vote := c.signAs(1, Statement{PhasePrepare, testEpoch, 0, 1 + slot, HashPayload(payload)})
		if err := core.Step(1, EncodeMessage(testEpoch, &Proposal{vote, payload})); err != nil {
			t.Fatal(err)
		}
	}
	count := len(core.TakeReady().Accepted)
	if err := core.Step(1, EncodeMessage(testEpoch, c.makeCertificate(Statement{PhaseCommit, testEpoch, 0, 1, HashPayload(payload)}, 1, 2, 3))); err != nil {
		t.Fatal(err)
	}
	if laterCount := len(core.TakeReady().Accepted); count != maxWindow || laterCount != 1 {
		t.Errorf("%d slots were prepared, and %d after a decision, expected %d and 1", count, laterCount, maxWindow)
	}
}

// With a vote of a later view the leader tries to make the backup discard the payload that it fetches, and then validate a rival.
func TestLeaderCannotDisplaceItsProposal(t *testing.T) {
	c := newCluster(t, 4, 1)
	config, validatedDigests := c.getNode(4).config, []schema.Hash{}
	config.ValidateProposal = func(_ schema.MemberID, proposal Batch) error {
		validatedDigests = append(validatedDigests, proposal.Digest)
		return nil
	}
	core, _ := New(config, nil)
	payload, rivalPayload := []byte("batch"), []byte("rival")
	vote := c.signAs(1, Statement{PhasePrepare, testEpoch, 0, 2, HashPayload(payload)})
	rivalVote := c.signAs(1, Statement{PhasePrepare, testEpoch, 0, 2, HashPayload(rivalPayload)})
	laterVote := c.signAs(1, Statement{PhasePrepare, testEpoch, 1, 2, schema.Hash{}})
	for _, step := range []struct {
		sender  schema.MemberID
		message Message
	}{{2, &vote}, {1, &laterVote}, {2, &PayloadReply{PayloadRequest{2, vote.Digest}, payload}}, {1, &laterVote}, {3, &Proposal{rivalVote, rivalPayload}}} {
		if err := core.Step(step.sender, EncodeMessage(testEpoch, step.message)); err != nil {
			t.Fatal(err)
		}
	}
	if count := len(core.TakeReady().Equivocations); count != 1 || len(validatedDigests) != 1 || validatedDigests[0] != vote.Digest {
		t.Errorf("%v were validated, with %d equivocations, expected only %v and 1", validatedDigests, count, vote.Digest)
	}
}
