package state

import (
	"time"

	"github.com/lomafreight/septet/internal/state/trie"
)

// baseExpiryBudget bounds the records of each queue that an empty batch expires. Each entry of the
// batch adds two, so that expiry outpaces creation.
const baseExpiryBudget = 2048

// baseExpiryLeafBudget bounds, from state version 5 on, the sum of countLeafCost over the expiries of an empty batch.
// Each leaf that its requests have added to the endpoints adds two.
const baseExpiryLeafBudget = 8 * baseExpiryBudget

// loadDeadline returns the log age after which a record expires.
func loadDeadline(key trie.Key, value []byte) time.Duration {
	switch recordKind(key[0]) {
	case kindInstance:
		return decodeRecord[instance](value).getDeadline()
	case kindCertificatePage:
		return decodeRecord[certificatePage](value).getDeadline()
	case kindToken:
		return decodeRecord[token](value).getDeadline()
	case kindHost:
		return decodeRecord[host](value).getDeadline()
	case kindPrincipal:
		return decodeRecord[principal](value).getDeadline()
	case kindKeyActivity:
		return decodeRecord[keyActivity](value).getDeadline()
	case kindAbsenceNotice:
		return decodeRecord[absenceNotice](value).getDeadline()
	default:
		return noDeadline
	}
}

// expireRecords removes what the batch's age has passed, in the order of deadline and key.
func (t *transaction) expireRecords() {
	budget := baseExpiryBudget + 2*len(t.entries)
	t.expireRequests(budget)
	if t.rules.ExpiresHosts {
		t.indexes.resumeDeferredTimers()
	}
	leafBudget := baseExpiryLeafBudget + 2*max(t.addedLeafCount, 0)
	for budget > 0 && (leafBudget > 0 || !t.rules.BoundsEndpointWork) {
		timer, found := t.indexes.popTimerBefore(t.seal.Age)
		if !found {
			return
		}
		if !t.rules.ExpiresHosts && recordKind(timer.key[0]) == kindHost {
			t.indexes.deferred = append(t.indexes.deferred, timer)
			continue
		}
		value, found := t.records.Get(timer.key)
		if !found {
			continue
		}
		// A stale timer costs no budget, since a restored Machine does not have it.
		if deadline := loadDeadline(timer.key, value); deadline != timer.deadline {
			t.indexes.addTimer(deadline, timer.key)
			continue
		}
		t.work = endpointWork{}
		t.expireRecord(timer.key, value)
		leafBudget -= t.countLeafCost()
		budget--
	}
	t.hasLapseBacklog = leafBudget <= 0 && t.rules.BoundsEndpointWork
}

// expireRecord deletes a record whose deadline has passed, or gives it a later deadline.
func (t *transaction) expireRecord(key trie.Key, value []byte) {
	switch recordKind(key[0]) {
	case kindInstance:
		t.expireInstance(decodeInstance(key, value))
	case kindHost:
		record := decodeRecord[host](value)
		record.recordKey = key
		t.expireHost(record)
	case kindPrincipal, kindToken:
		t.expireKeyRecord(key)
	case kindCertificatePage:
		t.expirePage(key, decodeRecord[certificatePage](value))
	default:
		t.records.Delete(key)
	}
}

// expireInstance deletes lapsed registrations, or turns a lease into a tombstone. It deletes a tombstone, unless that blocks an enrolled host.
func (t *transaction) expireInstance(record *instance) {
	record.storedDeadline = noDeadline // its timer has just been removed
	switch {
	case record.Host != "" && record.LeaseEnd >= t.seal.Age:
		t.dropRegistrations(record, nil, func(lease registrationLease) bool { return lease.End < t.seal.Age })
		t.storeInstance(record)
	case record.Host != "":
		t.retainLapsedCertificates(record)
		t.endLease(record)
	case record.Revoked && t.hasEnrolledLastHost(record):
		record.TombstoneEnd = t.seal.Age + enrolmentCheckInterval
		t.storeInstance(record)
	default:
		if t.rules.SurvivesClockCorrections {
			t.pageUnexpiredCertificates(record)
		}
		t.records.Delete(record.key)
	}
}

func (t *transaction) expireRequests(budget int) {
	var expired []trie.Key
	minExpiry := t.seal.Age.Milliseconds() // no later batch stores an earlier one
	for key := range t.records.ScanFrom(kindRequest.prefix(), kindRequest.orderedKey(t.indexes.minRequestExpiry)) {
		if len(expired) == budget || getKeyNumber(key) >= minExpiry {
			minExpiry = min(minExpiry, getKeyNumber(key))
			break
		}
		expired = append(expired, key)
	}
	t.indexes.minRequestExpiry = minExpiry
	for _, key := range expired {
		t.records.Delete(key)
	}
}
