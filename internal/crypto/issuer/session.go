package issuer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"filippo.io/edwards25519"

	"github.com/lomafreight/septet/internal/crypto/frost"
	"github.com/lomafreight/septet/schema"
)

// A session is one attempt to sign a batch, with one signer set.
type session struct {
	id        uint64
	lane      *coordinatorLane
	batch     *batch
	tasks     []*task
	startedAt time.Duration // and again when the request is sent
	failed    bool
	// isEarly says that the request preceded its targets, and awaitsTargets that they are still unavailable.
	isEarly, awaitsTargets bool

	// These have one element per signer.
	signers         []*peerLane
	poolGenerations []uint64
	commitments     [][]frost.Commitment
	shares          [][]edwards25519.Scalar

	unansweredCount int
	prepared        *frost.Batch // set by the coordinator's own job
}

// startSession consumes a commitment of each signer for each task of b.
func (l *coordinatorLane) startSession(now time.Duration, b *batch, signers []*peerLane) {
	l.stats.Sessions++
	l.quota.chargeCost(now, time.Duration(len(b.tasks))*(l.nonceCost+l.shareCost))
	l.sharing.lastSession++
	s := &session{
		id: l.sharing.lastSession, lane: l, batch: b, tasks: slices.Clone(b.tasks), startedAt: now,
		signers: signers, shares: make([][]edwards25519.Scalar, len(signers)),
	}
	b.sessions, b.lastAttemptAt = append(b.sessions, s), now
	b.attemptCount++
	request := &SignRequest{Sharing: l.sharing.id, Lane: l.laneID, Session: s.id}
	for _, pending := range s.tasks {
		request.Targets = append(request.Targets, pending.target)
	}
	for _, member := range signers {
		request.Signers = append(request.Signers, member.id)
		s.poolGenerations = append(s.poolGenerations, member.pool.generation)
		commitments, ranges := member.pool.takeCommitments(len(s.tasks))
		s.commitments, request.NonceRanges = append(s.commitments, commitments), append(request.NonceRanges, ranges)
	}
	job := l.prepareOwnJob(s, request)
	if job == nil {
		s.failed = true
		return
	}
	for _, member := range signers {
		if member.id != l.config.Self {
			l.sessions[s.id] = s
			s.unansweredCount++
			member.unanswered = append(member.unanswered, s)
			member.unansweredTargets += len(s.tasks)
		}
	}
	s.isEarly = len(l.listUnavailable(s.tasks)) > 0
	if s.isEarly {
		s.awaitsTargets = true
		l.earlyJobs = append(l.earlyJobs, earlyJob{s, job})
		job.sumCommitments()
		l.sendRequest(s, request)
	} else {
		l.runOwnJob(s, job)
	}
}

// sendRequest sends the request of s to the other signers, or releases them if s has failed.
func (l *coordinatorLane) sendRequest(s *session, request *SignRequest) {
	s.startedAt = l.config.Scheduler.Now()
	payload := Messages.Marshal(request)
	for _, member := range s.signers {
		switch {
		case !slices.Contains(member.unanswered, s):
		case s.failed:
			l.removeUnanswered(s, member)
		default:
			l.config.Send(member.id, l.laneID.selectDelivery(s.isEarly), payload)
		}
	}
}

// prepareOwnJob returns the coordinator's part of a session, with its nonces if it is a signer, or
// nil if it lacks them.
func (l *coordinatorLane) prepareOwnJob(s *session, request *SignRequest) *signingJob {
	signers, err := l.sharing.getSignerSet(request.Signers)
	if err != nil {
		return nil
	}
	job := &signingJob{request: request, commitments: s.commitments, signers: signers, keys: l.sharing.keys}
	position := slices.Index(request.Signers, l.config.Self)
	if position >= 0 {
		if ownLane, err := l.signer.getLane(l.config.Self, l.laneID); err == nil {
			job.nonces = ownLane.nonces.takeNonces(request.NonceRanges[position])
		}
		if job.nonces == nil {
			s.signers[position].pool.reset()
			return nil
		}
		job.secrets = l.sharing.shares
	}
	return job
}

