package state

import (
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// The revocation of a host retires its key and lists its certificates at once. From state version 5, each batch ends
// a part of its leases, and a revokedHost record exists until all have ended. See journal/work-per-batch.md.

const (
	// leaseEndCost is that of an endpoint that the queue of incarnations withdraws.
	leaseEndCost = 1 + statusChangeCost
	// After maxRevocationSteps batches a revoked host has no endpoint, whatever the budget. Only operators cause that work.
	maxRevocationSteps = 16
	// revokedLeaseDelay is the RetryAfter of a request for the name or an instance of such a host.
	revokedLeaseDelay = 500 * time.Millisecond
)

type revokedHost struct {
	Name string
	// MinLeaseCount is the least number of leases that the end of each batch ends.
	MinLeaseCount uint32
}

func (r *revokedHost) Wire(c *wire.Codec) {
	c.String(&r.Name, schema.MaxLabelLength)
	wire.Uint32(c, &r.MinLeaseCount)
}

// endRevokedLeases ends minCount of the revoked host hostName, in the order of sortLeases, and more while the batch has budget for them.
func (t *transaction) endRevokedLeases(hostName string, minCount int) {
	keys, isListed := t.indexes.revokedLeases[hostName]
	if !isListed {
		keys = t.sortLeases(t.indexes.listOwned(hostName))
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
		if minCount <= 0 && t.revokedLeaseCost >= endpointBudget && t.rules.BoundsEndpointWork {
			t.indexes.revokedLeases[hostName] = keys
			if !t.isEndingLeases(hostName) {
				leaseCount := t.loadHolder(target).InstanceCount
				t.storeRecord(kindRevokedHost.nameKey(hostName), &revokedHost{hostName, (leaseCount + maxRevocationSteps - 1) / maxRevocationSteps})
			}
			return
		}
		t.work = endpointWork{}
		t.endLease(target)
		minCount--
		t.updatedEndpointCount++
		t.revokedLeaseCost += leaseEndCost + t.countLeafCost()
	}
	delete(t.indexes.revokedLeases, hostName)
	if t.isEndingLeases(hostName) {
		t.records.Delete(kindRevokedHost.nameKey(hostName))
	}
}

// continueRevocations gives each revoked host a step, in the order of the records.
func (t *transaction) continueRevocations() {
	var hosts []*revokedHost
	for _, value := range t.records.Scan(kindRevokedHost.prefix()) {
		hosts = append(hosts, decodeRecord[revokedHost](value))
	}
	for _, revoked := range hosts {
		t.endRevokedLeases(revoked.Name, int(revoked.MinLeaseCount))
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
