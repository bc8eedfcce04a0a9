package reconcile

import (
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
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
		sender := &heartbeat.Sender{Scheduler: r.Scheduler, Cluster: r.Cluster, Signer: r.signer, ID: id, Index: current.Index}
		// The members learn of a new incarnation within a second, and count heartbeat.Timeout from then. The random
		// phase spreads the heartbeats of processes that have started together.
		sender.Start(r.heartbeats.scope, heartbeat.Interval/4+r.drawDuration(heartbeat.Interval))
	}
}
