package state

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/internal/state/trie"
)

// The state holds many facts twice, and execution trusts that the copies agree. If they did not, every replica and auditor would
// derive the same wrong answer, so only these checks can notice. See journal/state-invariants.md.

// maxViolationCount bounds the length of the error.
const maxViolationCount = 10

// An invariantChecker holds the decoded records of one View.
type invariantChecker struct {
	view         *View
	hosts        map[string]*host
	instances    map[trie.Key]*instance
	incarnations map[uint32]*registry.Incarnation
	// indexes are those that a restore would build.
	indexes    *indexes
	violations []error
}

// CheckInvariants compares the records with each other, and with the name trie, the CRL, the indexes and the caches. It is for
// tests, and reads the whole state. While a batch has run and is not sealed, it skips the indexes and caches, which are ahead.
// It must not overlap any other method.
func (m *Machine) CheckInvariants() error {
	c := &invariantChecker{
		view: m.view, indexes: newIndexes(),
		hosts: map[string]*host{}, instances: map[trie.Key]*instance{}, incarnations: map[uint32]*registry.Incarnation{},
	}
	c.indexes.age = noDeadline // Each timer is then at its deadline.
	if err := c.decodeRecords(); err != nil {
		return err
	}
	c.checkHosts()
	c.checkInstances()
	c.checkIncarnations()
	c.checkIndexBlocks()
	c.checkPublication()
	c.checkTransitions()
	c.checkNames()
	if len(m.recent) == 0 || m.recent[len(m.recent)-1].sealedView.Load() != nil {
		c.checkIndexes(m.indexes)
		c.checkCaches(m.indexes.recordCache)
	}
	if len(c.violations) > 0 {
		return fmt.Errorf("the state of log size %d is inconsistent: %w", m.view.logSize, errors.Join(c.violations...))
	}
	return nil
}

// require records a violation unless holds.
func (c *invariantChecker) require(holds bool, format string, arguments ...any) {
	if !holds && len(c.violations) < maxViolationCount {
		c.violations = append(c.violations, fmt.Errorf(format, arguments...))
	}
}

// isStored reports whether the record at key is the encoding of record.
func (c *invariantChecker) isStored(key trie.Key, record wire.Message) bool {
	value, found := c.view.records.Get(key)
	return found && bytes.Equal(value, wire.Marshal(record))
}

func (c *invariantChecker) countRecords(kind recordKind) int {
	return c.view.records.Count(kind.prefix())
}

func (c *invariantChecker) decodeRecords() error {
	var chunk provenChunk
	for key, value := range c.view.records.All() {
		if err := chunk.decodeLeaf(partRecords, key, value); err != nil {
			return fmt.Errorf("record %x: %w", key, err)
		}
		if recordKind(key[0]) == kindIncarnation {
			record := decodeRecord[registry.Incarnation](value)
			c.require(key == registry.MakeIncarnationKey(record.Index), "incarnation %d is not at the key of its index %d", record.ID, record.Index)
			c.incarnations[record.Index] = record
		}
	}
	c.indexes.addRecords(chunk.records)
	for _, restored := range chunk.records {
		switch record := restored.record.(type) {
		case *host:
			c.require(restored.key == kindHost.nameKey(record.Name), "host %s is not at the key of its name", record.Name)
			c.hosts[record.Name] = record
		case *instance:
			c.require(restored.key == makeInstanceKey(record.Name), "instance %s is not at the key of its name", record.Name)
			record.key = restored.key
			c.instances[restored.key] = record
		}
	}
	c.require(c.isStored(clusterKey, c.view.cluster), "the decoded cluster record differs from the stored one")
	c.require(c.isStored(ceremonyKey, c.view.ceremony), "the decoded ceremony record differs from the stored one")
	return c.view.checkCluster()
}

func (c *invariantChecker) checkHosts() {
	liveCounts := map[string]uint32{}
	for _, record := range c.incarnations {
		if record.Status == registry.Live {
			liveCounts[record.Host]++
		}
	}
	enrolledCount := 0
	for name, record := range c.hosts {
		leaseCount := len(c.indexes.listOwned(name))
		c.require(int(record.InstanceCount) == leaseCount, "host %s has InstanceCount %d and %d leases", name, record.InstanceCount, leaseCount)
		c.require(record.LiveCount == liveCounts[name], "host %s has LiveCount %d and %d live incarnations", name, record.LiveCount, liveCounts[name])
		if record.Revoked {
			_, isEndingLeases := c.view.records.Get(kindRevokedHost.nameKey(name))
			c.require((leaseCount == 0 || isEndingLeases) && record.LiveCount == 0, "revoked host %s has a lease or a live incarnation", name)
			continue
		}
		enrolledCount++
		owner := loadPrincipal(c.view.records, record.Key)
		c.require(owner.Role == roleHost && owner.Name == name, "the key of host %s has role %d and name %q", name, owner.Role, owner.Name)
		_, hasGroup := loadGroup(c.view.records, record.Group)
		c.require(hasGroup, "group %s of host %s has no record", record.Group, name)
	}
	keyCount := 0
	for _, value := range c.view.records.Subtree(kindPrincipal.prefix()).All() {
		if decodeRecord[principal](value).Role == roleHost {
			keyCount++
		}
	}
	c.require(keyCount == enrolledCount, "%d keys have the role of a host, and %d hosts are enrolled", keyCount, enrolledCount)
}

