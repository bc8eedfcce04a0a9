package reconcile

import (
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/state/registry"
)

// The members count silence from the commit of an OpenIncarnation, or from the end of the predecessor, and any reply may be
// late. So heartbeats run whenever the log may have a live incarnation of this process, or one that it will adopt.
// See journal/bugs/endpoints/heartbeats-wait-for-the-listing.md.

type heartbeatTask struct {
	// scope is nil while none are sent.
	scope *sched.Scope
	// isSuccessor lasts from the start of a process with a Process until it knows that it has no predecessor to keep live.
	isSuccessor bool
}

func (r *Reconciler) startHeartbeats() {
	if r.heartbeats.scope != nil {
		return
	}
	r.heartbeats.scope = r.Lifetime.NewChild()
	sender := &heartbeat.Sender{Scheduler: r.Scheduler, Cluster: r.Cluster, Signer: r.signer, FallbackOffset: r.Random.Uint32(), GetProcess: func() heartbeat.Process {
		return heartbeat.Process{Label: r.process, Nonce: r.nonce, IsSuccessor: r.heartbeats.isSuccessor}
	}}
	// The members usually learn of a new incarnation within a second. The random phase spreads the heartbeats of
	// processes that have started together.
	sender.Start(r.heartbeats.scope, heartbeat.Interval/4+r.drawDuration(heartbeat.Interval))
}

func (r *Reconciler) stopHeartbeats() {
	if r.heartbeats.scope != nil {
		r.heartbeats.scope.Close()
	}
	r.heartbeats = heartbeatTask{}
}

// updateHeartbeats takes the incarnation that the log has under the label of the process, or nil.
func (r *Reconciler) updateHeartbeats(current *registry.Incarnation) {
	switch {
	case current == nil || current.Status != registry.Live:
		r.stopHeartbeats()
	case current.Nonce == r.nonce:
		r.heartbeats.isSuccessor = false
		r.startHeartbeats()
	case !r.heartbeats.isSuccessor:
		r.stopHeartbeats()
	}
}
