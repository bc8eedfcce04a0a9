package peers

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// rotationGracePeriod is how long a running replica accepts the transport certificates that a peer's retired
// signing key requested. The peer renews meanwhile, so no connection is lost. It is local time, because
// the holder of such a certificate may be able to stop the log's.
const rotationGracePeriod = 10 * time.Second

// IsRequestedByRetiredKey reports whether member has changed its signing key since the entry at index.
func IsRequestedByRetiredKey(chain *verify.Chain, member schema.MemberID, index int64) bool {
	current, requesters := chain.Latest().ByID(member), chain.Genesis().Membership()
	for _, link := range slices.Backward(chain.LinksFrom(0)) {
		if link.GetStartSize() <= index {
			requesters = &link.Next
			break
		}
	}
	return current == nil || requesters.ByKey(current.SigningKey) == nil
}

// setMember updates a peer's record, and starts the grace period if its signing key has changed.
func (t *Table) setMember(entry *Peer, member schema.Member) {
	if entry.ID != 0 && entry.SigningKey != member.SigningKey {
		entry.gracePeriodCount++
		t.Scheduler.After(rotationGracePeriod, func() {
			entry.gracePeriodCount--
			t.Update()
		})
	}
	entry.Member, entry.addresses = member, t.listAddresses(member)
}

// listTransportKeys returns the keys with which a peer may use the normal channel.
func (t *Table) listTransportKeys(entry *Peer) (keys []schema.PublicKey) {
	for _, certificate := range t.Executor.GetView().TransportCertificates(entry.ID) {
		if entry.gracePeriodCount > 0 || !IsRequestedByRetiredKey(t.GetChain(), entry.ID, certificate.Index) {
			keys = append(keys, certificate.Key)
		}
	}
	return keys
}
