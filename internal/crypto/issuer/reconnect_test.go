package issuer

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// A signer in the coordinator's site sends valid shares after the others have completed the batch,
// or else just before sessionTimeout, and then reconnects. The hedge credit starts nearly spent.
func TestReconnectingSignerCannotExhaustTheHedgeCredit(t *testing.T) {
	const faulty, requestCount = schema.MemberID(4), 100
	for _, requestInterval := range []time.Duration{500 * time.Millisecond, 2 * penaltyResetInterval} {
		t.Run(fmt.Sprint("interval ", requestInterval), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 0)
			coordinator := c.nodes[1]
			coordinator.coordinator.lanes[BulkLane].hedgeCredit = 8 * hedgeCost
			var delayed [][]byte
			c.intercept = func(from, _ schema.MemberID, message Message) time.Duration {
				if _, isResponse := message.(*SignResponse); !isResponse || from != faulty {
					return 0
				}
				delayed = append(delayed, Messages.Marshal(message))
				return dropMessage
			}
			for range requestCount {
				c.signTargets(1, BulkLane, c.createTargets(2)...)
				c.clock.RunFor(400 * time.Millisecond)
				c.clock.RunUntil(sessionTimeout-time.Second, func() bool { return c.pending == 0 })
				for _, payload := range delayed {
					_ = coordinator.Receive(faulty, payload)
					coordinator.SetPeerConnected(faulty, false)
					coordinator.SetPeerConnected(faulty, true)
				}
				delayed = nil
				c.clock.RunFor(requestInterval - 400*time.Millisecond)
			}
			c.waitForSignatures()
			latency, retryCount := c.getLatency(99), coordinator.Stats().Retries
			t.Logf("p99 %v, %d retries in %v", latency, retryCount, c.clock.Now())
			if maxRetryCount := uint64(c.clock.Now() / estimateHalfLife); latency > 150*time.Millisecond || retryCount > maxRetryCount {
				t.Errorf("expected at most 150ms and %d retries", maxRetryCount)
			}
		})
	}
}
