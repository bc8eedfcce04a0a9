package reconcile

import (
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
)

const (
	// maxPromptRetries is the number of consecutive failures that are retried after heartbeatRetryDelay. Even with a timeout
	// each, that covers most of heartbeat.Timeout. A longer run is an outage, in which the rate returns to the usual one.
	maxPromptRetries    = 8
	heartbeatRetryDelay = heartbeat.Interval / 8
	// rankLifetime bounds how long heartbeats keep a connection to a replica that is not the preferred one.
	rankLifetime = 10 * time.Minute
)

// A heartbeatTask sends the heartbeats of one incarnation. It outlasts stateLive, so a slow listing causes no mark.
type heartbeatTask struct {
	// id is 0, and scope nil, without one.
	id    schema.IncarnationID
	scope *sched.Scope
}

// updateHeartbeats takes the incarnation that the log has under the label of the process, or nil.
func (r *Reconciler) updateHeartbeats(current *registry.Incarnation) {
	var id schema.IncarnationID
	if current != nil && current.Nonce == r.nonce && current.Status == registry.Live {
		id = current.ID
	}
	if id == r.heartbeats.id {
		return
	}
	if r.heartbeats.scope != nil {
		r.heartbeats.scope.Close()
	}
	if r.heartbeats = (heartbeatTask{}); id != 0 {
		r.heartbeats = heartbeatTask{id, r.Lifetime.NewChild()}
		r.sendHeartbeats(r.heartbeats.scope, id, current.Index)
	}
}

// sendHeartbeats keeps the incarnation from being marked down until scope is cancelled. After a failure it tries the
// next replica, and stays with one that has delivered, so that two liars delay only one heartbeat in rankLifetime.
func (r *Reconciler) sendHeartbeats(scope *sched.Scope, id schema.IncarnationID, index uint32) {
	var rank int
	var rankExpiry time.Duration
	var sendRound func(failureCount int, mayRedate bool)
	sendRound = func(failureCount int, mayRedate bool) {
		startedAt, membership := r.Now(), r.Cluster.GetMembership()
		if startedAt > rankExpiry {
			rank = 0
		}
		round := r.signer.CreateRound(startedAt, r.Cluster.GetHostKey(), membership, id, index)
		call := scope.WithTimeout(heartbeat.MaxAckDelay)
		r.Cluster.SendHeartbeat(call, round.Call, rank, func(reply *protocol.HeartbeatReply, err error) {
			call.Close()
			var result heartbeat.Result
			if err == nil {
				result = r.signer.CheckReply(round, r.Now(), reply)
			}
			nextAt := startedAt + heartbeat.Interval
			switch {
			case scope.Err() != nil:
				return
			case result.IsDelivered:
				if failureCount > maxPromptRetries { // The outage says nothing about the preferred replica.
					rank = 0
				}
				failureCount = 0
			case result.IsRedated && mayRedate:
				sendRound(failureCount, false)
				return
			default:
				rank, rankExpiry = (rank+1)%len(membership.Members), startedAt+rankLifetime
				if failureCount++; failureCount <= maxPromptRetries {
					nextAt = startedAt + heartbeatRetryDelay
				}
			}
			scope.After(nextAt-r.Now(), func() { sendRound(failureCount, true) })
		})
	}
	// The members learn of a new incarnation within a second, and count heartbeat.Timeout from then. The random
	// phase spreads the heartbeats of processes that have started together.
	scope.After(heartbeat.Interval/4+r.drawDuration(heartbeat.Interval), func() { sendRound(0, true) })
}
