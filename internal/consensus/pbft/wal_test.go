package pbft

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

func readHighWaterMark(t *testing.T, records [][]byte) uint64 {
	t.Helper()
	mark, err := ReadHighWaterMark(records)
	if err != nil {
		t.Fatal(err)
	}
	return mark
}

func TestOwnVoteIsHeldUntilDurable(t *testing.T) {
	c := startCluster(t, 4)
	c.crashMembers(4)
	slow := c.getNode(3)
	slow.isDiskBlocked = true
	c.propose(c.getNode(1), "a")
	c.runFor(300 * time.Millisecond)
	if slow.core.slots[0].ownCommit != nil || c.getNode(1).core.NewestVote(3) != nil {
		t.Fatal("a vote was counted or sent before it was durable")
	}
	slow.isDiskBlocked = false
	c.syncWAL(slow)
	c.runFor(20 * time.Millisecond)
	if !c.hasExecuted(1) {
		t.Fatal(c.describeNodes())
	}
}

func TestRollbackEvidence(t *testing.T) {
	c := startCluster(t, 4)
	n, key := c.getNode(2), c.members[1].Key
	c.requireProgress(time.Second, 3)
	backup := slices.Clone(n.wal)
	c.requireProgress(time.Second, 3)
	c.runFor(time.Second)
	vote := c.getNode(3).core.NewestVote(2)

	nextConfig := n.config
	nextConfig.Epoch, nextConfig.StartSlot = testEpoch+1, c.stableSlot
	next, err := New(nextConfig, n.core.CompactRecords())
	if err != nil {
		t.Fatal(err)
	}
	for name, records := range map[string][][]byte{"intact": n.wal, "compacted": n.core.CompactRecords(), "next epoch": next.CompactRecords()} {
		if ProvesRollback(testGenesis, key, hashSigner{}, vote, readHighWaterMark(t, records)) {
			t.Errorf("a genuine old vote counts against the %s WAL", name)
		}
	}
	mark := readHighWaterMark(t, backup)
	if !ProvesRollback(testGenesis, key, hashSigner{}, vote, mark) {
		t.Error("the rollback was not detected")
	}
	for i := range vote {
		altered := slices.Clone(vote)
		altered[i]++
		if ProvesRollback(testGenesis, key, hashSigner{}, altered, mark) {
			t.Errorf("a vote altered at byte %d counts", i)
		}
	}
	if ProvesRollback(testGenesis, c.members[0].Key, hashSigner{}, vote, 0) {
		t.Error("a vote under another key counts")
	}
	if _, err := New(n.config, next.CompactRecords()); err == nil {
		t.Error("records of a later epoch were accepted")
	}
}

// The old epoch decides slots beyond its boundary. The next epoch reuses their numbers.
func TestNextEpochDiscardsSlotsAfterBoundary(t *testing.T) {
	c := startCluster(t, 4)
	c.checkpointsEnabled = false
	c.propose(c.getNode(1), "boundary")
	c.propose(c.getNode(1), "discarded")
	c.runFor(time.Second)
	old := c.getNode(2)
	config := old.config
	config.Epoch, config.StartSlot = testEpoch+1, 1
	next, err := New(config, old.wal)
	if err != nil {
		t.Fatal(err)
	}
	discarded := old.core.getSlot(2).decision
	if err := next.Step(3, EncodeMessage(testEpoch, discarded)); err != nil {
		t.Errorf("a late message of the old epoch is an error: %v", err)
	}
	if next.Step(3, EncodeMessage(config.Epoch, discarded)) == nil {
		t.Error("the old decision was accepted in a new envelope")
	}
	relabelled := *discarded
	relabelled.Epoch++
	if next.Step(4, EncodeMessage(config.Epoch, &relabelled)) == nil {
		t.Error("the old decision was accepted with a new epoch number")
	}
	if ready := next.TakeReady(); !ready.IsEmpty() || next.UndecidedCount() != 0 {
		t.Errorf("the new epoch inherited state: %+v", ready)
	}
}

func TestCompactionRestoresTheSameState(t *testing.T) {
	c := startCluster(t, 4)
	c.jitter, c.isLoaded = 30*time.Millisecond, true
	n := c.getNode(3)
	for step := range 300 {
		c.runFor(7 * time.Millisecond)
		if step%40 == 0 {
			n.core.Complain()
			c.getNode(4).core.Complain()
		}
		compacted := n.core.CompactRecords()
		for _, records := range [][][]byte{compacted, slices.Concat(compacted, n.wal)} {
			restored, err := New(n.config, records)
			if err != nil {
				t.Fatal(err)
			}
			if !slices.EqualFunc(restored.CompactRecords(), compacted, slices.Equal) {
				t.Fatalf("step %d: %d records restore another state", step, len(records))
			}
		}
	}
}

func TestInvalidConfigIsRejected(t *testing.T) {
	for name, alter := range map[string]func(*Config){
		"three members":   func(c *Config) { c.Members = c.Members[:3] },
		"repeated member": func(c *Config) { c.Members = append(slices.Clone(c.Members), c.Members[0]) },
		"unknown self":    func(c *Config) { c.Self = 9 },
		"no signer":       func(c *Config) { c.Signer = nil },
		"large window":    func(c *Config) { c.Window = SlotCapacity },
		"short timeout":   func(c *Config) { c.Timeout = time.Millisecond },
	} {
		config := newCluster(t, 4, 1).getNode(1).config
		alter(&config)
		if _, err := New(config, nil); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

// A member commits a in view 0 and prepares b in the same slot in view 1. Its next view change
// still names a, so it must be able to serve a.
func TestCompactionKeepsPayloadOfPreparedCertificate(t *testing.T) {
	c := newCluster(t, 4, 1)
	config := c.getNode(4).config
	core, _ := New(config, nil)
	step := func(from schema.MemberID, message Message) {
		if err := core.Step(from, EncodeMessage(testEpoch, message)); err != nil {
			t.Fatal(err)
		}
		core.MarkDurable(core.TakeReady().Serial)
	}
	prepareA := Statement{PhasePrepare, testEpoch, 0, 1, HashPayload([]byte("a"))}
	backupVote := c.signAs(2, prepareA)
	step(1, &Proposal{c.signAs(1, prepareA), []byte("a")})
	step(2, &backupVote)
	step(2, c.makeNewView(2, 1, c.makeViewChange(3, 1, Checkpoint{})))
	step(2, &Proposal{c.signAs(2, Statement{PhasePrepare, testEpoch, 1, 1, HashPayload([]byte("b"))}), []byte("b")})

	restored, err := New(config, core.CompactRecords())
	if err != nil {
		t.Fatal(err)
	}
	if s := restored.getSlot(1); !s.hasPayload(prepareA.Digest) || !s.hasPayload(HashPayload([]byte("b"))) {
		t.Fatalf("slot 1 holds %d payloads, expected a and b", len(s.payloads))
	}
}
