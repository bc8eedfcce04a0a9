package state

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/base/workcount"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/internal/state/trie"
)

// An adoption or a mark changes one record, and queues the incarnation. The end of each batch then updates the
// endpoints of a bounded number of queued registrations, so no request has a cost that grows with the fleet.

const (
	// endpointBudget bounds the registrations that one batch reads for the queue, and the leaves that countLeafCost
	// counts for them. The instance that exhausts it is completed.
	// An endpoint that leaves or rejoins its service costs statusChangeCost more. The leader spaces its proposals by up to
	// 60 ms, and one budget must take less, or requests wait for a full pipeline. See journal/region-loss.md.
	endpointBudget, statusChangeCost = 5376, 2
	// After registrationsPerTurn, an incarnation goes to the end of the queue, so a large one delays no other.
	registrationsPerTurn = 256
	// turnsPerScan elements of the queue are read at once.
	turnsPerScan = 512
	// A visit also reads the instance's other registrations, so the cost of a host's turns grows with the square of its processes. Once
	// it has read sharedReadsPerScan of those, its further turns of that scan only go to the end of the queue, for deferralCost each.
	sharedReadsPerScan, deferralCost = registrationsPerTurn, 1 + statusChangeCost
	// A host's turns of one batch take one opening from its rate for each costPerOpening, unless they follow a mark or undo one. So with the
	// default rate, its adoptions use about one budget a second.
	costPerOpening = 64
)

// A queueRun is what the turns of one batch share. No request runs between them.
type queueRun struct {
	// sharedReadCounts has, by host, the other registrations that the turns of this scan have read.
	sharedReadCounts map[string]int
	// visitedInstances has the keys of those that had several registrations. A second visit would change nothing.
	visitedInstances map[trie.Key]bool
	// requestedCosts has, by host, the cost of the turns of live incarnations, without that of a return from a mark.
	requestedCosts map[string]int
}

// A queuedUpdate record is an element of the queue.
type queuedUpdate struct {
	Index uint32
	// First is the lowest key of a registration that has yet to be visited. If IsInLeafOrder is set, that is the nametrie.Key of its instance.
	First         trie.Key
	IsInLeafOrder bool
}

func (u *queuedUpdate) Wire(c *wire.Codec) {
	wire.Uint32(c, &u.Index)
	c.Fixed(u.First[:])
	wire.Extension(c, &u.IsInLeafOrder, (*wire.Codec).Bool)
}

// makeQueueKey returns a key that sorts by position, and then by index.
func makeQueueKey(record *registry.Incarnation) trie.Key {
	key := kindQueuedUpdate.orderedKey(record.QueuePosition)
	binary.BigEndian.PutUint32(key[9:], record.Index)
	return key
}

// queueEndpoints schedules an update of all endpoints of record, which the caller then stores.
func (t *transaction) queueEndpoints(record *registry.Incarnation) {
	t.storeQueuedUpdate(record, &queuedUpdate{Index: record.Index})
}

func (t *transaction) storeQueuedUpdate(record *registry.Incarnation, update *queuedUpdate) {
	t.records.Delete(makeQueueKey(record))
	record.QueuePosition = t.getNextIndex()
	t.storeRecord(makeQueueKey(record), update)
}

func (t *transaction) requeueEndpoints(record *registry.Incarnation, update *queuedUpdate, first trie.Key) {
	t.storeQueuedUpdate(record, &queuedUpdate{record.Index, first, update.IsInLeafOrder})
	t.storeRecord(registry.MakeIncarnationKey(record.Index), record)
}

func (t *transaction) dequeueEndpoints(record *registry.Incarnation) {
	t.records.Delete(makeQueueKey(record))
	delete(t.indexes.sortedRegistrations, record.Index)
}

// HasQueuedEndpoints reports whether the next batch has endpoints to update, even if it has no request. A restored View
// omits the overdue leases, which the next batch finds again.
func (v *View) HasQueuedEndpoints() bool {
	return v.hasLapseBacklog || v.records.Count(kindQueuedUpdate.prefix())+v.records.Count(kindTransition.prefix())+v.records.Count(kindRevokedHost.prefix()) > 0
}

// updateQueuedEndpoints returns what remains of budget.
func (t *transaction) updateQueuedEndpoints(budget int) int {
	run := queueRun{map[string]int{}, map[trie.Key]bool{}, map[string]int{}}
	for budget > 0 {
		var updates []*queuedUpdate
		for _, value := range t.records.Scan(kindQueuedUpdate.prefix()) {
			if updates = append(updates, decodeRecord[queuedUpdate](value)); len(updates) == turnsPerScan {
				break
			}
		}
		if len(updates) == 0 {
			break
		}
		for clear(run.sharedReadCounts); len(updates) > 0 && budget > 0; updates = updates[1:] {
			record, _ := loadIncarnation(t.records, updates[0].Index)
			cost := t.runTurn(record, updates[0], budget, &run)
			if record.Status == registry.Live && t.rules.ChargesEndpointUpdates {
				run.requestedCosts[record.Host] += cost
			}
			budget -= cost
		}
	}
	for _, name := range slices.Sorted(maps.Keys(run.requestedCosts)) {
		t.chargeEndpointUpdates(name, run.requestedCosts[name]/costPerOpening)
	}
	return budget
}

