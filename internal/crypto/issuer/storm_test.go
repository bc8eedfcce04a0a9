package issuer

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/schema"
)

// A session that a liar spoils wastes the nonces of correct signers too, whose quota must cover that.
func TestTwoFaultySignersCostABacklogOneTimeoutAndOneWindowOfNonces(t *testing.T) {
	t.Parallel()
	window := limitsByLane[BulkLane].window
	for _, fault := range slices.Concat(signerFaults, openingFaults) {
		if !slices.Contains([]string{"withholds shares", "refuses", "invalid share", "withholds openings"}, fault.name) {
			continue
		}
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 0)
			nonceCount := 0
			c.intercept = func(from, _ schema.MemberID, message Message) time.Duration {
				if from == 2 || from == 4 {
					return fault.apply(message)
				}
				if response, isCommitment := message.(*CommitmentResponse); isCommitment && from == 7 {
					nonceCount += len(response.NonceHashes)
				}
				return 0
			}
			c.signTargets(1, BulkLane, c.createTargets(2*window)...)
			c.waitForSignatures()
			if latency, expected := c.getLatency(100), 500*time.Millisecond; latency > expected {
				t.Errorf("the backlog took %v, expected at most %v", latency, expected)
			}
			if expected := 3*window + limitsByLane[BulkLane].maxPoolSize; nonceCount > expected {
				t.Errorf("member 7 has computed %d nonces, expected at most %d", nonceCount, expected)
			}
		})
	}
}

// A handOffScheduler delays the completion of each job, as a busy event loop does. Jobs run in parallel.
type handOffScheduler struct {
	*sched.Virtual
	delay time.Duration
}

func (s handOffScheduler) Go(class sched.Class, work, done func()) {
	s.After(s.delay, func() { s.Virtual.Go(class, work, done) })
}

func TestBacklogDoesNotWaitForOneHandOffAfterTheOther(t *testing.T) {
	t.Parallel()
	const handOffDelay, sessionCount = 20 * time.Millisecond, 24
	c := newTestCluster(t, 0)
	for _, id := range allMembers {
		c.nodes[id].config.Scheduler = handOffScheduler{c.clock, handOffDelay}
	}
	c.nodes[1].SetPeerConnected(2, false)
	c.nodes[1].SetPeerConnected(4, false)
	c.signTargets(1, BulkLane, c.createTargets(sessionCount*MaxBatchSize)...)
	c.waitForSignatures()
	// A signer has two jobs for each session.
	if latency, expected := c.getLatency(100), sessionCount*handOffDelay; latency > expected {
		t.Errorf("the backlog took %v, expected at most %v, which is half of a signer's hand-offs", latency, expected)
	}
	t.Log(c.getLatency(100))
}
