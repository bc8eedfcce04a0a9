package issuer

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/crypto/frost"
	"github.com/lomafreight/septet/schema"
)

// A signer gives commitments and shares to coordinators.
type signer struct {
	*Issuer
	lanes []*signerLane
}

// A signerLane is a signer's state for one lane of one coordinator, under one sharing.
type signerLane struct {
	*laneLimits
	coordinator schema.MemberID
	laneID      Lane
	closed      bool // the sharing has ended

	nonces     nonceStore
	owedNonces int
	// earlyRequest is the latest request for another sharing, which may become active here soon.
	earlyRequest *CommitmentRequest

	unavailable, runnable []*queuedJob
	queuedTargets         int
	// opened holds the jobs that await a ShareRequest, oldest first.
	opened        []*queuedJob
	openedTargets int

	signingJobs, nonceJobs int
	quota                  quota
	throttled              bool // a timer will call startJobs
}

type queuedJob struct {
	*signingJob
	deadline time.Duration // after which the coordinator has abandoned the session
}

func (s *signer) getLane(coordinator schema.MemberID, requested Lane) (*signerLane, error) {
	for _, lane := range s.lanes {
		if lane.coordinator == coordinator && lane.laneID == requested {
			return lane, nil
		}
	}
	if len(s.lanes) >= maxCoordinators*int(LaneCount) {
		return nil, fmt.Errorf("more than %d coordinators", maxCoordinators)
	}
	lane := &signerLane{laneLimits: &limitsByLane[requested], coordinator: coordinator, laneID: requested}
	if s.sharing != nil {
		firstBlockID := s.sharing.firstID + uint64(len(s.lanes))<<48 // no two lanes use the same ID
		lane.nonces = nonceStore{make([]frost.NonceBlock, lane.maxNonceBlocks), firstBlockID}
	}
	s.lanes = append(s.lanes, lane)
	return lane, nil
}

// closeLanes erases all nonces, and keeps queued jobs from starting.
func (s *signer) closeLanes() {
	for _, lane := range s.lanes {
		lane.closed = true
		clear(lane.nonces.blocks)
		s.evictOpened(lane)
		for _, job := range slices.Concat(lane.unavailable, lane.runnable) {
			job.eraseSecrets()
		}
	}
}

// switchSharing replaces the closed lanes, and serves the coordinators that switched first.
func (s *signer) switchSharing() {
	previous := s.lanes
	s.lanes = nil
	for _, lane := range previous {
		for _, job := range slices.Concat(lane.unavailable, lane.runnable) {
			s.refuseJob(lane, job.signingJob, UnknownNonce)
		}
		if lane.earlyRequest != nil && lane.earlyRequest.Sharing >= s.sharing.id {
			_ = s.handleCommitmentRequest(lane.coordinator, lane.earlyRequest) // it had a lane, so there is room
		}
	}
}

func (s *signer) holdsShares(sharing uint64) bool {
	return s.sharing != nil && s.sharing.id == sharing && s.sharing.hasShares
}

func (s *signer) handleCommitmentRequest(from schema.MemberID, request *CommitmentRequest) error {
	lane, err := s.getLane(from, request.Lane)
	if err != nil {
		return err
	}
	if !s.holdsShares(request.Sharing) {
		lane.earlyRequest = request
		return nil
	}
	lane.owedNonces = min(lane.owedNonces+int(request.Count), lane.maxPoolSize)
	s.startJobs(lane)
	return nil
}

func (s *signer) handleSignRequest(from schema.MemberID, request *SignRequest) error {
	lane, err := s.getLane(from, request.Lane)
	if err != nil {
		return err
	}
	job := &signingJob{request: request}
	if !s.holdsShares(request.Sharing) {
		s.refuseJob(lane, job, UnknownNonce)
		return nil
	}
	ranges, err := request.getNonceRanges(s.config.Self)
	if err != nil {
		return err
	}
	job.nonces = lane.nonces.takeNonces(ranges)
	if job.nonces == nil {
		s.refuseJob(lane, job, UnknownNonce)
		return nil
	}
	job.signers, err = s.sharing.getSignerSet(request.Signers)
	if err != nil {
		job.eraseSecrets()
		return err
	}
	s.queueJob(lane, job)
	return nil
}

func (s *signer) queueJob(lane *signerLane, job *signingJob) {
	s.advanceLane(lane)
	if lane.queuedTargets+len(job.request.Targets) > 2*lane.window {
		s.refuseJob(lane, job, QueueFull)
		return
	}
	lane.queuedTargets += len(job.request.Targets)
	lane.unavailable = append(lane.unavailable, &queuedJob{job, s.config.Scheduler.Now() + sessionTimeout})
	s.advanceLane(lane)
}

func (s *signer) refuseJob(lane *signerLane, job *signingJob, refusal Refusal) {
	job.eraseSecrets()
	s.sendMessage(lane.coordinator, lane.laneID, &SignResponse{Session: job.request.Session, Refusal: refusal})
}

func (s *signer) advanceLanes() {
	for _, lane := range s.lanes {
		s.advanceLane(lane)
	}
}

