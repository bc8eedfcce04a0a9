package issuer

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

func TestPoolsFollowAStormOfSeveralTimesTheirSizeWithTwoMembersDead(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	lane := c.nodes[1].coordinator.lanes[BulkLane]
	c.nodes[1].SetPeerConnected(2, false)
	c.nodes[1].SetPeerConnected(4, false)
	nonceCount := 0
	c.intercept = func(from, to schema.MemberID, message Message) time.Duration {
		if response, isCommitment := message.(*CommitmentResponse); isCommitment && from == 3 && to == 1 {
			nonceCount += len(response.NonceHashes)
		}
		if to == 2 || to == 4 {
			return dropMessage
		}
		return 0
	}
	const poolCount = 4
	c.signTargets(1, BulkLane, c.createTargets(poolCount*lane.maxPoolSize)...)
	c.waitForSignatures()
	// Only the first pool waits for its nonces.
	if latency, expected := c.getLatency(100), (2*poolCount+2)*2*oneWayDelay; latency > expected {
		t.Errorf("the storm took %v, expected at most %v", latency, expected)
	}
	c.clock.RunFor(10 * time.Second)
	if expected := poolCount*lane.maxPoolSize + lane.maxPoolSize; nonceCount > expected {
		t.Errorf("member 3 has computed %d nonces, expected at most %d", nonceCount, expected)
	}
}

func TestNonceQuotaBoundsOnlyUnusedNonces(t *testing.T) {
	t.Parallel()
	const duration = 200 * time.Millisecond
	quota := int((quotaBurst+duration)/limitsByLane[BulkLane].nonceCost) + MaxCommitmentCount
	f := newFaultyCoordinator(t, BulkLane)
	for range 10 {
		_ = f.nodes[2].Receive(1, Messages.Marshal(&CommitmentRequest{1, BulkLane, 65535}))
		f.clock.RunFor(duration / 10)
	}
	if len(f.nonces) > quota {
		t.Errorf("signer generated %d unused nonces, expected at most %d", len(f.nonces), quota)
	}

	c := newTestCluster(t, 0)
	c.nodes[1].Sign(c.createTargets(2*quota), BulkLane, duration, func(target Target, _ schema.Signature, err error) {
		if err != nil {
			t.Fatalf("target %v of a correct coordinator: %v", target, err)
		}
	})
	c.clock.RunFor(2 * duration)
}