func (c *invariantChecker) checkInstances() {
	registrationCount, relayCount := 0, 0
	for _, record := range c.instances {
		leases := record.Registrations.listElements()
		if record.Host == "" {
			c.require(record.Address == "" && len(leases) == 0, "tombstone %s has an endpoint or a registration", record.Name)
			continue
		}
		c.require(c.hosts[record.Host] != nil, "host %s of instance %s has no record", record.Host, record.Name)
		for _, lease := range leases {
			c.checkRegistration(record, lease)
		}
		registrationCount += len(leases)
		if nametrie.IsRelayService(record.Name.Service) && record.Address != "" {
			relayCount++
			c.require(c.isStored(kindRelay.nameKey(record.Name.String()), &record.Name), "relay %s has no relay record", record.Name)
		}
		if record.hasRegisteredAddress() {
			c.checkShownRegistration(record)
		}
	}
	c.require(c.countRecords(kindRegistration) == registrationCount, "%d registrations are stored, and the instances name %d", c.countRecords(kindRegistration), registrationCount)
	c.require(c.countRecords(kindRelay) == relayCount, "%d relay records are stored, and %d relays have an endpoint", c.countRecords(kindRelay), relayCount)
}

func (c *invariantChecker) loadRegistration(target *instance, index uint32) (*registry.Registration, bool) {
	return loadRecord[registry.Registration](c.view.records, registry.MakeRegistrationKey(index, target.key))
}

func (c *invariantChecker) checkRegistration(target *instance, lease registrationLease) {
	owner := c.incarnations[lease.Index]
	c.require(owner != nil && owner.Host == target.Host, "instance %s has a registration of index %d, which is no incarnation of its host", target.Name, lease.Index)
	c.require(lease.End <= target.LeaseEnd, "a registration of instance %s ends at %v, after the lease at %v", target.Name, lease.End, target.LeaseEnd)
	registration, found := c.loadRegistration(target, lease.Index)
	c.require(found && registration.Name == target.Name, "instance %s lacks the registration record of index %d", target.Name, lease.Index)
	isUnhealthy := registration.Options.Get().IsUnhealthy
	c.require(lease.hasAddress() == (registration.Address != "") && isUnhealthy == (lease.Kind == unhealthyAddress),
		"a registration of instance %s has kind %d, address %q and IsUnhealthy %t", target.Name, lease.Kind, registration.Address, isUnhealthy)
}

// checkShownRegistration requires that the endpoint of target is its preferred registration, unless an update is queued.
func (c *invariantChecker) checkShownRegistration(target *instance) {
	var candidates []candidate
	for _, lease := range target.Registrations.listElements() {
		owner := c.incarnations[lease.Index]
		if owner == nil {
			return
		}
		if _, isQueued := c.view.records.Get(makeQueueKey(owner)); isQueued {
			return
		}
		candidates = append(candidates, candidate{lease, owner})
	}
	best := slices.MaxFunc(candidates, compareCandidates)
	expected, _ := c.loadRegistration(target, best.Index)
	isDown := best.incarnation.Status == registry.Down
	c.require(target.Address == expected.Address && target.Options.Equal(expected.Options) && target.IsHostDown == isDown,
		"instance %s shows address %q with IsHostDown %t, expected %q with %t and the options of incarnation %d",
		target.Name, target.Address, target.IsHostDown, expected.Address, isDown, best.incarnation.ID)
}

func (c *invariantChecker) checkIncarnations() {
	for index, record := range c.incarnations {
		owner, reference := c.hosts[record.Host], &registry.Reference{Index: index}
		c.require(owner != nil && owner.Key == record.HostKey && owner.Datacenter == record.Datacenter, "incarnation %d differs from its host %s in key or datacenter", record.ID, record.Host)
		c.require(c.isStored(makeIncarnationIDKey(record.ID), reference) && c.isStored(registry.MakeProcessKey(record.HostKey, record.Process), reference),
			"the ID or the process name of incarnation %d does not refer to it", record.ID)
		c.require(record.Status == registry.Live || c.view.records.Count(registry.GetRegistrationPrefix(index)) > 0, "incarnation %d is down, and has no registration", record.ID)
	}
	for _, kind := range []recordKind{kindProcess, kindIncarnationID} {
		c.require(c.countRecords(kind) == len(c.incarnations), "%d references of kind %d are stored for %d incarnations", c.countRecords(kind), kind, len(c.incarnations))
	}
	for key, value := range c.view.records.Subtree(kindQueuedUpdate.prefix()).All() {
		index := decodeRecord[queuedUpdate](value).Index
		c.require(c.incarnations[index] != nil && makeQueueKey(c.incarnations[index]) == key, "the queued update of index %d is not that of an incarnation", index)
	}
}

