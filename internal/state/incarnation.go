package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// An incarnation is live until a quorum marks it down or a successor adopts it. One that is down
// stays in the state only while it has a registration. See journal/incarnations.md.

const (
	// MaxLiveIncarnations is per host.
	MaxLiveIncarnations = 1024
	// incarnationLimitDelay is the RetryAfter at that limit. A mark can end an incarnation at any time.
	incarnationLimitDelay = 2 * time.Second
)

// hostIncarnations holds the fields of a host record that state version 4 has added.
type hostIncarnations struct {
	LiveCount uint32
	// MarkIndex is the log index of the last mark of an incarnation, or 0 if the host has since shown that it runs.
	MarkIndex int64
	// Openings is apart from the host's operations, so that no backlog of those delays a return.
	Openings rateBucket
	// HasOpened is set by the first incarnation.
	HasOpened bool
	// ChargedCertificates is sorted by End.
	ChargedCertificates immutableList[expiryCount]
	// Rewrites pays, from state version 5 on, for the leaves of other instances that the requests of the host rewrite.
	Rewrites rateBucket
}

func wireHostIncarnations(c *wire.Codec, h *hostIncarnations) {
	wire.Uint32(c, &h.LiveCount)
	wire.Int64(c, &h.MarkIndex)
	h.Openings.Wire(c)
	c.Bool(&h.HasOpened)
	wireImmutableList(c, &h.ChargedCertificates, maxExpiryCounts)
	wire.Extension(c, &h.Rewrites, wire.Int64)
}

func (h *hostIncarnations) isDown() bool { return h.LiveCount == 0 && h.MarkIndex != 0 }

// setHostLiveness updates record, which the caller then stores, and its leaf in nametrie.DownHostService.
func (t *transaction) setHostLiveness(record *host, liveCount uint32, markIndex int64) {
	wasDown := record.isDown()
	record.LiveCount, record.MarkIndex = liveCount, markIndex
	switch {
	case record.isDown() == wasDown:
	case wasDown:
		t.names.deleteName(record.makeDownEndpoint().InstanceName)
	default:
		t.storeEndpoint(record.makeDownEndpoint())
	}
}

func (h *host) makeDownEndpoint() *schema.Endpoint {
	return &schema.Endpoint{InstanceName: schema.InstanceName{Service: nametrie.DownHostService, Instance: h.Name}, Address: h.Name, Datacenter: h.Datacenter}
}

func makeIncarnationIDKey(id schema.IncarnationID) trie.Key {
	return kindIncarnationID.orderedKey(int64(id))
}

func loadIncarnation(records recordSource, index uint32) (*registry.Incarnation, bool) {
	return loadRecord[registry.Incarnation](records, registry.MakeIncarnationKey(index))
}

// peekIncarnation is loadIncarnation for a caller that does not modify the record.
func (t *transaction) peekIncarnation(index uint32) *registry.Incarnation {
	record := t.cache.incarnationsByIndex[index]
	if record == nil {
		record, _ = loadIncarnation(t.records, index)
	}
	return record
}

// followReference returns the incarnation to which the record at key refers, or nil without that record.
func (t *transaction) followReference(key trie.Key) *registry.Incarnation {
	reference, found := loadRecord[registry.Reference](t.records, key)
	if !found {
		return nil
	}
	record, _ := loadIncarnation(t.records, reference.Index)
	return record
}

// loadOwnIncarnation returns the incarnation id of author. It returns nil for the ID 0.
func (t *transaction) loadOwnIncarnation(author *host, id schema.IncarnationID) (*registry.Incarnation, *schema.Refusal) {
	if id == 0 {
		return nil, nil
	}
	record := t.cache.incarnationsByID[id]
	if record == nil {
		if record = t.followReference(makeIncarnationIDKey(id)); record != nil {
			t.cache.addIncarnation(record)
		}
	}
	if record != nil && record.HostKey == author.Key {
		return new(*record), nil
	}
	if int64(id) >= t.getNextIndex() {
		return nil, schema.Refuse(schema.Unavailable, "request names incarnation %d, and the log has %d entries", id, t.getNextIndex())
	}
	return nil, schema.Refuse(schema.IncarnationEnded, "host %s has no incarnation %d: it was marked down or adopted", author.Name, id)
}

