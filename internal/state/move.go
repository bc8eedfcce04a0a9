package state

import (
	"time"

	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
)

// An instance moves when another host requests it while its holder is down. See journal/instance-moves.md.

// canMove reports whether author may take target from another host.
func (t *transaction) canMove(target *instance, author *host) bool {
	if !t.rules.HasIncarnations || target.Host == "" || target.Host == author.Name {
		return false
	}
	holder, _ := loadHost(t.records, target.Host)
	if holder.LiveCount > 0 || holder.hasLiveSender() {
		return false
	}
	return holder.isDown() || holder.hasMarkedSender() || t.hasRegistration(target, registry.Down, nil)
}

// evictHolder ends the lease of target, and revokes its certificates, since the holder may only be cut off.
func (t *transaction) evictHolder(target *instance) {
	t.revokeCertificates(t.listLeaseCertificates(target))
	t.endLease(target)
}

func (t *transaction) refuseHeldInstance(target *instance) *schema.Refusal {
	var move string
	if t.rules.HasIncarnations {
		move = ", or until the cluster has marked every process of that host down"
	}
	return schema.Refuse(schema.Conflict, "instance %s belongs to host %s for another %v unless that renews it%s: an operator can free it now with `septet instance release %s --instance %s`",
		target.Name, target.Host, max(target.LeaseEnd-t.seal.Age, 0).Round(time.Second), move, target.Name.Service, target.Name.Instance)
}
