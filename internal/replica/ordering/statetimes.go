package ordering

import (
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/statetimer"
)

// startTimedJob runs the one job of a serial stage, which timer counts as busy until done starts.
func startTimedJob(scheduler sched.Scheduler, timer *statetimer.Timer, work, done func()) {
	timer.Set(scheduler.Now(), statetimer.Busy)
	scheduler.Go(sched.Urgent, work, func() {
		timer.Set(scheduler.Now(), statetimer.Idle)
		done()
	})
}

// GetStateTimes returns the totals of the leader's proposals and of each serial stage, by component.
func (p *Proposer) GetStateTimes() map[string]statetimer.Totals {
	now, stages := p.Scheduler.Now(), &p.Executor.pipeline
	return map[string]statetimer.Totals{
		"proposer": p.timer.GetTotals(now), "wal": p.Consensus.writeTimer.GetTotals(now),
		"run": stages.runTimer.GetTotals(now), "seal": stages.sealTimer.GetTotals(now), "append": stages.appendTimer.GetTotals(now),
	}
}
