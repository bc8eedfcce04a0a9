package issuer

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// earlyTimeout is how long targets that were only predicted are pursued.
const earlyTimeout = time.Second

// SignEarly sends the request for targets that the host expects to become available, so that each
// signer answers as soon as it has them itself. That saves a later Sign one message delay. Signers
// still sign only what their own hosts derive, so a wrong prediction costs nonces and nothing else.
//
// It does nothing while the interactive lane is closed, since the bulk lane opens no nonce before its message is fixed.
func (i *Issuer) SignEarly(targets []Target) {
	for chunk := range slices.Chunk(targets, smallBatchSize) {
		i.startEarlySession(chunk)
	}
}

func (i *Issuer) startEarlySession(targets []Target) {
	lane := i.coordinator.selectLane(InteractiveLane, len(targets))
	if len(lane.members) == 0 || lane.laneID.IsCommitReveal() {
		return
	}
	now := i.config.Scheduler.Now()
	signers := lane.selectSigners(now, len(targets), true, func(*peerLane) bool { return false })
	if signers == nil {
		lane.growPools(len(targets))
		lane.scheduleDispatch()
		return
	}
	queued := lane.unavailable
	lane.unavailable = nil
	i.Sign(targets, lane.laneID, earlyTimeout, func(Target, schema.Signature, error) {})
	early := &batch{tasks: lane.unavailable}
	lane.unavailable = queued
	if len(early.tasks) > 0 {
		lane.batches = append(lane.batches, early)
		lane.startSession(now, early, signers)
	}
}

// An earlyJob is the coordinator's own part of a session whose targets are not available yet.
type earlyJob struct {
	session *session
	job     *signingJob
}

// startEarlyJobs starts the own jobs whose targets have become available, and drops those of
// sessions that have ended. A session is timed from here.
func (l *coordinatorLane) startEarlyJobs() {
	waiting := l.earlyJobs
	l.earlyJobs = nil
	for _, early := range waiting {
		s := early.session
		unavailable := l.listUnavailable(s.tasks)
		switch {
		case len(unavailable) == 0 && !s.failed:
			s.startedAt, s.awaitsTargets = l.config.Scheduler.Now(), false
			l.runOwnJob(s, early.job)
		case len(unavailable) == len(s.tasks) && !s.failed && !slices.ContainsFunc(s.tasks, isFinished):
			l.earlyJobs = append(l.earlyJobs, early)
		default:
			// The prediction was wrong. Targets that are available must not wait for the others.
			early.job.eraseSecrets()
			s.failed = true
			l.sendRequest(s, early.job.request)
			for _, pending := range unavailable {
				l.requeueTask(s.batch, pending)
			}
			l.scheduleDispatch()
		}
	}
}

// requeueTask takes a task out of its batch, to wait until its target is available.
func (l *coordinatorLane) requeueTask(from *batch, pending *task) {
	if index := slices.Index(from.tasks, pending); index >= 0 {
		from.tasks = slices.Delete(from.tasks, index, index+1)
		l.enqueueTask(pending)
	}
}

func (l *coordinatorLane) listUnavailable(tasks []*task) []*task {
	return slices.DeleteFunc(slices.Clone(tasks), func(t *task) bool { return l.config.IsAvailable(t.target) })
}