// runOwnJob derives the public values of the session and the coordinator's own shares, and then
// sends the request unless that is done.
func (l *coordinatorLane) runOwnJob(s *session, job *signingJob) {
	request := job.request
	position := slices.Index(request.Signers, l.config.Self)
	var rejected []*targetError
	var err error
	l.config.Scheduler.Go(l.class, func() { rejected, err = job.run(&l.config) }, func() {
		elapsed := l.config.Scheduler.Now() - s.startedAt
		s.failed = s.failed || rejected != nil || err != nil
		if !s.isEarly || s.failed {
			l.sendRequest(s, request)
		}
		if s.failed {
			for _, rejection := range rejected {
				l.finishTask(s.tasks[slices.Index(request.Targets, rejection.target)], schema.Signature{}, rejection)
			}
			l.scheduleDispatch()
			return
		}
		s.prepared = job.batch
		if position >= 0 {
			s.signers[position].latency.record(l.config.Scheduler.Now(), elapsed)
			s.shares[position] = job.shares
		}
		l.aggregateIfComplete(s)
	})
}

func (c *coordinator) handleSignResponse(from schema.MemberID, response *SignResponse) error {
	s := c.sessions[response.Session]
	if s == nil {
		return nil // late or duplicated
	}
	position := slices.IndexFunc(s.signers, func(member *peerLane) bool { return member.id == from })
	if position < 0 || !slices.Contains(s.signers[position].unanswered, s) {
		return nil
	}
	member, now := s.signers[position], c.config.Scheduler.Now()
	elapsed := now - s.startedAt
	if response.Refusal == NotRefused && len(response.Shares) == len(s.tasks) {
		if !s.isEarly {
			member.recordRoundTrip(elapsed)
		}
		if s.prepared != nil {
			member.latency.record(now, elapsed)
		}
		s.shares[position] = response.Shares
		s.lane.removeUnanswered(s, member)
		s.lane.aggregateIfComplete(s)
		return nil
	}

	// Until the coordinator's own job has confirmed an early request, it may be a wrong prediction.
	if s.prepared != nil || response.Refusal != Unsignable {
		member.penalty.record(now, max(elapsed, refusalPenalty))
	}
	s.lane.failSigner(s, member)
	s.lane.scheduleDispatch()
	if response.Refusal == UnknownNonce && member.pool.generation == s.poolGenerations[position] {
		member.pool.reset()
	}
	if response.Refusal == NotRefused {
		err := fmt.Errorf("%d shares for %d targets", len(response.Shares), len(s.tasks))
		c.stats.InvalidShares++
		c.distrustPeer(member.peer, err)
		return err
	}
	return nil
}

// failSigner records that member will not contribute to s.
func (l *coordinatorLane) failSigner(s *session, member *peerLane) {
	s.failed = true
	l.removeUnanswered(s, member)
}

func (l *coordinatorLane) removeUnanswered(s *session, member *peerLane) {
	index := slices.Index(member.unanswered, s)
	member.unanswered = slices.Delete(member.unanswered, index, index+1)
	member.unansweredTargets -= len(s.tasks)
	s.unansweredCount--
	if s.unansweredCount == 0 {
		delete(l.sessions, s.id)
	}
}

func (l *coordinatorLane) aggregateIfComplete(s *session) {
	if s.failed || s.unansweredCount > 0 || s.prepared == nil {
		return
	}
	var signatures []schema.Signature
	var err error
	l.config.Scheduler.Go(l.class, func() { signatures, err = s.prepared.Aggregate(s.shares, s.commitments) }, func() {
		s.failed = err != nil
		s.prepared, s.shares, s.commitments = nil, nil, nil
		if invalid, ok := errors.AsType[*frost.InvalidShareError](err); ok {
			for _, id := range invalid.Culprits {
				l.stats.InvalidShares++
				l.distrustPeer(l.getPeer(id), err)
			}
		}
		l.addHedgeCredit(len(signatures))
		for i, signature := range signatures {
			l.finishTask(s.tasks[i], signature, nil)
		}
		l.scheduleDispatch()
	})
}
