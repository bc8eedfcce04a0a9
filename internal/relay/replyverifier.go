package relay

import (
	"slices"

	"github.com/lomafreight/septet/internal/base/sched"
)

// A job of a replyVerifier ends at the first change of account after minChecksPerJob checks, and at maxChecksPerJob.
const minChecksPerJob, maxChecksPerJob = 2 * maxJobsPerTurn, 4 * maxJobsPerTurn

// A replyVerifier runs the checks of the replies that arrive in one turn of the loop as a few jobs. The results of a job
// return in one turn too, so each host gets its replies in one frame, and the next requests leave in one.
type replyVerifier struct {
	scheduler sched.Scheduler
	// checks holds those of the current turn by account, and accounts has its keys in the order of their first checks.
	checks   map[string][]replyCheck
	accounts []string
	starting sched.DeferredCall
}

type replyCheck struct{ verify, done func() }

// addCheck runs verify off the loop, and then done on it.
func (v *replyVerifier) addCheck(account string, verify, done func()) {
	if v.checks == nil {
		v.checks = map[string][]replyCheck{}
	}
	if v.checks[account] == nil {
		v.accounts = append(v.accounts, account)
	}
	v.checks[account] = append(v.checks[account], replyCheck{verify, done})
	v.starting.Request(v.scheduler, v.startJobs)
}

func (v *replyVerifier) startJobs() {
	var pending []replyCheck
	for index, account := range v.accounts {
		pending = append(pending, v.checks[account]...)
		if len(pending) >= minChecksPerJob || index == len(v.accounts)-1 {
			for checks := range slices.Chunk(pending, maxChecksPerJob) {
				v.startJob(checks)
			}
			pending = nil
		}
	}
	v.checks, v.accounts = nil, nil
}

func (v *replyVerifier) startJob(checks []replyCheck) {
	v.scheduler.Go(sched.Bulk, func() {
		for _, check := range checks {
			check.verify()
		}
	}, func() {
		for _, check := range checks {
			check.done()
		}
	})
}
