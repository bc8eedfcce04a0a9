package issuer

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// setAvailable makes the targets below index available on every node.
func (c *testCluster) setAvailable(index int64) {
	for _, id := range allMembers {
		c.nodes[id].availableBelow = index
		c.nodes[id].ResumeTargets()
	}
}

func TestEarlyRequestSavesOneDelayAndReleasesNoShareBeforeItsTarget(t *testing.T) {
	c := newTestCluster(t, 1)
	c.runLoad(1, InteractiveLane, 4, 100*time.Millisecond)
	targets := c.createTargets(2)
	c.setAvailable(targets[0].Index)
	c.intercept = func(_, _ schema.MemberID, message Message) time.Duration {
		if _, isResponse := message.(*SignResponse); isResponse && c.nodes[1].availableBelow == targets[0].Index {
			t.Error("a signer responded before the target was available")
		}
		return 0
	}
	c.nodes[1].SignEarly(targets)
	c.clock.RunFor(3 * oneWayDelay)

	c.latencies = nil
	c.setAvailable(targets[1].Index + 1)
	c.signTargets(1, BulkLane, targets...)
	c.waitForSignatures()
	if latency := c.getLatency(100); latency != oneWayDelay {
		t.Errorf("signing took %v of virtual time, expected one delay of %v", latency, oneWayDelay)
	}
}

func TestWrongPredictionDelaysNoAvailableTarget(t *testing.T) {
	for name, wrongIndex := range map[string]int64{"never available": 2 * rejectedIndex, "rejected": rejectedIndex} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			c.runLoad(1, InteractiveLane, 4, 100*time.Millisecond)
			target := c.createTargets(1)[0]
			c.setAvailable(target.Index)
			c.nodes[1].SignEarly([]Target{{Index: wrongIndex}, target})
			c.clock.RunFor(3 * oneWayDelay)

			c.latencies = nil
			c.setAvailable(rejectedIndex + 1)
			c.signTargets(1, BulkLane, target)
			c.waitForSignatures()
			if latency := c.getLatency(100); latency > 3*oneWayDelay {
				t.Errorf("signing took %v of virtual time, expected one round trip", latency)
			}
			c.clock.RunFor(2 * earlyTimeout)
			if pending := c.nodes[1].Stats().PendingTargets; pending != 0 || len(c.culprits) != 0 {
				t.Errorf("%d targets are still pending, and the culprits are %v", pending, c.culprits)
			}
		})
	}
}

func TestBacklogAfterAViewChangeIsSignedEarlyWithoutTheAvoidedSigners(t *testing.T) {
	c := newTestCluster(t, 1)
	c.signTargets(1, InteractiveLane, c.createTargets(smallBatchSize)...)
	c.clock.RunFor(time.Second)
	targets := c.createTargets(smallBatchSize + 1)
	c.setAvailable(targets[0].Index)
	c.intercept = func(_, to schema.MemberID, message Message) time.Duration {
		if _, isRequest := message.(*SignRequest); isRequest && to <= 3 {
			t.Errorf("member %d is a signer", to)
		}
		return 0
	}
	c.nodes[1].AvoidSigner(2)
	c.nodes[1].AvoidSigner(3)
	c.nodes[1].SignEarly(targets)
	c.clock.RunFor(3 * oneWayDelay)

	c.latencies = nil
	c.setAvailable(targets[smallBatchSize].Index + 1)
	c.signTargets(1, BulkLane, targets...)
	c.waitForSignatures()
	if latency := c.getLatency(100); latency != oneWayDelay {
		t.Errorf("signing took %v of virtual time, expected one delay of %v", latency, oneWayDelay)
	}
}

// Members 2 to 5 execute each target before the coordinator does, as those of the leader's site do.
func TestSignerThatWasSlightlyLateOnceIsChosenAgain(t *testing.T) {
	c := newTestCluster(t, 1)
	var extraDelay time.Duration
	c.intercept = func(from, _ schema.MemberID, message Message) time.Duration {
		if _, isResponse := message.(*SignResponse); isResponse && from == 2 {
			return extraDelay
		}
		return 0
	}
	runSessions := func(count int) {
		c.latencies = nil
		for range count {
			target := c.createTargets(1)[0]
			c.setAvailable(target.Index)
			c.nodes[1].SignEarly([]Target{target})
			c.clock.RunFor(2 * oneWayDelay)
			for _, id := range allMembers[1:5] {
				c.nodes[id].availableBelow = target.Index + 1
				c.nodes[id].ResumeTargets()
			}
			c.clock.RunFor(oneWayDelay + time.Millisecond)
			c.setAvailable(target.Index + 1)
			c.signTargets(1, InteractiveLane, target)
			c.clock.RunFor(10 * oneWayDelay)
		}
	}
	c.nodes[1].SetPeerConnected(7, false)
	runSessions(20)
	extraDelay = 2 * oneWayDelay
	runSessions(1)
	if c.getLatency(100) < oneWayDelay {
		t.Fatal("member 2 has delayed no session")
	}
	extraDelay = 0
	runSessions(60)
	runSessions(40)
	if latency := c.getLatency(100); latency >= oneWayDelay {
		t.Errorf("the slowest session took %v, expected none to wait for member 6", latency)
	}
}

func TestEarlySessionWaitsForOneJobAfterItsTargets(t *testing.T) {
	const handOffDelay = 3 * time.Millisecond
	c := newTestCluster(t, 1)
	c.runLoad(1, InteractiveLane, 4, 100*time.Millisecond)
	for _, id := range allMembers {
		c.nodes[id].config.Scheduler = handOffScheduler{c.clock, handOffDelay}
	}
	c.latencies = nil
	c.runEarlyLoad(1)
	if latency, expected := c.getLatency(100), oneWayDelay+handOffDelay; latency != expected {
		t.Errorf("signing took %v of virtual time, expected %v for one delay and the signers' job", latency, expected)
	}
}
