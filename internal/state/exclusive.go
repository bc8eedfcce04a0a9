package state

import (
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
)

// checkExclusiveIssue refuses an instance that a command or another live process of the author's host has registered.
// It accepts a request that repeats the author's own registration, as after a restart or a lost receipt.
func (t *transaction) checkExclusiveIssue(r *leaseRequest) *schema.Refusal {
	target := r.target
	if !t.rules.HasExclusiveIssues {
		return schema.Refuse(schema.Conflict, "an exclusive Issue needs state version 5")
	}
	if r.isMove() {
		return nil
	}
	if r.incarnation != nil && target.findRegistration(r.incarnation) >= 0 {
		if ownAddress, _ := t.getOwnEndpoint(target, r.incarnation); ownAddress == r.address {
			return nil
		}
	}
	switch {
	case t.hasRegistration(target, registry.Live, r.incarnation):
		return schema.RefuseHeldInstance(target.Name, "another process of host %s: choose another ID, or end that process", target.Host)
	case target.Address != "" && !target.hasRegisteredAddress() && !target.IsHostDown:
		return schema.RefuseHeldInstance(target.Name, "a command, and already has the endpoint %s: choose another ID, or use `septet name deregister`", target.Address)
	default:
		return nil
	}
}
