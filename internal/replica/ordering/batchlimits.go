package ordering

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// A limited request is one that counts toward a limit of its batch. A correct leader exceeds none of those limits, so it may
// leave such a request for a later batch, and members time only as many as it takes in turn. See journal/batch-limits.md.

const (
	// maxUrgentRSARequests leaves half of a batch's RSA requests to the normal lanes, since a faulty sender calls all of its own urgent.
	maxUrgentRSARequests = state.MaxRSARequestsPerBatch / 2
	// limitedGracePeriod covers the batches in which a paced leader takes the RSA backlog of one entry replica among
	// schema.MaxMembers. The other members time those requests from the start, and their complaints suffice.
	limitedGracePeriod = 10 * time.Second
	// queuedStart is the startsAt of a watched request that waits for the earlier limited ones of its origin.
	queuedStart time.Duration = math.MaxInt64
)

// getLimited returns the verified request if it is limited, or nil.
func (r *Request) getLimited() *schema.Request {
	if state.CountsTowardBatchLimit(r.Verified.Request) {
		return r.Verified.Request
	}
	return nil
}

// newSelector returns the selection of limited requests for a batch that has used budget.
func (p *Proposer) newSelector(budget *state.BatchBudget) admission.Selector {
	return func(sender schema.MemberID, request *schema.Request, isUrgent bool) admission.Selection {
		switch {
		case state.MayBeCostly(request) && !p.waste.AdmitCostly(p.Scheduler.Now(), sender):
			return admission.Discard // It was pooled before the sender's earlier ones were charged.
		case isUrgent && state.UsesRSA(request.Operation) && budget.CountRSARequests() >= maxUrgentRSARequests:
			return admission.Postpone
		case budget.Reserve(request):
			return admission.Take
		default:
			return admission.Postpone
		}
	}
}

// mustQueue reports whether this member already times as many of the origin's requests as it may, beside w.
// Those of all faulty origins together fit in this member's turns in one batch.
func (p *Proposer) mustQueue(w *watchedRequest) bool {
	if w.getLimited() == nil {
		return false
	}
	freeCount := 1
	if membership := p.GetChain().Latest(); !w.IsControl() {
		freeCount = max(1, maxUrgentRSARequests/len(membership.Members)/max(1, membership.MaxFaulty()))
	}
	for _, other := range slices.Concat(p.watched, p.decidedWatched) {
		if other.origin == w.origin && other.startsAt != queuedStart && other.IsControl() == w.IsControl() && other.getLimited() != nil {
			freeCount--
		}
	}
	return freeCount <= 0
}

// startQueued forwards and times the queued requests whose predecessors have ended.
func (p *Proposer) startQueued() {
	firstIndex := slices.IndexFunc(p.watched, func(w *watchedRequest) bool { return w.startsAt == queuedStart })
	if firstIndex < 0 {
		return
	}
	for _, queued := range slices.Clone(p.watched[firstIndex:]) {
		switch {
		case p.mustQueue(queued):
		case p.isExecutable(queued.origin, queued.Request, timingExpiryMargin):
			queued.startsAt = p.computeStart(queued)
			p.forwardWatched(queued)
		default:
			p.watched = slices.DeleteFunc(p.watched, func(w *watchedRequest) bool { return w == queued })
		}
	}
	slices.SortStableFunc(p.watched, func(a, b *watchedRequest) int { return cmp.Compare(a.startsAt, b.startsAt) })
}
