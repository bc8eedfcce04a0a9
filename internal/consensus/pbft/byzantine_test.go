package pbft

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

func (c *cluster) makeCertificate(statement Statement, signers ...schema.MemberID) *Certificate {
	certificate := &Certificate{Statement: statement}
	for _, id := range signers {
		certificate.Endorsements = append(certificate.Endorsements, c.signAs(id, statement).Endorsement)
	}
	return certificate
}

func (c *cluster) makeViewChange(id schema.MemberID, view uint64, checkpoint Checkpoint, prepared ...Certificate) ViewChange {
	viewChange := ViewChange{Proof: checkpoint.Proof, Prepared: prepared}
	viewChange.Vote = c.signAs(id, Statement{PhaseViewChange, testEpoch, view, checkpoint.Slot, viewChange.HashBody()})
	return viewChange
}

// makeNewView completes viewChanges, which are not of members 1 and 2, with empty ones of those members.
func (c *cluster) makeNewView(signer schema.MemberID, view uint64, viewChanges ...ViewChange) *NewView {
	newView := &NewView{ViewChanges: append(viewChanges, c.makeViewChange(1, view, Checkpoint{}), c.makeViewChange(2, view, Checkpoint{}))}
	newView.Vote = c.signAs(signer, Statement{PhaseNewView, testEpoch, view, 0, newView.HashBody()})
	return newView
}

func TestInvalidMessagesAreRejected(t *testing.T) {
	c := newCluster(t, 4, 1)
	c.stableSlot = 2
	commit := Statement{PhaseCommit, testEpoch, 0, 1, nullDigest}
	prepare := Statement{PhasePrepare, testEpoch, 0, 1, HashPayload([]byte("a"))}
	oldCommit, distant, sameView := commit, prepare, prepare
	oldCommit.Epoch--
	distant.Slot, sameView.View = SlotCapacity+1, 1
	forged := c.makeCertificate(commit, 1, 2, 3)
	forged.Endorsements[2].Signature[40]++
	stripped := c.makeViewChange(3, 1, Checkpoint{}, *c.makeCertificate(prepare, 1, 2, 3))
	stripped.Prepared = nil
	makeNewViewWith := func(checkpoint Checkpoint, prepared ...Certificate) *NewView {
		return c.makeNewView(2, 1, c.makeViewChange(3, 1, checkpoint, prepared...))
	}
	for _, test := range []struct {
		name          string
		message       Message
		expectedError string
	}{
		{"decision of the previous epoch", c.makeCertificate(oldCommit, 1, 2, 3), "of epoch 2"},
		{"prepared certificate as a decision", c.makeCertificate(prepare, 1, 2, 3), "got a prepare"},
		{"too few signatures", c.makeCertificate(commit, 1, 2), "2 signatures"},
		{"repeated signer", c.makeCertificate(commit, 1, 2, 2), "twice"},
		{"forged signature", forged, "invalid signature"},
		{"f complaints", c.makeCertificate(Statement{Phase: PhaseComplaint, Epoch: testEpoch}, 1), "1 signatures"},
		{"payload with another digest", &Proposal{c.signAs(1, prepare), []byte("b")}, "digest"},
		{"proposal of a backup", &Proposal{c.signAs(1, sameView), []byte("a")}, "leader of view 1"},
		{"inflated checkpoint", &Checkpoint{9, makeCheckpoint(2).Proof}, "claims slot 9"},
		{"unproven checkpoint", &Checkpoint{9, makeCheckpoint(9).Proof}, "lacks a quorum"},
		{"inflated checkpoint in a view change", makeNewViewWith(Checkpoint{9, makeCheckpoint(2).Proof}), "claims slot 9"},
		{"checkpoint without proof in a view change", makeNewViewWith(Checkpoint{Slot: 1}), "claims slot 1"},
		{"weak prepared certificate", makeNewViewWith(Checkpoint{}, *c.makeCertificate(prepare, 1, 2)), "2 signatures"},
		{"certificate beyond the capacity", makeNewViewWith(Checkpoint{}, *c.makeCertificate(distant, 1, 2, 3)), "range"},
		{"certificate of the new view", makeNewViewWith(Checkpoint{}, *c.makeCertificate(sameView, 1, 2, 3)), "range"},
		{"stripped view change", c.makeNewView(2, 1, stripped), "own content"},
		{"view change of another view", c.makeNewView(2, 1, c.makeViewChange(3, 2, Checkpoint{})), "for view 1"},
		{"repeated view change", c.makeNewView(2, 1, c.makeViewChange(1, 1, Checkpoint{})), "two view changes"},
		{"too few view changes", c.makeNewView(2, 1), "2 view changes"},
		{"new view of a backup", c.makeNewView(1, 1, c.makeViewChange(3, 1, Checkpoint{})), "its leader"},
	} {
		t.Run(test.name, func(t *testing.T) {
			core, err := New(c.getNode(4).config, nil)
			if err != nil {
				t.Fatal(err)
			}
			err = core.Step(1, EncodeMessage(testEpoch, test.message))
			if err == nil || !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("error is %v, expected %q", err, test.expectedError)
			}
			if ready := core.TakeReady(); !ready.IsEmpty() || core.View() != 0 {
				t.Errorf("the message had an effect: %+v", ready)
			}
		})
	}
}

