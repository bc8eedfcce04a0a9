package ingress

import (
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// In each refusalLogPeriod, a replica logs one refusal for each of maxLoggedSigners keys. So one host cannot hide another's.
const (
	refusalLogPeriod = 10 * time.Second
	maxLoggedSigners = 100
)

type refusalLog struct {
	periodEnd time.Duration
	signers   map[schema.PublicKey]bool
}

func (l *refusalLog) admitLine(now time.Duration, signer schema.PublicKey) bool {
	if now >= l.periodEnd {
		l.periodEnd, l.signers = now+refusalLogPeriod, map[schema.PublicKey]bool{}
	}
	if l.signers[signer] || len(l.signers) == maxLoggedSigners {
		return false
	}
	l.signers[signer] = true
	return true
}

// reportRefusal is for a validly signed request of a known key. It logs one that exceeds its authority.
func (f *Frontend) reportRefusal(request *state.VerifiedRequest, refusal *schema.Refusal) {
	if request.Request == nil || request.Refusal != nil {
		return
	}
	signer := f.Executor.GetView().GetKeyOwner(request.Author)
	if signer == "" {
		return
	}
	if !f.Executor.GetView().IsMemberKey(request.Author) { // Members race each other to submit the same steps.
		f.OnRefused(signer, request.Operation, refusal)
	}
	if refusal.Code == schema.Unauthorized && f.refusalLog.admitLine(f.Scheduler.Now(), request.Author) {
		f.Logger.Warn("refused an unauthorized request", "signer", signer, "operation", fmt.Sprintf("%T", request.Operation), "reason", refusal.Reason)
	}
}