// storeIncarnation stores record and the leaf that its process watches.
func (t *transaction) storeIncarnation(record *registry.Incarnation) {
	t.storeRecord(registry.MakeIncarnationKey(record.Index), record)
	t.storeEndpoint(makeIncarnationEndpoint(record))
}

func makeIncarnationEndpoint(record *registry.Incarnation) *schema.Endpoint {
	return nametrie.IncarnationStatus{Index: record.Index, IsDown: record.Status == registry.Down, Revision: record.Revision}.MakeEndpoint(record.ID)
}

// unlinkIncarnation deletes all that leads from a name or an ID to record.
func (t *transaction) unlinkIncarnation(record *registry.Incarnation) {
	t.cache.removeIncarnation(record.Index)
	t.records.Delete(makeIncarnationIDKey(record.ID))
	t.records.Delete(registry.MakeProcessKey(record.HostKey, record.Process))
	t.names.deleteName(nametrie.GetIncarnationName(record.ID))
}

// checkIncarnationRules refuses a request that names its process in the way of another state version.
func (t *transaction) checkIncarnationRules(request *VerifiedRequest) *schema.Refusal {
	var options *schema.EndpointOptions
	var needsIncarnations bool
	switch o := request.Operation.(type) {
	case *schema.Issue:
		options, needsIncarnations = o.Options, o.Incarnation != 0
	case *schema.Register:
		options, needsIncarnations = o.Options, o.Incarnation != 0
	case *schema.Deregister:
		needsIncarnations = o.Incarnation != 0 || o.KeepsInstance
	case *schema.Release:
		needsIncarnations = o.Incarnation != 0
	case *schema.OpenIncarnation, *schema.MarkIncarnationsDown:
		needsIncarnations = true
	}
	if needsIncarnations && !t.rules.HasIncarnations {
		return schema.Refuse(schema.Conflict, "an incarnation needs state version 4: the admins must raise the state version (docs/upgrade.md)")
	}
	return t.checkSenderRules(options)
}

// planOpenIncarnation needs no sequence number, since it names the incarnation that it replaces.
func (t *transaction) planOpenIncarnation(request *VerifiedRequest, o *schema.OpenIncarnation) (effect, *schema.Refusal) {
	author, grant, refusal := t.loadAuthorHost(request)
	if refusal != nil {
		return nil, refusal
	}
	processKey, liveCount := registry.MakeProcessKey(author.Key, o.Process), author.LiveCount
	record := cmp.Or(t.followReference(processKey), new(registry.Incarnation))
	if record.ID == 0 || record.Status == registry.Down {
		liveCount++
	}
	switch {
	case record.ID != o.Predecessor:
		refusal = schema.Refuse(schema.Superseded, "process %s of host %s has incarnation %d, and the request succeeds %d", o.Process, author.Name, record.ID, o.Predecessor)
	case record.Status == registry.Down: // an author who has not seen the mark has not withdrawn what is stale
		refusal = checkSequence(request, computeMaxSequenceBefore(record.EndIndex), "process", o.Process)
	}
	if refusal == nil && liveCount > MaxLiveIncarnations {
		refusal = refuseQuota(incarnationLimitDelay, "host %s has %d running processes, which is the limit", author.Name, author.LiveCount)
	}
	return func() {
		isFirst := record.ID == 0
		if isFirst {
			record.Index, record.Host, record.HostKey, record.Datacenter = t.allocateIndex(author.Datacenter), author.Name, author.Key, author.Datacenter
		} else {
			t.unlinkIncarnation(record)
		}
		// A live incarnation keeps its status, and its new rank matters only against another live one of the host.
		keepsEndpoints := t.rules.SkipsSoleAdoptionUpdates && record.Status == registry.Live && author.LiveCount == 1
		if !isFirst && !keepsEndpoints {
			t.queueEndpoints(record)
		}
		record.ID = schema.IncarnationID(t.getNextIndex())
		record.Process, record.Nonce, record.Rank = o.Process, o.Nonce, min(cmp.Or(o.Rank, record.ID), record.ID)
		record.Status, record.EndIndex = registry.Live, 0
		t.storeIncarnation(record)
		t.storeRecord(processKey, &registry.Reference{Index: record.Index})
		t.storeRecord(makeIncarnationIDKey(record.ID), &registry.Reference{Index: record.Index})
		t.setHostLiveness(author, liveCount, 0)
		if !author.HasOpened {
			t.deleteDownLeaves(author)
		}
		author.LastRequestAge, author.HasOpened = t.seal.Age, true
		if isFirst && o.Process == schema.AgentProcess && author.IsMonitored {
			t.adoptHostEndpoints(author, record)
		}
		t.storeHost(author)
	}, cmp.Or(checkNoApprovals(request), refusal, t.chargeOpening(author, grant))
}