func TestHighestPreparedViewWins(t *testing.T) {
	c := newCluster(t, 4, 1)
	makePrepared := func(view, slot uint64, payload string) Certificate {
		return *c.makeCertificate(Statement{PhasePrepare, testEpoch, view, slot, HashPayload([]byte(payload))}, 1, 2, 3)
	}
	viewChanges := []ViewChange{
		c.makeViewChange(1, 5, Checkpoint{}, makePrepared(4, 1, "covered"), makePrepared(1, 4, "old")),
		c.makeViewChange(2, 5, makeCheckpoint(2), makePrepared(3, 4, "new")),
		c.makeViewChange(3, 5, makeCheckpoint(1), makePrepared(2, 4, "old")),
	}
	p := computePlan(viewChanges)
	if p.checkpoint.Slot != 2 || p.getLastSlot() != 4 || p.getDigest(3) != nullDigest || p.getDigest(4) != HashPayload([]byte("new")) {
		t.Fatalf("plan is %+v", p)
	}
}

func TestOnlyMatchingValidVotesCount(t *testing.T) {
	c := newCluster(t, 4, 1)
	core, _ := New(c.getNode(4).config, nil)
	stepCommit := func(id schema.MemberID, slot uint64, digest schema.Hash, isForged bool) int {
		vote := c.signAs(id, Statement{PhaseCommit, testEpoch, 0, slot, digest})
		if isForged {
			vote.Serial++
		}
		if err := core.Step(id, EncodeMessage(testEpoch, &vote)); err != nil {
			t.Fatal(err)
		}
		return len(core.TakeReady().Decisions)
	}
	count := stepCommit(1, 1, nullDigest, false) + stepCommit(2, 1, nullDigest, false) + stepCommit(3, 1, nullDigest, false)
	count += stepCommit(1, 2, nullDigest, false) + stepCommit(2, 2, nullDigest, false) + stepCommit(2, 2, nullDigest, false)
	count += stepCommit(3, 2, schema.Hash{1}, false)
	count += stepCommit(1, 3, nullDigest, false) + stepCommit(2, 3, nullDigest, false) + stepCommit(3, 3, nullDigest, true)
	if count != 1 || core.slots[2].decision != nil {
		t.Fatalf("got %d decisions, expected slot 1 only", count)
	}
}

func TestEquivocatingLeaderIsExposedAndReplaced(t *testing.T) {
	c := startCluster(t, 7)
	a := &adversary{cluster: c, attackRate: 1, favored: 1<<2 | 1<<3 | 1<<4}
	c.getNode(1).isFaulty = true
	c.rewrite = func(from *node, to schema.MemberID, data []byte) [][]byte {
		if envelope, _ := DecodeMessage(data); hasPhase(envelope.Message, PhasePrepare) {
			a.alterMessage(from.config.Self, to, envelope.Message)
			data = EncodeMessage(testEpoch, envelope.Message)
		}
		return [][]byte{data}
	}
	c.propose(c.getNode(1), "a")
	c.runFor(100 * time.Millisecond)
	c.requireView(1)
	accuser := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return !n.isFaulty && len(n.equivocations) == 1 })]
	var evidence Equivocation
	if err := wire.Unmarshal(wire.Marshal(&accuser.equivocations[0]), &evidence); err != nil {
		t.Fatal(err)
	}
	key := c.members[0].Key
	if err := evidence.Verify(testGenesis, key, hashSigner{}); err != nil {
		t.Fatal(err)
	}
	otherView := evidence.First.Statement
	otherView.View++
	for name, err := range map[string]error{
		"another key":     evidence.Verify(testGenesis, c.members[1].Key, hashSigner{}),
		"another genesis": evidence.Verify(schema.Hash{2}, key, hashSigner{}),
		"one vote twice":  (&Equivocation{evidence.First, evidence.First}).Verify(testGenesis, key, hashSigner{}),
		"two views":       (&Equivocation{c.signAs(1, otherView), evidence.Second}).Verify(testGenesis, key, hashSigner{}),
	} {
		if err == nil {
			t.Errorf("evidence with %s was accepted", name)
		}
	}
}

