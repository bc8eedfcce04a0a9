package state

import (
	"hash/maphash"
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// familyCounts counts endpoints by address family.
type familyCounts struct{ ipv4, ipv6 uint32 }

func (c familyCounts) getTotal() int { return int(c.ipv4 + c.ipv6) }

func (c *familyCounts) Wire(codec *wire.Codec) {
	wire.Uint32(codec, &c.ipv4)
	wire.Uint32(codec, &c.ipv6)
}

// addAddress adds count, which may be negative, to the family of address.
func (c *familyCounts) addAddress(address string, count int32) {
	if strings.HasPrefix(address, "[") {
		c.ipv6 += uint32(count)
	} else {
		c.ipv4 += uint32(count)
	}
}

// endpointCounts counts the endpoints of one service that have each status.
type endpointCounts [statusCount]familyCounts

// addEndpoint adds count times the endpoint of target, if it has one under name.
func (c *endpointCounts) addEndpoint(name string, target *instance, count int32) {
	if target.hasEndpointUnder(name) {
		c[target.getStatus()].addAddress(target.Address, count)
	}
}

func (c *endpointCounts) getTotal() (total int) {
	for _, counts := range c {
		total += counts.getTotal()
	}
	return total
}

type indexedService struct {
	counts endpointCounts
	// keys are those of the instances with an endpoint.
	keys keyList
}

// sortedKeys has the keys of a service's instances by their status.
type sortedKeys [statusCount]sortedKeySet

// A service with fewer than minCachedKeyCount endpoints is sorted at each use.
const minCachedKeyCount = 128

// A nameDigest stands for a name in a map without pointers, which Go's collector does not scan. Its seeds are
// secret, so two of n names collide with a probability of n^2 / 2^129.
type nameDigest [2]uint64

var nameSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func hashName(name string) nameDigest {
	return nameDigest{maphash.String(nameSeeds[0], name), maphash.String(nameSeeds[1], name)}
}

// A serviceChange sets the counts of a service. The instance gains or loses each status whose count changes.
type serviceChange struct {
	service  string
	instance trie.Key
	counts   endpointCounts
}

// A serviceIndex is the part of the indexes that describes each service with an endpoint. An alias
// is indexed as a service whose name has schema.AliasPrefix.
type serviceIndex struct {
	byDigest map[nameDigest]indexedService
	keys     keyStore
	// sorted caches the results of getSortedKeys. Few services need that, and it makes each of their changes slower.
	sorted        map[nameDigest]*sortedKeys
	endpointCount int
	// changes, applied in reverse, undo the current transaction.
	changes []serviceChange
	// isChanging is set if an endpoint has changed since the last prefetch. A renewal reads no service.
	isChanging bool
}

func (x *serviceIndex) getService(name string) indexedService { return x.byDigest[hashName(name)] }

// addRestored indexes a record of a restored state.
func (x *serviceIndex) addRestored(key trie.Key, record *instance) {
	if record.Address != "" {
		record.key = key
		for _, name := range listChangedNames(new(instance), record) {
			x.replaceEndpoint(name, new(instance), record)
		}
	}
}

// replaceEndpoint indexes the change of one instance under name, and returns the counts of name.
func (x *serviceIndex) replaceEndpoint(name string, previous, next *instance) (before, after endpointCounts) {
	service := x.getService(name)
	before, after = service.counts, service.counts
	after.addEndpoint(name, previous, -1)
	after.addEndpoint(name, next, 1)
	x.applyChange(service, &serviceChange{name, next.key, after})
	x.changes, x.isChanging = append(x.changes, serviceChange{name, next.key, before}), true
	return before, after
}

func (x *serviceIndex) applyChange(service indexedService, change *serviceChange) {
	digest, previous, next := hashName(change.service), statusAbsent, statusAbsent
	for status := range statusCount {
		if gain := change.counts[status].getTotal() - service.counts[status].getTotal(); gain < 0 {
			previous = status
		} else if gain > 0 {
			next = status
		}
	}
	if previous != next {
		x.keys.update(&service.keys, &change.instance, previous, next)
		x.updateSortedKeys(digest, change, previous, next)
	}
	if !strings.HasPrefix(change.service, schema.AliasPrefix) {
		x.endpointCount += change.counts.getTotal() - service.counts.getTotal()
	}
	if service.counts = change.counts; service.counts.getTotal() == 0 {
		delete(x.byDigest, digest)
	} else {
		x.byDigest[digest] = service
	}
}

func (x *serviceIndex) updateSortedKeys(digest nameDigest, change *serviceChange, previous, next endpointStatus) {
	keys := x.sorted[digest]
	if keys == nil {
		return
	}
	if total := change.counts.getTotal(); total < minCachedKeyCount || total == change.counts[statusUp].getTotal() {
		delete(x.sorted, digest)
		return
	}
	if previous != statusAbsent {
		keys[previous].removeKey(change.instance)
	}
	if next != statusAbsent {
		keys[next].addKey(change.instance)
	}
}

// getSortedKeys returns those of name. The next change invalidates the result.
func (x *serviceIndex) getSortedKeys(name string) *sortedKeys {
	digest := hashName(name)
	if keys := x.sorted[digest]; keys != nil {
		return keys
	}
	keys, list := new(sortedKeys), x.byDigest[digest].keys
	for status, group := range x.keys.listByStatus(list) {
		keys[status] = slices.Collect(slices.Chunk(group, maxSortedBlockLength))
	}
	if list.keyCount >= minCachedKeyCount {
		x.sorted[digest] = keys
	}
	return keys
}

// listNames returns the services and aliases for whose counts isSelected holds, in any order.
func (x *serviceIndex) listNames(records recordSource, isSelected func(*endpointCounts) bool) (names []string) {
	for digest, service := range x.byDigest {
		if isSelected(&service.counts) {
			record, _ := loadRecord[instance](records, x.keys.listKeys(service.keys)[0])
			names = append(names, slices.DeleteFunc(listChangedNames(new(instance), record), func(name string) bool { return hashName(name) != digest })...)
		}
	}
	return names
}

func (x *serviceIndex) rollBack() {
	for _, change := range slices.Backward(x.changes) {
		x.applyChange(x.getService(change.service), &change)
	}
}
