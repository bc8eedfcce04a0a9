package state

import (
	"time"

	"github.com/lomafreight/septet/schema"
)

// An instance moves when another host requests it while its holder is down. See journal/instance-moves.md.

// findMoveMark returns the log index of the mark that lets author take target from another host, or 0 if none does.
func (t *transaction) findMoveMark(target *instance, author *host) int64 {
	if !t.rules.HasIncarnations || target.Host == "" || target.Host == author.Name {
		return 0
	}
	holder, _ := loadHost(t.records, target.Host)
	switch leases := target.Registrations.listElements(); {
	case holder.Revoked || holder.LiveCount > 0 || holder.hasLiveSender():
		return 0
	case holder.isDown():
		return holder.MarkIndex
	case len(leases) > 0:
		registrant, _ := loadIncarnation(t.records, leases[0].Index)
		return registrant.EndIndex
	case target.IsHostDown: // the endpoint is of state version 3
		return holder.getDownIndex(target.Options.Sender)
	default:
		return 0
	}
}

// evictHolder ends the lease of target, and revokes its certificates, since the holder may only be cut off.
// A holder that has released target and leased it again may still use a certificate of the earlier lease.
func (t *transaction) evictHolder(target *instance) {
	for _, certificate := range t.listCertificates(target) {
		if target.belongsToLease(certificate) || t.rules.MoveRevokesReleasedCertificates {
			t.revokeCertificate(certificate)
		}
	}
	t.endLease(target)
}

func (t *transaction) refuseHeldInstance(target *instance) *schema.Refusal {
	var move string
	if t.rules.HasIncarnations {
		move = ", or until the cluster has marked every process of that host down"
	}
	return schema.RefuseHeldInstance(target.Name, "host %s for another %v unless that renews it%s: an operator can free it now with `septet instance release %s --instance %s`",
		target.Host, max(target.LeaseEnd-t.seal.Age, 0).Round(time.Second), move, target.Name.Service, target.Name.Instance)
}
