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
	number    uint64 // counts the sessions of this coordinator
	lane      *coordinatorLane
	batch     *batch
	tasks     []*task
	startedAt time.Duration // and again when the request is sent
	sentAt    time.Duration // of the request
	failed    bool
	// isEarly says that the request preceded its targets, and awaitsTargets that they are still unavailable.
	isEarly, awaitsTargets bool

	// These have one element per signer.
	signers         []*peerLane
	poolGenerations []uint64
	commitments     [][]frost.Commitment
	shares          [][]edwards25519.Scalar
	// reportTimes says when the signer has reported a log of requiredSize, which has all targets. It is 0 before that.
	reportTimes  []time.Duration
	requiredSize int64

	unansweredCount int
	// isConfirmed says that the coordinator's own job has accepted every target.
	isConfirmed bool
	// ownJob is set only while the signers' openings are awaited.
	ownJob   *signingJob
	prepared *frost.Batch // set by the coordinator's own job
}

func (s *session) awaitsOpenings() bool { return s.ownJob != nil }

// startSession consumes a commitment of each signer for each task of b.
func (l *coordinatorLane) startSession(now time.Duration, b *batch, signers []*peerLane) {
	l.stats.Sessions++
	l.quota.chargeCost(now, time.Duration(len(b.tasks))*(l.nonceCost+l.shareCost))
	l.sharing.lastSession++
	s := &session{
		id: l.sharing.lastSession, number: l.stats.Sessions, lane: l, batch: b, tasks: slices.Clone(b.tasks), startedAt: now,
		signers: signers, shares: make([][]edwards25519.Scalar, len(signers)), reportTimes: make([]time.Duration, len(signers)),
	}
	b.sessions, b.lastAttemptAt = append(b.sessions, s), now
	b.attemptCount++
	request := &SignRequest{Sharing: l.sharing.id, Lane: l.laneID, Session: s.id}
	for _, pending := range s.tasks {
		request.Targets = append(request.Targets, pending.target)
		s.requiredSize = max(s.requiredSize, pending.target.getRequiredSize())
	}
	var nonceHashes [][]schema.Hash
	for _, member := range signers {
		s.updateReportTime(now, member)
		request.Signers = append(request.Signers, member.id)
		s.poolGenerations = append(s.poolGenerations, member.pool.generation)
		taken, ranges := member.pool.takeCommitments(len(s.tasks))
		s.commitments, nonceHashes = append(s.commitments, taken.commitments), append(nonceHashes, taken.nonceHashes)
		request.NonceRanges = append(request.NonceRanges, ranges)
	}
	job := l.prepareOwnJob(s, request)
	if job == nil {
		s.failed = true
		return
	}
	job.nonceHashes = nonceHashes
	l.awaitResponses(s)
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

// awaitResponses records that each other signer owes s a response.
func (l *coordinatorLane) awaitResponses(s *session) {
	for _, member := range s.signers {
		if member.id != l.config.Self {
			l.sessions[s.id] = s
			s.unansweredCount++
			member.unanswered = append(member.unanswered, s)
			member.unansweredTargets += len(s.tasks)
		}
	}
}

// sendRequest sends the request of s to the other signers, or releases them if s has failed.
func (l *coordinatorLane) sendRequest(s *session, request *SignRequest) {
	s.sentAt = l.config.Scheduler.Now()
	s.startedAt = s.sentAt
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
			job.eraseSecrets()
			for _, rejection := range rejected {
				l.finishTask(s.tasks[slices.Index(request.Targets, rejection.target)], schema.Signature{}, rejection)
			}
			l.scheduleDispatch()
			return
		}
		s.isConfirmed = true
		if position >= 0 {
			s.signers[position].latency.record(l.config.Scheduler.Now(), elapsed)
		}
		if job.batch != nil {
			l.recordOwnShares(s, job)
			return
		}
		s.ownJob, job.openings = job, make([]frost.Opening, len(s.signers))
		l.advanceSession(s)
	})
}

func (l *coordinatorLane) recordOwnShares(s *session, job *signingJob) {
	s.prepared = job.batch
	if position := slices.Index(job.request.Signers, l.config.Self); position >= 0 {
		s.shares[position] = job.shares
	}
	l.advanceSession(s)
}

