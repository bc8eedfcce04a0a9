package state

import (
	"time"

	"github.com/lomafreight/septet/internal/state/trie"
)

// baseExpiryBudget bounds the records of each queue that an empty batch expires. Each entry of the
// batch adds two, so that expiry outpaces creation.
const baseExpiryBudget = 2048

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
	default:
		return noDeadline
	}
}

// expireRecords removes what the batch's age has passed, in the order of deadline and key.
func (t *transaction) expireRecords() {
	budget := baseExpiryBudget + 2*len(t.entries)
	t.expireRequests(budget)
	for budget > 0 {
		timer, found := t.indexes.popTimerBefore(t.seal.Age)
		if !found {
			return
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
		t.expireRecord(timer.key, value)
		budget--
	}
}

// expireRecord turns a lease into a tombstone, and deletes any other record.
func (t *transaction) expireRecord(key trie.Key, value []byte) {
	if recordKind(key[0]) == kindInstance {
		if record := decodeInstance(key, value); record.Host != "" {
			record.storedDeadline = noDeadline // its timer has just been removed
			t.releaseInstance(record)
			return
		}
	}
	t.records.Delete(key)
}

func (t *transaction) expireRequests(budget int) {
	var expired []trie.Key
	for key := range t.records.Scan(kindRequest.prefix()) {
		if len(expired) == budget || getKeyNumber(key) >= t.seal.Age.Milliseconds() {
			break
		}
		expired = append(expired, key)
	}
	for _, key := range expired {
		t.records.Delete(key)
	}
}
