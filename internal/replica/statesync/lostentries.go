package statesync

import (
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/replica/env"
)

// After more than f members have lost their data, only liars may hold the entries of a committed head.
// These checks keep a catch-up toward such a head from damaging the log that an admin recovery needs.

func (c *catchUp) isGoalUnconfirmed() bool { return c.isSizeUnconfirmed(ledger.GetHeadSize(c.goal)) }

// isSizeUnconfirmed reports whether entries below size may be lost: the goal is older than the
// announcements, and only as many peers announce size as may lie.
func (c *catchUp) isSizeUnconfirmed(size int64) bool {
	return size > c.GetProgress().Size && c.Scheduler.Now()-c.goalSince >= env.MaintenanceInterval &&
		len(c.listSourcesWithSize(size)) <= c.getMaxFaulty()
}

// maySkipEntries reports whether a snapshot may replace the log's right edge. The stored entries under that
// edge are unreadable until the skipped tiles arrive, so a member that has its data requires more than f sources
// at the goal. A learner cannot attest and does not count, since its state may be a liar's snapshot.
func (c *catchUp) maySkipEntries(progress Progress) bool {
	holderCount := 0
	for _, source := range c.Peers.ListResponsiveMembers() {
		if source.Announced.Size >= ledger.GetHeadSize(c.goal) && source.Announced.Impairments&health.CannotAttest == 0 {
			holderCount++
		}
	}
	return holderCount > c.getMaxFaulty() || progress.IsLearner || c.Ledger.NeedsSnapshot()
}
