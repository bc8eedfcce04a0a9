package ingress

import (
	"slices"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/schema"
)

// A client takes the refusals of f+1 members as final, and f of them may be lies. So a replica that
// lags must not refuse a request that the latest state accepts.

// needsCurrentView reports whether a client's submission has a refusal that a later state may not give.
func (s *submission) needsCurrentView(refusal *schema.Refusal) bool {
	if refusal == nil || s.Verified.Refusal != nil || s.waiters[0].client == nil {
		return false
	}
	return slices.Contains([]schema.RefusalCode{schema.Unauthorized, schema.NotFound, schema.Conflict, schema.SenderLimit, schema.QuotaExceeded}, refusal.Code)
}

// confirmRefusals checks the unconfirmed submissions again, once a quorum has confirmed the view. All share one ConfirmHead.
func (f *Frontend) confirmRefusals() {
	if len(f.confirming) > 0 || len(f.unconfirmed) == 0 {
		return
	}
	submissions := f.unconfirmed
	f.unconfirmed, f.confirming = nil, submissions
	admitSubmissions := func(refusals []*schema.Refusal) {
		f.confirming = nil
		for j, s := range submissions {
			f.admitSubmission(s, refusals[j], f.CheckServing())
		}
		f.confirmRefusals()
		f.fillWindow()
	}
	f.ConfirmHead(func(refusal *schema.Refusal) {
		if refusal != nil {
			admitSubmissions(slices.Repeat([]*schema.Refusal{refusal}, len(submissions)))
			return
		}
		view, sweepStart := f.Executor.GetView(), f.joinSweep(f.Scheduler.Now())
		var refusals []*schema.Refusal
		f.Scheduler.Go(sched.Urgent, func() { refusals = checkAgainstView(view, submissions, sweepStart) }, func() { admitSubmissions(refusals) })
	})
}