// checkIndexBlocks requires that each allocated index is either free or an incarnation's.
func (c *invariantChecker) checkIndexBlocks() {
	blockCount, _ := loadRecord[registry.Reference](c.view.records, blockCountKey)
	usedCount := 0
	for number := range blockCount.Index {
		block, _ := loadRecord[indexBlock](c.view.records, makeBlockKey(number))
		for offset := range uint32(indexesPerBlock) {
			index, isUsed := number*indexesPerBlock+offset, block.FreeMask&(1<<offset) == 0
			c.require(isUsed == (c.incarnations[index] != nil), "the use of index %d in its block is %t, which differs from the incarnations", index, isUsed)
			if isUsed {
				usedCount++
			}
		}
	}
	c.require(usedCount == len(c.incarnations), "%d indexes are allocated for %d incarnations", usedCount, len(c.incarnations))
}

// checkPublication derives the CRLs from the revocation records, as a restore does.
func (c *invariantChecker) checkPublication() {
	expected, err := c.view.deriveLatestPublication()
	actual := c.view.publication
	if err != nil || expected == nil || actual == nil {
		c.require(err == nil && expected == actual, "only one of the View and its cluster record has a CRL, or deriving it fails with %v", err)
		return
	}
	isSameList := func(a, b PublishedList) bool { return a.LoggedRevocationList == b.LoggedRevocationList }
	c.require(actual.Index == expected.Index && actual.BundleHash == expected.BundleHash && slices.EqualFunc(actual.Lists, expected.Lists, isSameList),
		"publication %d differs from that of the revocation records and the roots", actual.Index)
}

func (c *invariantChecker) checkIndexes(actual *indexes) {
	c.require(len(actual.owned) == len(c.indexes.owned), "the index has the instances of %d hosts, expected %d", len(actual.owned), len(c.indexes.owned))
	for digest, list := range c.indexes.owned {
		keys := c.indexes.ownedKeys.listKeys(list)
		first, _ := loadRecord[instance](c.view.records, keys[0])
		c.require(slices.Equal(actual.ownedKeys.listKeys(actual.owned[digest]), keys), "the indexed instances of host %s differ from its leases", first.Host)
	}
	isSameService := func(a, b indexedService) bool {
		return a.counts == b.counts && slices.Equal(actual.services.keys.listKeys(a.keys), c.indexes.services.keys.listKeys(b.keys))
	}
	c.require(maps.EqualFunc(actual.services.byDigest, c.indexes.services.byDigest, isSameService), "the service index differs from the instances")
	for digest, sorted := range actual.services.sorted {
		for status, expected := range actual.services.keys.listByStatus(actual.services.byDigest[digest].keys) {
			c.require(slices.Equal(slices.Concat(sorted[status]...), expected), "the sorted keys of status %d differ from the service index", status)
		}
	}
	expectedCount := c.indexes.services.endpointCount
	c.require(actual.services.endpointCount == expectedCount && c.view.endpointCount == expectedCount,
		"the index counts %d endpoints and the View %d, expected %d", actual.services.endpointCount, c.view.endpointCount, expectedCount)

	timers, earliest := slices.Collect(actual.timers.all()), map[trie.Key]*timer{}
	for i := range actual.deferred {
		timers = append(timers, &actual.deferred[i])
	}
	for _, element := range timers {
		if earliest[element.key] == nil || element.isBefore(earliest[element.key]) {
			earliest[element.key] = element
		}
	}
	for due := range c.indexes.timers.all() {
		c.require(earliest[due.key] != nil && !due.isBefore(earliest[due.key]), "record %x has no timer at or before its deadline %v", due.key, due.deadline)
	}
	for key := range c.view.records.Subtree(kindRequest.prefix()).All() {
		c.require(getKeyNumber(key) >= actual.minRequestExpiry, "a request expires at %d ms, before minRequestExpiry %d", getKeyNumber(key), actual.minRequestExpiry)
		break
	}
}

func (c *invariantChecker) checkCaches(cache *recordCache) {
	for key, record := range cache.authors {
		c.require(record.Key == key && !record.Revoked && c.isStored(record.recordKey, record), "the cached host %s differs from its record", record.Name)
	}
	for name, grant := range cache.grants {
		stored, _ := loadGroup(c.view.records, name)
		c.require(bytes.Equal(wire.Marshal(stored), wire.Marshal(grant.group)), "the cached group %s differs from its record", name)
	}
	c.require(len(cache.incarnationsByID) == len(cache.incarnationsByIndex), "%d incarnations are cached by ID, and %d by index", len(cache.incarnationsByID), len(cache.incarnationsByIndex))
	for index, record := range cache.incarnationsByIndex {
		c.require(cache.incarnationsByID[record.ID] == record && c.isStored(registry.MakeIncarnationKey(index), record), "the cached incarnation %d differs from its record", record.ID)
	}
}