// findUnanswered returns the session with id and the index of signer in it, or nil unless signer owes it a response.
func (c *coordinator) findUnanswered(signer schema.MemberID, id uint64) (*session, int) {
	s := c.sessions[id]
	if s == nil {
		return nil, 0
	}
	position := slices.IndexFunc(s.signers, func(member *peerLane) bool { return member.id == signer })
	if position < 0 || !slices.Contains(s.signers[position].unanswered, s) {
		return nil, 0
	}
	return s, position
}

// recordResponse takes a well-formed response of member.
func (l *coordinatorLane) recordResponse(s *session, member *peerLane) {
	now := l.config.Scheduler.Now()
	if !s.isEarly {
		member.recordRoundTrip(now - s.startedAt)
	}
	latency := now - s.startedAt
	if s.awaitsTargets { // the member has executed them first
		latency = 0
	}
	member.latency.record(now, latency)
	if reportedAt := s.reportTimes[slices.Index(s.signers, member)]; s.isEarly && reportedAt > 0 {
		member.shareDelay.record(now, max(now-max(reportedAt, s.sentAt+l.roundTrip), 0))
	}
	member.lastAnsweredNumber = max(member.lastAnsweredNumber, s.number)
	l.recordLateness(now, s, member)
	l.removeUnanswered(s, member)
}

func (c *coordinator) handleSignResponse(from schema.MemberID, response *SignResponse) error {
	s, position := c.findUnanswered(from, response.Session)
	if s == nil {
		return nil // late or duplicated
	}
	member, now := s.signers[position], c.config.Scheduler.Now()
	elapsed := now - s.startedAt
	requestedCount := len(s.tasks)
	if s.lane.laneID.IsCommitReveal() && s.prepared == nil {
		requestedCount = 0
	}
	if response.Refusal == NotRefused && requestedCount > 0 && len(response.Shares) == requestedCount {
		s.shares[position] = response.Shares
		s.lane.recordResponse(s, member)
		s.lane.advanceSession(s)
		return nil
	}

	// Until the coordinator's own job has confirmed an early request, it may be a wrong prediction.
	if s.isConfirmed || response.Refusal != Unsignable {
		member.penalty.record(now, max(elapsed, refusalPenalty))
	}
	s.lane.failSigner(s, member)
	s.lane.scheduleDispatch()
	if response.Refusal == UnknownNonce && member.pool.generation == s.poolGenerations[position] {
		member.pool.reset()
	}
	if response.Refusal == NotRefused {
		err := fmt.Errorf("%d shares, expected %d", len(response.Shares), requestedCount)
		c.stats.InvalidShares++
		c.distrustPeer(member.peer, err)
		return err
	}
	return nil
}

// failSigner records that member will not contribute to s.
func (l *coordinatorLane) failSigner(s *session, member *peerLane) {
	s.markFailed()
	l.removeUnanswered(s, member)
}

func (s *session) markFailed() {
	s.failed = true
	if s.awaitsOpenings() {
		s.ownJob.eraseSecrets()
	}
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

// advanceSession starts the next step of s, once every signer has responded.
func (l *coordinatorLane) advanceSession(s *session) {
	switch {
	case s.failed || s.unansweredCount > 0:
	case s.awaitsOpenings():
		l.requestShares(s)
	case s.prepared != nil:
		l.aggregateShares(s)
	}
}

func (c *coordinator) distrustPeers(culprits []schema.MemberID, err error) {
	for _, id := range culprits {
		c.stats.InvalidShares++
		c.distrustPeer(c.getPeer(id), err)
	}
}

// aggregateShares ends s. A short session takes less time on the loop than the two hand-offs of a job would.
func (l *coordinatorLane) aggregateShares(s *session) {
	var signatures []schema.Signature
	var err error
	aggregate := func() { signatures, err = s.prepared.Aggregate(s.shares, s.commitments) }
	finish := func() { l.finishSession(s, signatures, err) }
	if l.laneID == BulkLane {
		l.config.Scheduler.Go(l.class, aggregate, finish)
		return
	}
	aggregate()
	finish()
}

func (l *coordinatorLane) finishSession(s *session, signatures []schema.Signature, err error) {
	s.failed = err != nil
	s.prepared, s.shares, s.commitments = nil, nil, nil
	if invalid, ok := errors.AsType[*frost.InvalidShareError](err); ok {
		l.distrustPeers(invalid.Culprits, err)
	}
	if err == nil {
		l.finishBatch(s.batch)
	}
	l.addHedgeCredit(len(signatures))
	for i, signature := range signatures {
		l.finishTask(s.tasks[i], signature, nil)
	}
	l.scheduleDispatch()
}