func TestViewChangeWithLostPayloadIsSkipped(t *testing.T) {
	c := startCluster(t, 4)
	c.getNode(1).isFaulty = true
	lost := c.makeCertificate(Statement{PhasePrepare, testEpoch, 0, 1, HashPayload([]byte("lost"))}, 1, 3, 4)
	viewChange := c.makeViewChange(1, 1, Checkpoint{}, *lost)
	c.rewrite = func(_ *node, _ schema.MemberID, data []byte) [][]byte {
		return [][]byte{EncodeMessage(testEpoch, &viewChange), data}
	}
	c.getNode(3).core.Complain()
	c.getNode(4).core.Complain()
	c.runFor(100 * time.Millisecond)
	c.requireProgress(time.Second, 3)
	c.requireView(1)
}

func TestSignaturesAreVerifiedLazily(t *testing.T) {
	c := startCluster(t, 7)
	c.propose(c.getNode(1), "a")
	c.runFor(time.Second)
	for _, n := range c.nodes {
		// Each phase needs four signatures besides the member's own, or five if its own is late.
		if n.executed != 1 || n.verifyCount > 2*n.core.quorumSize {
			t.Errorf("member %d executed slot %d with %d signature checks", n.config.Self, n.executed, n.verifyCount)
		}
	}
}

func TestFloodIsBounded(t *testing.T) {
	c := startCluster(t, 4)
	c.checkpointsEnabled = false
	c.propose(c.getNode(1), "a")
	c.runFor(time.Second)
	n := c.getNode(4)
	n.verifyCount = 0
	forged := c.makeCertificate(Statement{PhaseCommit, testEpoch, 0, 2, nullDigest}, 1, 2, 3)
	forged.Endorsements[2].Serial++
	step := func(message Message) { _ = n.core.Step(2, EncodeMessage(testEpoch, message)) }
	for i := range uint64(2000) {
		payload := []byte{byte(i), byte(i >> 8)}
		step(&Proposal{c.signAs(2, Statement{PhasePrepare, testEpoch, 1 + 4*i, i % 100, HashPayload(payload)}), payload})
		step(&PayloadReply{PayloadRequest{i % 100, HashPayload(payload)}, payload})
		step(&PayloadRequest{1, HashPayload([]byte("a"))})
		step(&Status{Active: true})
	}
	for range 2000 {
		step(forged)
	}
	if ready := n.core.TakeReady(); len(ready.Messages) > SlotCapacity || len(ready.Records) > 0 || n.verifyCount > 3 {
		t.Errorf("the flood caused %d messages, %d records and %d signature checks", len(ready.Messages), len(ready.Records), n.verifyCount)
	}
	c.checker.checkBounds(n)
	c.checkpointsEnabled = true
	c.requireProgress(time.Second, 3)
}

// The leader keeps its window full at three members, which is one vote short with member 7 down, and
// gives the other two one proposal per interval. The three relay what they get.
func TestLeaderThatWithholdsAFullWindowDelaysNoSlot(t *testing.T) {
	const releaseInterval = 900 * time.Millisecond
	c := startCluster(t, 7)
	c.crashMembers(7)
	leader, start := c.getNode(1), c.now
	leader.isFaulty = true
	c.rewrite = func(from *node, to schema.MemberID, data []byte) [][]byte {
		envelope, _ := DecodeMessage(data)
		if votes := listVotes(envelope.Message); to >= 5 && len(votes) == 1 && votes[0].Phase == PhasePrepare && votes[0].View == 0 {
			c.schedule(max(0, start+time.Duration(votes[0].Slot)*releaseInterval-c.now), func() { c.transmit(from, to, data) })
			return nil
		}
		return [][]byte{data}
	}
	c.isLoaded = true
	c.requireProgress(releaseInterval-c.delay, 10)
	c.requireView(0)
}
