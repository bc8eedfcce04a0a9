package state

import (
	"iter"
	"slices"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/internal/state/trie"
)

// All sections of a service sort their leaves by the hash of the instance. Endpoints that leave in that order share their paths
// in each section, so a batch hashes few nodes however few endpoints its budget covers. See journal/work-per-batch.md.

// maxUnsortedCount registrations fit in about one batch whatever their leaves, so their order gains nothing.
const maxUnsortedCount = 48

// A sortedInstance has the nametrie.Key of an instance, and the key of its record.
type sortedInstance struct{ leafKey, instanceKey trie.Key }

func compareLeafKeys(a, b sortedInstance) int { return compareKeys(a.leafKey, b.leafKey) }

// listTurn returns the next registrationsPerTurn results of scanQueuedRegistrations. Keys also has the one after them, if it exists.
func (t *transaction) listTurn(update *queuedUpdate) (keys, instanceKeys []trie.Key) {
	for key, instanceKey := range t.scanQueuedRegistrations(update) {
		if keys = append(keys, key); len(keys) > registrationsPerTurn {
			break
		}
		instanceKeys = append(instanceKeys, instanceKey)
	}
	return keys, instanceKeys
}

// scanQueuedRegistrations yields the registrations that update has yet to visit, each as a value for update.First and the key of its instance.
func (t *transaction) scanQueuedRegistrations(update *queuedUpdate) iter.Seq2[trie.Key, trie.Key] {
	return func(yield func(trie.Key, trie.Key) bool) {
		if !update.IsInLeafOrder {
			for key, value := range t.records.ScanFrom(registry.GetRegistrationPrefix(update.Index), update.First) {
				if !yield(key, makeInstanceKey(decodeRecord[registry.Registration](value).Name)) {
					return
				}
			}
			return
		}
		sorted, isCached := t.indexes.sortedRegistrations[update.Index]
		if !isCached {
			sorted = t.sortRegistrations(update.Index)
			t.indexes.sortedRegistrations[update.Index] = sorted
		}
		start, _ := slices.BinarySearchFunc(sorted, sortedInstance{leafKey: update.First}, compareLeafKeys)
		for _, next := range sorted[start:] {
			if isCached {
				if _, found := t.records.Get(registry.MakeRegistrationKey(update.Index, next.instanceKey)); !found {
					continue
				}
			}
			if !yield(next.leafKey, next.instanceKey) {
				return
			}
		}
	}
}

// sortRegistrations returns those of the incarnation with index in the order of their leaves.
func (t *transaction) sortRegistrations(index uint32) (sorted []sortedInstance) {
	for _, value := range t.records.Scan(registry.GetRegistrationPrefix(index)) {
		name := decodeRecord[registry.Registration](value).Name
		sorted = append(sorted, sortedInstance{nametrie.Key(name), makeInstanceKey(name)})
	}
	slices.SortFunc(sorted, compareLeafKeys)
	return sorted
}

// sortLeases puts the keys of instances in the order of their leaves, from the state version on that ends them in steps.
func (t *transaction) sortLeases(keys []trie.Key) []trie.Key {
	if !t.rules.BoundsEndpointWork {
		return keys
	}
	sorted := make([]sortedInstance, len(keys))
	for index, key := range keys {
		target, _ := loadRecord[instance](t.records, key)
		sorted[index] = sortedInstance{nametrie.Key(target.Name), key}
	}
	slices.SortFunc(sorted, compareLeafKeys)
	for index := range sorted {
		keys[index] = sorted[index].instanceKey
	}
	return keys
}
