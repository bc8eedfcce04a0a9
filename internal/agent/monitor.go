package agent

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/workqueue"
)

const (
	// resourceCheckInterval is how often the agent checks that what it has created in the file system still exists.
	resourceCheckInterval = time.Second
	// fileChecksPerInterval bounds the instances whose files are checked in one interval. Each costs about 7 system calls.
	fileChecksPerInterval = 400
)

// A resourceProblem is why a resource of the whole agent is unusable. The zero value stands for no problem.
type resourceProblem struct{ err atomic.Pointer[error] }

// getError returns nil if there is no problem.
func (p *resourceProblem) getError() error {
	if err := p.err.Load(); err != nil {
		return *err
	}
	return nil
}

// reportProblem stores err, which may be nil, in problem, and logs message if the problem is new.
func (a *agent) reportProblem(problem *resourceProblem, message string, err error) {
	if previous := problem.err.Swap(&err); err != nil && (previous == nil || *previous == nil) {
		a.logger.Error(message, "error", err)
	}
}

// repeatUntilDone calls run after each interval until ctx is done.
func repeatUntilDone(ctx context.Context, interval time.Duration, run func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			run()
		}
	}
}

// monitorResources is the component that restores the state directory and the instances' files. The checks
// run in tasks, so that a hung volume delays no other, nor the agent's exit. See journal/agent-resources.md.
func (a *agent) monitorResources(ctx context.Context) error {
	stateCheck := workqueue.New(1).NewTask(func() {
		a.reportProblem(&a.stateProblem, "cannot restore the state directory", a.restoreStateDirectory())
	})
	var unchecked []*instance
	repeatUntilDone(ctx, resourceCheckInterval, func() {
		stateCheck.Schedule()
		reapOrphans()
		if len(unchecked) == 0 {
			unchecked = a.instances.listInstances()
		}
		batchSize := min(len(unchecked), fileChecksPerInterval)
		for _, i := range unchecked[:batchSize] {
			i.scheduleFileCheck(false)
		}
		unchecked = unchecked[batchSize:]
	})
	return nil
}