// advanceLane drops the waiting jobs that have expired and starts those whose targets are available.
func (s *signer) advanceLane(lane *signerLane) {
	if len(lane.unavailable) == 0 {
		return
	}
	now := s.config.Scheduler.Now()
	lane.unavailable = slices.DeleteFunc(lane.unavailable, func(job *queuedJob) bool {
		if now > job.deadline {
			job.eraseSecrets()
			lane.queuedTargets -= len(job.request.Targets)
			return true
		}
		for _, target := range slices.Backward(job.request.Targets) {
			if !s.config.IsAvailable(target) {
				return false
			}
		}
		lane.runnable = append(lane.runnable, job)
		return true
	})
	s.startJobs(lane)
}

func (s *signer) startJobs(lane *signerLane) {
	for !lane.closed && len(lane.runnable) > 0 && lane.signingJobs < lane.maxJobs && s.spendQuota(lane, len(lane.runnable[0].request.Targets), lane.shareCost) {
		job := lane.runnable[0]
		lane.runnable = slices.Delete(lane.runnable, 0, 1)
		lane.queuedTargets -= len(job.request.Targets)
		s.startSigningJob(lane, job.signingJob)
	}
	for !lane.closed && lane.owedNonces > 0 && lane.nonceJobs < lane.maxJobs {
		count := s.takeOwedNonces(lane)
		if count == 0 {
			return
		}
		s.startNonceJob(lane, count)
	}
}

// takeOwedNonces returns the number of nonces for the next job, which is as many blocks as jobSize and the quota allow.
func (s *signer) takeOwedNonces(lane *signerLane) (count int) {
	for lane.owedNonces > 0 && count < lane.jobSize {
		blockSize := min(lane.owedNonces, MaxCommitmentCount)
		if !s.spendQuota(lane, blockSize, lane.nonceCost) {
			break
		}
		lane.owedNonces -= blockSize
		count += blockSize
	}
	return count
}

// spendQuota reports whether the lane may process itemCount items now. If not, it arranges a retry.
func (s *signer) spendQuota(lane *signerLane, itemCount int, itemCost time.Duration) bool {
	now := s.config.Scheduler.Now()
	delay := lane.quota.getDebt(now) - quotaBurst
	if delay <= 0 || itemCost < 0 || lane.coordinator == s.config.Self {
		lane.quota.chargeCost(now, time.Duration(itemCount)*itemCost)
		return true
	}
	if !lane.throttled {
		lane.throttled = true
		s.config.Scheduler.After(delay, func() {
			lane.throttled = false
			s.startJobs(lane)
		})
	}
	return false
}

func (s *signer) startSigningJob(lane *signerLane, job *signingJob) {
	job.keys, job.secrets = s.sharing.keys, s.sharing.shares
	weight := (len(job.request.Targets) + lane.jobSize - 1) / lane.jobSize
	lane.signingJobs += weight
	var rejected []*targetError
	var err error
	s.config.Scheduler.Go(lane.class, func() { rejected, err = job.run(&s.config) }, func() {
		lane.signingJobs -= weight
		if err != nil {
			s.reportCulprit(lane.coordinator, err) // a coordinator checks commitments and openings on receipt
		}
		switch {
		case err != nil || rejected != nil:
			s.refuseJob(lane, job, Unsignable)
		case job.batch == nil:
			s.retainOpened(lane, job)
		default:
			s.stats.Shares += uint64(len(job.shares))
			s.sendMessage(lane.coordinator, lane.laneID, &SignResponse{Session: job.request.Session, Shares: job.shares})
		}
		s.startJobs(lane)
	})
}

// A generatedBlock is one part of a nonce job.
type generatedBlock struct {
	entropy  [32]byte
	nonces   frost.NonceBlock
	response *CommitmentResponse
}

// generateNonces runs off the loop, and erases the entropy.
func (b *generatedBlock) generateNonces(share *frost.SecretShare, count int) {
	if b.response.Lane.IsCommitReveal() {
		b.nonces, b.response.NonceHashes = frost.GenerateHashedNonces(share, &b.entropy, count)
	} else {
		b.nonces, b.response.Commitments = frost.GenerateNonces(share, &b.entropy, count)
	}
	clear(b.entropy[:])
}

func (s *signer) startNonceJob(lane *signerLane, count int) {
	blocks := make([]generatedBlock, (count+MaxCommitmentCount-1)/MaxCommitmentCount)
	for i := range blocks {
		blocks[i].response = &CommitmentResponse{Sharing: s.sharing.id, Lane: lane.laneID}
		if _, err := io.ReadFull(s.config.Random, blocks[i].entropy[:]); err != nil {
			return // without entropy this replica must not sign; coordinators choose other signers
		}
	}
	share := s.sharing.shares[0]
	lane.nonceJobs++
	s.config.Scheduler.Go(lane.class, func() {
		for i := range blocks {
			blocks[i].generateNonces(&share, min(count-i*MaxCommitmentCount, MaxCommitmentCount))
		}
		share = frost.SecretShare{}
	}, func() {
		defer clear(blocks)
		lane.nonceJobs--
		if lane.closed {
			return
		}
		for i := range blocks {
			blocks[i].response.BlockID = lane.nonces.addBlock(&blocks[i].nonces)
			s.sendMessage(lane.coordinator, lane.laneID, blocks[i].response)
		}
		s.startJobs(lane)
	})
}
