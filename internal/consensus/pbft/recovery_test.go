package pbft

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// All durations in these tests are virtual.

func hasPhase(message Message, phase Phase) bool {
	votes := listVotes(message)
	return len(votes) > 0 && votes[0].Phase == phase
}

func TestLeaderFailureStall(t *testing.T) {
	reportDown := func(c *cluster) {
		c.crashMembers(1)
		for _, n := range c.nodes[1:] {
			c.scheduleOn(n, 2*c.delay, func() { n.core.ReportPeerDown(1) })
		}
	}
	for _, test := range []struct {
		name         string
		injectFault  func(c *cluster)
		limit        time.Duration
		expectedView uint64
	}{
		{"dead", func(c *cluster) { c.crashMembers(1) }, time.Second, 1},
		{"reported down", reportDown, 300 * time.Millisecond, 1},
		{"paused", func(c *cluster) { c.getNode(1).isPaused = true }, time.Second, 1},
		{"two dead at once", func(c *cluster) { c.crashMembers(1, 2) }, time.Second, 2},
		{"second dies as it takes over", func(c *cluster) {
			c.crashMembers(1)
			c.runUntil(time.Second, func() bool { return c.getNode(2).core.View() == 1 })
			c.crashMembers(2)
		}, 2 * time.Second, 2},
		{"disk hangs", func(c *cluster) { c.getNode(1).isDiskBlocked = true }, 2 * time.Second, 1},
		{"receives nothing", func(c *cluster) {
			c.getNode(1).isFaulty = true
			c.isDropped = func(_, to *node, _ Message) bool { return to.config.Self == 1 }
		}, 2 * time.Second, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := startCluster(t, 7)
			c.delay = 10 * time.Millisecond
			c.requireProgress(5*time.Second, 20)
			start := c.now
			c.isLoaded = true
			test.injectFault(c)
			c.requireProgress(5*time.Second, 1)
			c.runUntil(5*time.Second, func() bool { return c.getNode(7).core.View() == test.expectedView })
			c.requireProgress(5*time.Second, 1)
			t.Logf("stall: %v", c.now-start)
			if c.now-start > test.limit {
				t.Errorf("stall is %v, expected at most %v", c.now-start, test.limit)
			}
			c.requireProgress(30*time.Second, 100)
			if view := c.getNode(7).core.View(); view != test.expectedView {
				t.Errorf("view is %d, expected %d: view changes cascaded", view, test.expectedView)
			}
		})
	}
}

func TestPausedBackupDoesNotComplain(t *testing.T) {
	c := startCluster(t, 7)
	for _, n := range c.nodes[4:] {
		n.isPaused = true
	}
	c.runFor(time.Minute)
	for _, n := range c.nodes {
		n.isPaused = false
	}
	c.requireProgress(2*time.Second, 5)
	c.requireView(0)
}

func TestComplaintsAtDifferentTimesDoNotAddUp(t *testing.T) {
	c := startCluster(t, 7)
	for _, n := range c.nodes[1:] {
		n.core.Complain()
		c.runFor(200 * time.Millisecond)
		n.core.WithdrawComplaint()
		c.runFor(2 * tickInterval)
	}
	c.getNode(2).core.Complain()
	c.getNode(3).core.Complain()
	c.runFor(time.Second)
	c.crashMembers(2) // its complaint lapses
	c.runFor(time.Second)
	c.getNode(4).core.Complain()
	c.runFor(time.Second)
	c.requireView(0)
	c.getNode(5).core.Complain()
	c.runFor(time.Second)
	c.requireView(2)
}

func TestLostViewChangeMessagesAreRetransmitted(t *testing.T) {
	for _, phase := range []Phase{PhaseComplaint, PhaseViewChange, PhaseNewView} {
		c := startCluster(t, 7)
		c.isDropped = func(_, _ *node, message Message) bool { return hasPhase(message, phase) }
		c.crashMembers(1, 7)
		c.runFor(20 * time.Second)
		c.isDropped = nil
		c.requireProgress(2*time.Second, 5)
	}
}

func TestIsolatedMemberRejoinsIdleCluster(t *testing.T) {
	c := startCluster(t, 7)
	lone := c.getNode(1)
	c.isDropped = func(from, to *node, _ Message) bool { return from == lone || to == lone }
	lone.isFaulty = true
	c.requireProgress(time.Minute, 3*SlotCapacity)
	c.runFor(5 * time.Second)
	c.isDropped, lone.isFaulty, c.isCheckpointGossipDisabled = nil, false, true
	c.runFor(time.Second)
	c.requireView(1)
	if !c.hasExecuted(c.checker.lastDecidedSlot) {
		t.Fatalf("no catch-up without traffic:\n%s", c.describeNodes())
	}
	c.isCheckpointGossipDisabled = false
	c.crashMembers(6, 7)
	c.requireProgress(2*time.Second, 10)
	c.requireView(1)
}

func TestDecisionIsServedWithoutLeader(t *testing.T) {
	c := startCluster(t, 7)
	c.checkpointsEnabled = false
	c.crashMembers(7)
	c.propose(c.getNode(1), "a")
	c.runFor(time.Second)
	c.isDropped = func(from, to *node, _ Message) bool { return from.config.Self == 1 && to.config.Self == 7 }
	c.startNode(c.getNode(7))
	if !c.runUntil(time.Second, func() bool { return c.hasExecuted(1) }) {
		t.Fatal(c.describeNodes())
	}
	c.requireView(0)
}

