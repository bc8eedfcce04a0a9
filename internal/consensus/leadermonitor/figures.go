package leadermonitor

import (
	"log/slog"
	"math"
	"time"
)

// LogValue returns the measurements and limits of the last Tick, which explain a complaint.
func (m *Monitor) LogValue() slog.Value {
	c := &m.conditions
	formatDuration := func(key string, duration time.Duration) slog.Attr {
		return slog.Duration(key, duration.Round(time.Millisecond))
	}
	return slog.GroupValue(
		formatDuration("undecided", c.Now-c.WaitingSince),
		formatDuration("deadline", m.deadline),
		formatDuration("unproposed", max(c.UnproposedDuration, c.OwnUnproposedDuration)),
		formatDuration("proposal_deadline", m.proposalDeadline),
		formatDuration("late", c.Now-m.lateSince),
		formatDuration("budget", m.computeBudget(m.proposalDeadline)),
		slog.Int("used_budget_percent", int(math.Round(100*m.lateness))),
		formatDuration("round_trip", c.RoundTrip),
		formatDuration("slowest_step", m.slowestStep),
		formatDuration("slowest_verification", m.slowestVerification),
		slog.Int("queued_requests", c.QueueLength),
		slog.Bool("sends_bundles", c.MaySendBundles),
	)
}