// chargeEndpointUpdates takes openingCount openings from the rate of a host, which may then be in debt.
func (t *transaction) chargeEndpointUpdates(hostName string, openingCount int) {
	if openingCount == 0 {
		return
	}
	owner, _ := loadHost(t.records, hostName)
	interval := time.Minute / time.Duration(max(1, t.loadHostGrant(owner).OperationsPerMinute))
	owner.Openings.addDebt(t.seal.Age, time.Duration(openingCount)*interval)
	t.storeHost(owner)
}

// runTurn updates the endpoints of record from update.First on, and returns the part of budget that it has used.
func (t *transaction) runTurn(record *registry.Incarnation, update *queuedUpdate, budget int, run *queueRun) (cost int) {
	sharedReadCount := run.sharedReadCounts[record.Host]
	if sharedReadCount >= sharedReadsPerScan {
		return t.deferTurn(record, update, run)
	}
	keys, instanceKeys := t.listTurn(update)
	// A deferred turn costs too little for a sort.
	if update.First == (trie.Key{}) && len(keys) > maxUnsortedCount && record.Status == registry.Down && t.rules.BoundsEndpointWork {
		update.IsInLeafOrder = true
		keys, instanceKeys = t.listTurn(update)
	}
	owner, _ := loadHost(t.records, record.Host)
	visitedCount, rewrittenLeafCount := 0, 0
	for ; visitedCount < len(instanceKeys) && cost < budget && sharedReadCount < sharedReadsPerScan; visitedCount++ {
		if visitedCount%prefetchCount == 0 {
			buffer := t.indexes.prefetchKeys[:prefetchCount]
			t.records.PrefetchValues(buffer[:copy(buffer, instanceKeys[visitedCount:])])
		}
		if run.visitedInstances[instanceKeys[visitedCount]] {
			cost++
			continue
		}
		value, _ := t.records.Get(instanceKeys[visitedCount])
		target := decodeInstance(instanceKeys[visitedCount], value)
		otherCount := len(target.Registrations.listElements()) - 1
		if otherCount > 0 && t.rules.VisitsInstancesOncePerBatch {
			run.visitedInstances[instanceKeys[visitedCount]] = true
		}
		sharedReadCount += otherCount
		isReturn := target.IsHostDown && record.Status == registry.Live
		t.work = endpointWork{}
		visitCost := t.updateEndpoint(target, owner, record) + t.countLeafCost()
		if isReturn && t.rules.ChargesEndpointUpdates {
			run.requestedCosts[record.Host] -= visitCost
		}
		cost += visitCost
		rewrittenLeafCount += t.work.rewrittenLeafCount
	}
	if sharedReadCount > 0 {
		run.sharedReadCounts[record.Host] = sharedReadCount
	}
	t.updatedEndpointCount += visitedCount
	workcount.Add(workcount.EndpointUpdate, visitedCount)
	if visitedCount < len(keys) {
		t.requeueEndpoints(record, update, keys[visitedCount])
	} else {
		t.dequeueEndpoints(record)
	}
	if record.Status == registry.Live && !t.rules.BoundsEndpointWork { // the host has requested this turn
		t.chargeOperations(owner, rewrittenLeafCount)
	}
	return max(cost, 1)
}

// deferTurn moves record to the end of the queue, past the instances that the batch has visited. It returns its cost.
func (t *transaction) deferTurn(record *registry.Incarnation, update *queuedUpdate, run *queueRun) (cost int) {
	if !t.rules.VisitsInstancesOncePerBatch {
		t.requeueEndpoints(record, update, update.First)
		return deferralCost
	}
	for key, instanceKey := range t.scanQueuedRegistrations(update) {
		if cost == registrationsPerTurn || !run.visitedInstances[instanceKey] {
			t.requeueEndpoints(record, update, key)
			return cost + deferralCost
		}
		cost++
	}
	t.dequeueEndpoints(record)
	return cost + deferralCost
}

// updateEndpoint applies the status and rank of record to target, which it has registered. It returns its
// cost, without that of countLeafCost.
func (t *transaction) updateEndpoint(target *instance, owner *host, record *registry.Incarnation) int {
	previous, leases := *target, target.Registrations.listElements()
	if len(leases) > 1 {
		t.setRegistrations(target, owner, leases)
	} else if leases[0].hasAddress() { // it stays the endpoint, so no further record is read
		t.showEndpoint(target, owner, target.Address, target.Options, record.Status == registry.Down)
	}
	if target.Address != previous.Address || target.Options != previous.Options || target.IsHostDown != previous.IsHostDown || len(target.Registrations.listElements()) != len(leases) {
		t.storeInstance(target)
	}
	if target.Address != "" && target.IsHostDown != previous.IsHostDown {
		return len(leases) + statusChangeCost
	}
	return len(leases)
}