// The complaint that ends the view arrives before, with and after the last commit vote.
func TestCommitRacesViewChange(t *testing.T) {
	for offset := time.Duration(0); offset < 40*time.Millisecond; offset += time.Millisecond {
		c := startCluster(t, 7)
		c.delay = 4 * time.Millisecond
		c.schedule(20*time.Millisecond, func() {
			for _, n := range c.nodes {
				n.core.Complain()
			}
		})
		c.runFor(offset)
		if c.getNode(1).core.CanPropose() {
			c.propose(c.getNode(1), "a")
		}
		c.runFor(100 * time.Millisecond)
		c.requireProgress(2*time.Second, 3)
		c.requireView(1)
	}
}

// Every member crashes at the same event, for each write of a run with a view change.
func TestCrashAtEveryWrite(t *testing.T) {
	for crashAt := 1; ; crashAt++ {
		c := newCluster(t, 4, uint64(crashAt))
		writeCount := 0
		c.observeReady = func(_ *node, ready Ready) { writeCount += len(ready.Records) }
		c.startAll()
		c.propose(c.getNode(1), "a")
		c.schedule(300*time.Millisecond, func() {
			c.isDropped = func(_, _ *node, message Message) bool { return hasPhase(message, PhaseCommit) }
			c.propose(c.getNode(1), "b")
		})
		c.schedule(320*time.Millisecond, func() {
			c.getNode(3).core.Complain()
			c.getNode(4).core.Complain()
		})
		if !c.runUntil(time.Second, func() bool { return writeCount >= crashAt }) {
			if crashAt < 30 {
				t.Fatalf("the run has only %d writes", crashAt)
			}
			return
		}
		c.events, c.isDropped = nil, nil
		for _, n := range c.nodes {
			c.crashNode(n, c.random.IntN(2))
		}
		c.startAll()
		c.requireProgress(3*time.Second, 3)
	}
}

func TestTimeoutBacksOffAndRecovers(t *testing.T) {
	c := startCluster(t, 7)
	c.delay = 2 * time.Second
	c.requireProgress(5*time.Minute, 20)
	core := c.getNode(7).core
	if core.Timeout() <= core.config.Timeout {
		t.Fatalf("timeout is %v with a message delay of %v", core.Timeout(), c.delay)
	}
	c.delay = 10 * time.Millisecond
	c.runFor(30 * time.Second)
	if core.Timeout() != core.config.Timeout {
		t.Fatalf("timeout is %v, expected %v", core.Timeout(), core.config.Timeout)
	}
	if roundTripTime, ok := core.RoundTripTime(1); !ok || (roundTripTime-2*c.delay).Abs() > tickInterval {
		t.Fatalf("round-trip time is %v, expected about %v", roundTripTime, 2*c.delay)
	}
	c.delay = 100 * time.Millisecond
	c.runFor(5 * time.Second)
	if smoothed, shortest := core.QuorumRoundTripTime(), core.MinQuorumRoundTripTime(); smoothed < 150*time.Millisecond || shortest > 40*time.Millisecond {
		t.Fatalf("after 5 s of longer delays the quorum's round trip is %v and its minimum %v, expected about 200 and 20 ms", smoothed, shortest)
	}
}

func TestMinorityDoesNotChangeViews(t *testing.T) {
	c := newCluster(t, 7, 1)
	for _, n := range c.nodes[3:] {
		c.startNode(n)
	}
	c.runFor(time.Minute)
	c.requireView(0)
	c.startNode(c.getNode(3))
	c.requireProgress(time.Second, 1)
	c.requireView(2)
}

func TestCarriedOverPayloadIsNotValidatedAgain(t *testing.T) {
	c := startCluster(t, 4)
	c.isDropped = func(_, _ *node, message Message) bool { return hasPhase(message, PhaseCommit) }
	c.propose(c.getNode(1), "a")
	c.runFor(50 * time.Millisecond)
	for _, n := range c.nodes {
		c.crashNode(n, 0)
		n.config.ValidateProposal = func(_ schema.MemberID, proposal Batch) error {
			t.Errorf("validated %q", proposal.Payload)
			return nil
		}
	}
	for _, n := range c.nodes[1:] {
		c.startNode(n)
	}
	c.runUntil(time.Second, func() bool { return c.getNode(4).core.View() == 1 })
	c.isDropped = nil
	if !c.runUntil(time.Second, func() bool { return c.hasExecuted(1) }) || c.checker.decided[1] != HashPayload([]byte("a")) {
		t.Fatal(c.describeNodes())
	}
}

func TestLaggingBackupKeepsProposals(t *testing.T) {
	c := startCluster(t, 4)
	c.isCheckpointGossipDisabled = true
	leader := c.getNode(1)
	for range 3 {
		for leader.core.CanPropose() {
			c.propose(leader, "a")
		}
		if count := leader.core.UndecidedCount(); count != leader.core.config.Window {
			t.Fatalf("%d proposals are in flight, expected %d", count, leader.core.config.Window)
		}
		c.runFor(20 * time.Millisecond)
		c.setCheckpoint(leader, c.stableSlot)
	}
	if !c.hasExecuted(24) {
		t.Fatal(c.describeNodes())
	}
}

func TestLargestPayloadWithEd25519(t *testing.T) {
	c := newCluster(t, 4, 1)
	c.useEd25519()
	c.checkpointsEnabled = false
	c.startAll()
	leader := c.getNode(1)
	if _, err := leader.core.Propose(make([]byte, MaxPayloadLength+1)); err == nil {
		t.Fatal("an oversized payload was accepted")
	}
	c.propose(leader, string(make([]byte, MaxPayloadLength)))
	c.runFor(50 * time.Millisecond)
	isOversized := func(record []byte) bool { return len(record) > MaxMessageLength }
	if !c.hasExecuted(1) || slices.ContainsFunc(leader.core.CompactRecords(), isOversized) {
		t.Fatal(c.describeNodes())
	}
}
