package issuer

import (
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
)

// A Lane is a class of work with its own nonces, queues and limits. A greater one has priority.
type Lane uint8

const (
	// BulkLane is for backlogs.
	BulkLane Lane = iota
	// InteractiveLane is for hosts with few requests. What exceeds its limits moves to BulkLane.
	InteractiveLane
	// UrgentLane is for control operations only.
	UrgentLane
	// LaneCount is the number of lanes.
	LaneCount
)

// Wire implements the canonical encoding.
func (l *Lane) Wire(c *wire.Codec) {
	wire.Uint8(c, l)
	if *l >= LaneCount {
		c.Fail(fmt.Errorf("lane is %d, expected less than %d", *l, LaneCount))
	}
}

// IsCommitReveal reports whether the lane spends a second round trip to save computation, and so does
// not use FROST3. See journal/commit-reveal.md.
func (l *Lane) IsCommitReveal() bool { return *l == BulkLane }

// laneLimits are the bounds of one lane between one coordinator and one signer.
type laneLimits struct {
	class       sched.Class
	maxWaiters  int // calls to Sign, counted per target, that await a result
	window      int // targets that a coordinator has in sessions; a signer queues twice as many
	minPoolSize int // commitments that a coordinator holds before any demand
	maxPoolSize int // commitments that demand makes it hold
	// maxNonceBlocks, a power of two, covers a full pool at a signer, and the requests in transit.
	maxNonceBlocks int
	// maxJobs bounds the concurrent nonce jobs at a signer, and its concurrent signing jobs, each of
	// which counts once per jobSize targets. So many take about a millisecond.
	maxJobs, jobSize int
	// nonceCost and shareCost are what a signer charges to the coordinator's quota, which time refills.
	// In the bulk lane the two rounds refund a nonce, so the quota bounds only the nonces that stay unused.
	nonceCost, shareCost time.Duration
}

// interactiveWindow holds what the lane's quota admits in 500 ms, so that neither distance nor a view change moves a target to the bulk lane.
const interactiveWindow = 1024

var limitsByLane = [LaneCount]laneLimits{
	BulkLane: {
		class: sched.Bulk, maxWaiters: 1 << 18, window: 8192, minPoolSize: 8, maxPoolSize: 4096,
		maxNonceBlocks: 1024, maxJobs: 6, jobSize: MaxBatchSize, nonceCost: 200 * time.Microsecond, shareCost: -100 * time.Microsecond,
	},
	InteractiveLane: {
		class: sched.Urgent, maxWaiters: interactiveWindow - 1, window: interactiveWindow, minPoolSize: 8, maxPoolSize: interactiveWindow,
		maxNonceBlocks: 2 * interactiveWindow, maxJobs: 2, jobSize: smallBatchSize, nonceCost: 250 * time.Microsecond, shareCost: 250 * time.Microsecond,
	},
	UrgentLane: {
		class: sched.Urgent, maxWaiters: 1 << 10, window: 32, minPoolSize: 4, maxPoolSize: 64,
		maxNonceBlocks: 128, maxJobs: 1, jobSize: smallBatchSize, nonceCost: time.Millisecond, shareCost: time.Millisecond,
	},
}

// A quota is a token bucket that time refills, with a burst of quotaBurst.
type quota struct{ spentUntil time.Duration }

// getDebt returns the time after which the bucket is full again.
func (q *quota) getDebt(now time.Duration) time.Duration { return max(q.spentUntil-now, 0) }

func (q *quota) chargeCost(now, cost time.Duration) { q.spentUntil = now + q.getDebt(now) + cost }

// selectLane returns the requested lane, unless targetCount more targets would overload the interactive one.
// It leaves half of the quota to hedges and refills, so that signers never throttle a correct coordinator.
func (c *coordinator) selectLane(requested Lane, targetCount int) *coordinatorLane {
	l := c.lanes[requested]
	isFull := l.waiterCount+targetCount > l.maxWaiters || l.quota.getDebt(c.config.Scheduler.Now()) > quotaBurst/2
	if requested == InteractiveLane && isFull {
		return c.lanes[BulkLane]
	}
	return l
}

// backlogCostFactor is how many times a target counts against the interactive quota beside a backlog. A target of that lane
// takes five times the processor time of one in the bulk lane, and the backlog then waits for it.
const backlogCostFactor = 4

// chargeDemand charges the interactive quota for targetCount new targets that have requested that lane, beyond what their
// session does. A sustained overload so closes the lane, which would otherwise sign a random part of it. See journal/signing-in-a-burst.md.
func (c *coordinator) chargeDemand(selected Lane, targetCount int) {
	l, now := c.lanes[InteractiveLane], c.config.Scheduler.Now()
	factor := 1
	if now < c.backlogUntil {
		factor = backlogCostFactor
	}
	if selected == InteractiveLane {
		factor--
	}
	cost := time.Duration(factor*targetCount) * (l.nonceCost + l.shareCost)
	l.quota.chargeCost(now, min(cost, max(quotaBurst-l.quota.getDebt(now), 0)))
}
