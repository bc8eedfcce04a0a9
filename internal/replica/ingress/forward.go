package ingress

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/replica/bundle"
	"github.com/lomafreight/septet/internal/replica/ordering"
	"github.com/lomafreight/septet/internal/replica/peermsg"
)

// maxWatchedOwn is how much of its watch quota a replica uses. The rest is for members that decide later.
const maxWatchedOwn = peermsg.MaxWatchedPerPeer / 2

// The timing of a submission in the current term.
type timing struct {
	sentAt time.Duration
	// slot is that of a proposal which holds the request, or zero.
	slot      uint64
	isDecided bool
}

// forwardAdded forwards submissions that have entered the window. All members watch them while the window is
// short. Under load they go to the leader alone, and are watched only once they are late.
func (f *Frontend) forwardAdded(submissions []*submission) {
	f.sendToLeader(submissions, len(f.forwarded) <= maxWatchedOwn)
}

func (f *Frontend) sendToLeader(submissions []*submission, isWatched bool) {
	requests := make([]*ordering.Request, len(submissions))
	backlogCount := 0
	for j, s := range submissions {
		if requests[j], s.sentAt = &s.Request, f.Scheduler.Now(); s.selectLane() == issuer.BulkLane {
			backlogCount++
		}
	}
	// At a light load any pause collects enough requests of quiet hosts for a bundle, which would delay them further.
	mayBundle := backlogCount >= bundle.MinRequests || !f.isLoadLight()
	for chunk := range slices.Chunk(requests, peermsg.MaxForwardedRequests) {
		f.Proposer.ForwardRequests(chunk, isWatched, mayBundle)
	}
	if isWatched {
		for chunk := range slices.Chunk(requests, peermsg.MaxWatchedPerPeer) {
			f.Peers.BroadcastDeferred(&peermsg.Watch{Slot: f.Executor.GetSlot(), Requests: ordering.ListEncodings(chunk)})
		}
	}
}

// ForwardAgain gives the window to a new leader.
func (f *Frontend) ForwardAgain() {
	for _, s := range slices.Concat(f.control, f.forwarded) {
		s.timing = timing{}
	}
	f.sendToLeader(f.control, true)
	f.sendOldestWatched(f.forwarded)
}

func (f *Frontend) sendOldestWatched(submissions []*submission) {
	count := min(len(submissions), maxWatchedOwn)
	f.sendToLeader(submissions[:count], true)
	f.sendToLeader(submissions[count:], false)
}

// RetryOverdue sends the requests again that have been unproposed for a deadline.
func (f *Frontend) RetryOverdue() {
	f.sendToLeader(f.listOverdue(f.control), true)
	f.sendOldestWatched(f.listOverdue(f.forwarded))
}

func (f *Frontend) listOverdue(submissions []*submission) (overdue []*submission) {
	for _, s := range submissions {
		if !f.Proposer.IsResendDue(s.forwardedAt) { // The later ones have entered the window after it.
			break
		}
		if s.slot <= f.Executor.GetSlot() && f.Proposer.IsResendDue(s.sentAt) {
			overdue = append(overdue, s)
		}
	}
	f.counters.OverdueCount += uint64(len(overdue))
	return overdue
}

// ObserveDecision stops timing the requests of batch, unless ObserveExecution finds that its leader has arranged a refusal.
func (f *Frontend) ObserveDecision(batch *ordering.Batch) {
	now := f.Scheduler.Now()
	for _, digest := range batch.Digests {
		if s := f.window[digest]; s != nil {
			s.isDecided, s.slot, s.stageEnds[stageDecision] = true, batch.Slot, now
		}
	}
}

// IsLoadLight reports whether distance and a stall explain the requests in progress.
func (f *Frontend) IsLoadLight() bool { return f.isLoadLight() }

// ListUnproposed returns the window's requests that await a proposal.
func (f *Frontend) ListUnproposed() (unproposed []*ordering.Request) {
	for _, s := range f.forwarded {
		if s.slot == 0 {
			unproposed = append(unproposed, &s.Request)
		}
	}
	return unproposed
}

// FindOldestWaiting returns the earliest times from which an undecided request and one without a proposal are timed, or the current time.
// That is its grace period after it entered the window.
func (f *Frontend) FindOldestWaiting(getGracePeriod func(*ordering.Request) time.Duration) (undecided, unproposed time.Duration) {
	undecided, unproposed = f.Scheduler.Now(), f.Scheduler.Now()
	for _, window := range [][]*submission{f.control, f.forwarded} {
		for _, s := range window {
			if s.forwardedAt >= unproposed {
				break
			}
			if s.isDecided || s.slot != 0 && s.forwardedAt >= undecided || f.Executor.IsLogged(&s.Request) {
				continue
			}
			timedFrom := s.forwardedAt + getGracePeriod(&s.Request)
			if undecided = min(undecided, timedFrom); s.slot == 0 {
				unproposed = min(unproposed, timedFrom)
			}
		}
	}
	return undecided, unproposed
}
