package state

import (
	"hash/maphash"
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// familyCounts counts endpoints by address family.
type familyCounts struct{ ipv4, ipv6 int32 }

func (c familyCounts) getTotal() int { return int(c.ipv4 + c.ipv6) }

// endpointCounts counts the endpoints of one service that have each status.
type endpointCounts [statusCount]familyCounts

// addEndpoint adds count times the endpoint of target, if it has one under name.
func (c *endpointCounts) addEndpoint(name string, target *instance, count int32) {
	switch {
	case !target.hasEndpointUnder(name):
	case strings.HasPrefix(target.Address, "["):
		c[target.getStatus()].ipv6 += count
	default:
		c[target.getStatus()].ipv4 += count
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

// A nameDigest stands for a name in a map without pointers, which Go's collector does not scan. Its seeds are
// secret, so two of n names collide with a probability of n^2 / 2^129.
type nameDigest [2]uint64

var nameSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func hashName(name string) nameDigest {
	return nameDigest{maphash.String(nameSeeds[0], name), maphash.String(nameSeeds[1], name)}
}

// A serviceChange sets the counts of a service. If their total changes, the instance gains or loses its endpoint.
type serviceChange struct {
	service  string
	instance trie.Key
	counts   endpointCounts
}

// A serviceIndex is the part of the indexes that describes each service with an endpoint. An alias
// is indexed as a service whose name has schema.AliasPrefix.
type serviceIndex struct {
	byDigest      map[nameDigest]indexedService
	keys          keyStore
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
	gain := change.counts.getTotal() - service.counts.getTotal()
	if gain != 0 {
		x.keys.update(&service.keys, &change.instance, gain < 0)
	}
	if !strings.HasPrefix(change.service, schema.AliasPrefix) {
		x.endpointCount += gain
	}
	if service.counts = change.counts; service.keys.head == 0 {
		delete(x.byDigest, hashName(change.service))
	} else {
		x.byDigest[hashName(change.service)] = service
	}
}

// listInstances returns the stored instances of service that have an endpoint, in key order.
func (x *serviceIndex) listInstances(records recordStore, service string) (instances []*instance) {
	keys := x.keys.listKeys(x.getService(service).keys)
	for index, key := range keys {
		if index%prefetchCount == 0 {
			records.PrefetchValues(slices.Clone(keys[index:min(index+prefetchCount, len(keys))]))
		}
		if value, found := records.Get(key); found {
			instances = append(instances, decodeInstance(key, value))
		}
	}
	return slices.DeleteFunc(instances, func(record *instance) bool { return !record.hasEndpointUnder(service) })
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
