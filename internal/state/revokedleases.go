package state

import (
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// The revocation of a host retires its key and lists its certificates at once. From state version 5, each batch ends
// a bounded number of its leases, and a revokedHost record exists until all have ended. See journal/work-per-batch.md.

const (
	// leaseEndCost is that of an endpoint that the queue of incarnations withdraws.
	leaseEndCost = 1 + statusChangeCost
	// revokedLeaseDelay is the RetryAfter of a request for the name or an instance of such a host.
	revokedLeaseDelay = 500 * time.Millisecond
)

type revokedHost struct{ Name string }

func (r *revokedHost) Wire(c *wire.Codec) { c.String(&r.Name, schema.MaxLabelLength) }

// endRevokedLeases ends those of the revoked host hostName, in key order, while the batch has budget for them.
func (t *transaction) endRevokedLeases(hostName string) {
	keys, isListed := t.indexes.revokedLeases[hostName]
	if !isListed {
		keys = t.indexes.listOwned(hostName)
	}
	for ; len(keys) > 0; keys = keys[1:] {
		value, found := t.records.Get(keys[0])
		if !found {
			continue
		}
		target := decodeInstance(keys[0], value)
		if target.Host != hostName {
			continue
		}
		if t.revokedLeaseCost >= endpointBudget && t.rules.BoundsEndpointWork {
			t.indexes.revokedLeases[hostName] = keys
			t.storeRecord(kindRevokedHost.nameKey(hostName), &revokedHost{hostName})
			return
		}
		t.work = endpointWork{}
		t.endLease(target)
		t.updatedEndpointCount++
		t.revokedLeaseCost += leaseEndCost + t.countLeafCost()
	}
	delete(t.indexes.revokedLeases, hostName)
	if t.isEndingLeases(hostName) {
		t.records.Delete(kindRevokedHost.nameKey(hostName))
	}
}

// continueRevocations spends the budget that the requests of the batch have left, in the order of the records.
func (t *transaction) continueRevocations() {
	for start := kindRevokedHost.prefix().First(); t.revokedLeaseCost < endpointBudget; {
		var next *revokedHost
		for key, value := range t.records.ScanFrom(kindRevokedHost.prefix(), start) {
			start, next = key, decodeRecord[revokedHost](value)
			break
		}
		if next == nil {
			return
		}
		t.endRevokedLeases(next.Name)
	}
}

func (t *transaction) isEndingLeases(hostName string) bool {
	_, found := t.records.Get(kindRevokedHost.nameKey(hostName))
	return found
}

// checkLeasesHaveEnded delays a request for the name or an instance of the revoked host hostName.
func (t *transaction) checkLeasesHaveEnded(hostName string) *schema.Refusal {
	if !t.isEndingLeases(hostName) {
		return nil
	}
	return refuseQuota(revokedLeaseDelay, "host %s has been revoked, and the cluster is still ending its leases", hostName)
}