// chargeOpening takes one token from the bucket in record, which only an effect stores.
func (t *transaction) chargeOpening(record *host, grant *parsedGrant) *schema.Refusal {
	rate := max(1, grant.OperationsPerMinute)
	if wait := record.Openings.takeToken(t.seal.Age, time.Minute/time.Duration(rate), rate); wait > 0 {
		return refuseQuota(wait, "host %s starts more than the %d processes per minute of group %s, counting the endpoint updates of its adoptions", record.Name, rate, record.Group)
	}
	return nil
}

// endIncarnation marks record down. The caller updates the host.
func (t *transaction) endIncarnation(record *registry.Incarnation) {
	record.Status, record.EndIndex = registry.Down, t.getNextIndex()
	t.queueEndpoints(record)
	t.storeIncarnation(record)
	t.noteIncarnationChange(record.Index, false)
}

// listIncarnations returns those of record.
func (t *transaction) listIncarnations(record *host) (incarnations []*registry.Incarnation) {
	if t.rules.HasIncarnations {
		for key := range t.records.Scan(registry.GetProcessPrefix(record.Key)) {
			incarnations = append(incarnations, t.followReference(key))
		}
	}
	return incarnations
}

// endIncarnations ends all those of record, which the caller then stores. They leave the state with its leases.
func (t *transaction) endIncarnations(record *host) {
	for _, incarnation := range t.listIncarnations(record) {
		t.endIncarnation(incarnation)
	}
	t.setHostLiveness(record, 0, 0)
}

// rekeyIncarnations precedes the change of the key of record to newKey.
func (t *transaction) rekeyIncarnations(record *host, newKey schema.PublicKey) {
	for _, incarnation := range t.listIncarnations(record) {
		t.records.Delete(registry.MakeProcessKey(record.Key, incarnation.Process))
		t.storeRecord(registry.MakeProcessKey(newKey, incarnation.Process), &registry.Reference{Index: incarnation.Index})
		incarnation.HostKey = newKey
		t.storeRecord(registry.MakeIncarnationKey(incarnation.Index), incarnation)
	}
}

// noteIncarnationChange makes settleIncarnations visit index. IsExternal says that its registrations have changed
// without its own request.
func (t *transaction) noteIncarnationChange(index uint32, isExternal bool) {
	if t.changedIncarnations == nil {
		t.changedIncarnations = map[uint32]bool{}
	}
	t.changedIncarnations[index] = t.changedIncarnations[index] || isExternal
}

// settleIncarnations ends a batch. It deletes the incarnations that are down and have no registration, and tells the others
// of external changes.
func (t *transaction) settleIncarnations() {
	for _, index := range slices.Sorted(maps.Keys(t.changedIncarnations)) {
		record, _ := loadIncarnation(t.records, index)
		switch {
		case record.Status == registry.Down && t.records.Count(registry.GetRegistrationPrefix(index)) == 0:
			t.unlinkIncarnation(record)
			t.dequeueEndpoints(record)
			t.records.Delete(registry.MakeIncarnationKey(index))
			t.freeIndex(record.Datacenter, index)
		case t.changedIncarnations[index]:
			record.Revision = t.base.logSize
			t.storeIncarnation(record)
		}
	}
}
