package issuer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// runEarlyLoad signs sessionCount pairs of targets, 40 a second. Each is predicted three delays before it is available.
func (c *testCluster) runEarlyLoad(sessionCount int) {
	c.setAvailable(c.nextIndex + 1)
	for range sessionCount {
		targets := c.createTargets(2)
		c.nodes[1].SignEarly(targets)
		c.clock.After(3*oneWayDelay, func() {
			c.setAvailable(targets[1].Index + 1)
			c.signTargets(1, InteractiveLane, targets...)
		})
		c.clock.RunFor(time.Duration(c.random.ExpFloat64() * float64(25*time.Millisecond)))
	}
	c.clock.RunFor(3 * oneWayDelay)
	c.waitForSignatures()
}

func TestTwoLateSignersAddAtMostTwoDelaysAtP99(t *testing.T) {
	faulty := []schema.MemberID{2, 4}
	for _, delay := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, dropMessage} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 0)
			c.intercept = func(from, _ schema.MemberID, message Message) time.Duration {
				if _, isResponse := message.(*SignResponse); isResponse && slices.Contains(faulty, from) && c.random.IntN(4) == 0 {
					return delay
				}
				return 0
			}
			c.runEarlyLoad(800)
			if p99, maximum := c.getLatency(99), c.getLatency(100); p99 > 3*oneWayDelay || maximum > 11*oneWayDelay {
				t.Errorf("p99 is %v and the maximum %v, expected at most 3 and 11 delays of %v", p99, maximum, oneWayDelay)
			}
		})
	}
}

func TestEarlySessionIsHedgedAfterOneRoundTrip(t *testing.T) {
	c := newTestCluster(t, 0)
	c.intercept = func(_, _ schema.MemberID, message Message) time.Duration {
		if _, isResponse := message.(*SignResponse); isResponse {
			c.intercept = nil
			return dropMessage
		}
		return 0
	}
	c.runEarlyLoad(1)
	if latency, expected := c.getLatency(100), 4*oneWayDelay+tickInterval; latency > expected {
		t.Errorf("latency is %v, expected at most %v", latency, expected)
	}
}

// The leader's site executes one message delay before the others.
func TestEarlySessionAwaitsSignersThatExecuteOneDelayLater(t *testing.T) {
	c := newTestCluster(t, 0)
	c.intercept = func(_, _ schema.MemberID, message Message) time.Duration {
		if _, isResponse := message.(*SignResponse); isResponse {
			return oneWayDelay + time.Duration(c.random.Int64N(int64(oneWayDelay/2)))
		}
		return 0
	}
	c.runEarlyLoad(100)
	if retryCount := c.nodes[1].Stats().Retries; retryCount > 0 {
		t.Errorf("%d of 100 sessions were repeated, expected none", retryCount)
	}
}

func TestInteractiveTargetsOvertakeEveryBacklog(t *testing.T) {
	c := newTestCluster(t, 0)
	for _, id := range allMembers {
		c.nodes[id].jobDuration = 50 * time.Millisecond
	}
	for _, id := range allMembers[:3] {
		c.nodes[id].Sign(c.createTargets(2000), BulkLane, time.Minute, func(Target, schema.Signature, error) {})
	}
	for range 20 {
		c.clock.RunFor(25 * time.Millisecond)
		c.signTargets(1, InteractiveLane, c.createTargets(2)...)
		c.signTargets(7, InteractiveLane, c.createTargets(2)...) // only its signers have a backlog
	}
	c.signTargets(1, InteractiveLane, Target{Head, 2000}) // is also in the backlog
	c.waitForSignatures()
	if latency := c.getLatency(100); latency > 4*oneWayDelay || c.getLatency(90) > 2*oneWayDelay {
		t.Errorf("p90 is %v and the maximum %v, expected at most one and two round trips", c.getLatency(90), latency)
	}
}

// countInteractiveTargets adds to count the targets of each interactive request, which goes to four signers.
func (c *testCluster) countInteractiveTargets(count *int) {
	c.intercept = func(_, _ schema.MemberID, message Message) time.Duration {
		if request, isRequest := message.(*SignRequest); isRequest && request.Lane == InteractiveLane {
			*count += len(request.Targets)
		}
		return 0
	}
}

func TestInteractiveLaneServesItsQuotaAndClosesDuringAnOverload(t *testing.T) {
	t.Parallel()
	const interval = 10 * time.Millisecond
	c, interactiveCount := newTestCluster(t, 0), 0
	c.countInteractiveTargets(&interactiveCount)
	c.nodes[1].SetPeerConnected(6, false)
	c.nodes[1].SetPeerConnected(7, false)
	signerLane, _ := c.nodes[2].signer.getLane(1, InteractiveLane)
	// The quota is 20 targets in each interval.
	for _, step := range []struct{ intervalCount, callSize, minCount, maxCount int }{
		{20, 19, 0, 20 * 19}, // the pools grow
		{50, 19, 50 * 19, 50 * 19},
		{70, 38, 70 * 19, 70 * 38},
		{50, 38, 0, 38},
		{60, 1, 1, 60},
		{20, 19, 20 * 19, 20 * 19},
	} {
		interactiveCount = 0
		for range step.intervalCount {
			c.signTargets(1, InteractiveLane, c.createTargets(step.callSize)...)
			if c.clock.RunUntil(interval, func() bool { return signerLane.throttled }) {
				t.Fatal("a signer throttles a correct coordinator")
			}
		}
		c.waitForSignatures()
		if count := interactiveCount / 4; count < step.minCount || count > step.maxCount {
			t.Errorf("%d targets of step %+v were interactive", count, step)
		}
	}
}

func TestTaskOutlivesTheCallThatChoseItsLane(t *testing.T) {
	c := newTestCluster(t, 0)
	c.intercept = func(_, _ schema.MemberID, _ Message) time.Duration { return dropMessage }
	targets := c.createTargets(1)
	c.nodes[1].Sign(targets, InteractiveLane, time.Millisecond, func(Target, schema.Signature, error) {})
	c.signTargets(1, BulkLane, targets...)
	c.clock.RunFor(100 * time.Millisecond)
	c.intercept = nil
	c.waitForSignatures()
}

// A fleet of small hosts requests both lanes in a burst, because an account's last requests look like those of a quiet host.
func TestInteractiveLaneTakesAQuarterOfItsQuotaBesideABacklog(t *testing.T) {
	t.Parallel()
	const interval = 20 * time.Millisecond
	c, interactiveCount := newTestCluster(t, 0), 0
	c.countInteractiveTargets(&interactiveCount)
	// The quota is 40 targets in each interval.
	for _, step := range []struct{ intervalCount, callSize, backlogSize, minCount, maxCount int }{
		{10, 9, 70, 0, 10 * 9}, // the pools grow
		{30, 9, 70, 30 * 9, 30 * 9},
		{20, 30, 70, 0, 20 * 30},
		{30, 30, 70, 0, 30},
		{150, 30, 0, 1, 150 * 30},
		{10, 30, 0, 10 * 30, 10 * 30},
	} {
		interactiveCount = 0
		for range step.intervalCount {
			c.signTargets(1, BulkLane, c.createTargets(step.backlogSize)...)
			c.signTargets(1, InteractiveLane, c.createTargets(step.callSize)...)
			c.clock.RunFor(interval)
		}
		c.waitForSignatures()
		if count := interactiveCount / 4; count < step.minCount || count > step.maxCount {
			t.Errorf("%d targets of step %+v were interactive", count, step)
		}
	}
}
