package calling

import "time"

// A relay may have as many requests at a replica, and a host at a relay, as that has served in the last capacityPeriod, between MaxAttemptsPerReplica and
// maxCapacityFactor times as many. By Little's law the limit grows while a request takes less than capacityPeriod. So the fast
// replicas get more of a backlog, and the last relays with a backlog keep the replicas busy. See journal/signed-groups.md.
const (
	capacityPeriod    = 2 * time.Second
	maxCapacityFactor = 3
)

// A Capacity is a bound on pending requests that follows the rate of their results. The zero value has seen none.
type Capacity struct {
	// recentCount decays with the time constant capacityPeriod, and is that of the results up to countedAt.
	recentCount float64
	countedAt   time.Duration
}

// AddResult counts a result at the time now.
func (c *Capacity) AddResult(now time.Duration) {
	c.recentCount = c.recentCount*float64(capacityPeriod)/float64(capacityPeriod+now-c.countedAt) + 1
	c.countedAt = now
}

// GetRate returns the number of results in a second, as of the last one.
func (c *Capacity) GetRate() float64 { return c.recentCount / capacityPeriod.Seconds() }

// GetLimit returns the bound as of the last result. It is at least minLimit.
func (c *Capacity) GetLimit(minLimit int) int {
	return min(max(int(c.recentCount), minLimit), maxCapacityFactor*minLimit)
}
