package peers

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/schema"
)

// A probe starts quorumProbeLead before a request's deadline, so that it has ended by then.
const (
	quorumProbeLead    = time.Second
	quorumProbeTimeout = quorumProbeLead * 3 / 4
	// A commit during the operation proves a quorum for maxCommitAge. In an overload every host would otherwise dial every replica.
	maxCommitAge = 5 * time.Second
)

// A quorumProbe tests the members that a stalled request has not asked, so that its error says whether
// a quorum is reachable even if no replica admits that none is.
type quorumProbe struct {
	startedAt, nextStartAt time.Duration
	failures               []calling.Failure[*Peer]
}

// ScheduleQuorumProbe tests the members for which wasAsked is false, shortly before the deadline of scope, if the
// operation has waited for quorumProbeLead by then. The host probes at most once per standbyTimeout.
func (s *Set) ScheduleQuorumProbe(scope *sched.Scope, wasAsked func(*Peer) bool) {
	if remaining, hasDeadline := scope.GetRemainingTime(); hasDeadline && remaining >= 2*quorumProbeLead {
		delay := remaining - quorumProbeLead
		scope.After(delay, func() {
			if !s.getCaller().HasResultAfter(s.env.Now() - min(delay, maxCommitAge)) {
				s.probeMembers(wasAsked)
			}
		})
	}
}

func (s *Set) probeMembers(wasAsked func(*Peer) bool) {
	now := s.env.Now()
	if now < s.probe.nextStartAt {
		return
	}
	s.probe = quorumProbe{startedAt: now, nextStartAt: now + standbyTimeout}
	for _, p := range s.RankReplicas() {
		if p.getMember() == nil || wasAsked(p) || !s.caller.SpendProbe(p) {
			continue
		}
		scope := s.env.Lifetime.WithTimeout(quorumProbeTimeout)
		p.Connect().Session.SyncChain(scope, func(err error) {
			if scope.Close(); err != nil {
				s.probe.failures = append(s.probe.failures, calling.Failure[*Peer]{Replica: p, Err: err})
			}
		})
	}
}

// NewWaitError returns the error of an operation that has waited for other calls since startedAt, with their failures.
func (s *Set) NewWaitError(cause error, startedAt time.Duration) *UnavailableError {
	return s.describeFailures(cause, s.getCaller().ListFailures(s.env.Now()-startedAt), startedAt)
}

// AddQuorumLoss makes err match ErrNoQuorum if the host's calls since startedAt have found too many members down.
func (s *Set) AddQuorumLoss(err error, startedAt time.Duration) error {
	if described := s.NewWaitError(err, startedAt); described.Is(ErrNoQuorum) && !errors.Is(err, ErrNoQuorum) {
		return fmt.Errorf("%w; %w%s", err, ErrNoQuorum, strings.TrimPrefix(described.Error(), ErrNoQuorum.Error()))
	}
	return err
}

// describeFailures adds the results of a probe since startedAt, for the replicas that failures lacks.
func (s *Set) describeFailures(cause error, failures []calling.Failure[*Peer], startedAt time.Duration) *UnavailableError {
	for _, probed := range s.probe.failures {
		if s.probe.startedAt > startedAt && !slices.ContainsFunc(failures, func(f calling.Failure[*Peer]) bool { return f.Replica == probed.Replica }) {
			failures = append(failures, probed)
		}
	}
	err, failedMembers := s.NewUnavailableError(cause), map[schema.MemberID]bool{}
	for _, failure := range failures {
		err.Replicas = append(err.Replicas, ReplicaError{failure.Replica.getName(), failure.Err})
		if member := failure.Replica.getMember(); member != nil && isOutsideQuorum(failure.Err) {
			failedMembers[member.ID] = true
		}
	}
	slices.SortStableFunc(err.Replicas, func(a, b ReplicaError) int { return strings.Compare(a.Replica, b.Replica) })
	err.FailedCount = len(failedMembers)
	return err
}

// isOutsideQuorum reports whether a replica's failure shows that it is not part of a working quorum.
func isOutsideQuorum(err error) bool {
	if refusal := GetRefusal(err); refusal != nil {
		return refusal.Code == schema.Unavailable
	}
	return !errors.Is(err, calling.ErrNoResult)
}

// NewUnavailableError returns an error that names no replica. It may be called from any goroutine.
func (s *Set) NewUnavailableError(cause error) *UnavailableError {
	err := &UnavailableError{Cause: cause}
	if chain := s.config.Trust.GetChain(); chain != nil {
		err.MemberCount, err.Quorum = len(chain.Latest().Members), chain.Latest().Quorum()
	}
	return err
}

// GetRefusal returns the *schema.Refusal in err, or nil.
func GetRefusal(err error) *schema.Refusal {
	refusal, _ := errors.AsType[*schema.Refusal](err)
	return refusal
}

// IsUnavailable reports whether err is or wraps an *UnavailableError.
func IsUnavailable(err error) bool {
	_, isUnavailable := errors.AsType[*UnavailableError](err)
	return isUnavailable
}
