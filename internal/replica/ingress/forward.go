package ingress

import (
	"slices"
	"time"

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
func (i *Intake) forwardAdded(submissions []*submission) {
	i.sendToLeader(submissions, len(i.forwarded) <= maxWatchedOwn)
}

func (i *Intake) sendToLeader(submissions []*submission, isWatched bool) {
	requests := make([]*ordering.Request, len(submissions))
	for j, s := range submissions {
		requests[j], s.sentAt = &s.Request, i.Scheduler.Now()
	}
	i.Proposer.ForwardRequests(requests, isWatched)
	if isWatched {
		for chunk := range slices.Chunk(requests, peermsg.MaxWatchedPerPeer) {
			i.Peers.BroadcastDeferred(&peermsg.Watch{Slot: i.Executor.GetSlot(), Requests: ordering.ListEncodings(chunk)})
		}
	}
}

// ForwardAgain gives the window to a new leader.
func (i *Intake) ForwardAgain() {
	for _, s := range slices.Concat(i.control, i.forwarded) {
		s.timing = timing{}
	}
	i.sendToLeader(i.control, true)
	i.sendOldestWatched(i.forwarded)
}

func (i *Intake) sendOldestWatched(submissions []*submission) {
	count := min(len(submissions), maxWatchedOwn)
	i.sendToLeader(submissions[:count], true)
	i.sendToLeader(submissions[count:], false)
}

// RetryOverdue sends the requests again that have been unproposed for a deadline.
func (i *Intake) RetryOverdue() {
	i.sendToLeader(i.listOverdue(i.control), true)
	i.sendOldestWatched(i.listOverdue(i.forwarded))
}

func (i *Intake) listOverdue(submissions []*submission) (overdue []*submission) {
	for _, s := range submissions {
		if s.slot <= i.Executor.GetSlot() && i.Proposer.IsResendDue(s.sentAt) {
			overdue = append(overdue, s)
		}
	}
	i.counters.OverdueCount += uint64(len(overdue))
	return overdue
}

// ObserveDecision stops timing the requests of batch, whatever their outcome.
func (i *Intake) ObserveDecision(batch *ordering.Batch) {
	for _, digest := range batch.Digests {
		if s := i.submissions[digest]; s != nil && s.inWindow {
			s.isDecided, s.slot = true, batch.Slot
		}
	}
}

// FindOldestUndecided returns the earliest time from which an undecided request is timed, or the current time.
// That is its grace period after it entered the window.
func (i *Intake) FindOldestUndecided(getGracePeriod func(*ordering.Request) time.Duration) time.Duration {
	oldest := i.Scheduler.Now()
	for _, window := range [][]*submission{i.control, i.forwarded} {
		for _, s := range window {
			if s.forwardedAt >= oldest {
				break
			}
			if !s.isDecided && !i.Executor.IsLogged(&s.Request) {
				oldest = min(oldest, s.forwardedAt+getGracePeriod(&s.Request))
			}
		}
	}
	return oldest
}
