package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
)

// Under state version 3, an endpoint follows the heartbeats of its sender, which has registered it last, and of its
// standbys. It is down while all are marked. The sender 0 is the host. See journal/bugs/endpoints/senders-dropped-standbys.md.
// Under state version 4 such an endpoint still does, until a request replaces it or its lease ends.

const (
	// maxSenders is per host, and excludes the sender 0.
	maxSenders = 1024
	// An endpoint keeps one marked standby per freeSendersPerMarkedStandby further senders that its host may have,
	// so crash loops do not exhaust maxSenders.
	freeSendersPerMarkedStandby = 32
)

// A standby is another sender whose latest registration of the endpoint's address was monitored and healthy.
type standby struct {
	ID schema.SenderID
	// LeaseEnd is that of the instance before the next registration.
	LeaseEnd time.Duration
}

func (s *standby) Wire(c *wire.Codec) {
	wire.Uint64(c, &s.ID)
	schema.WireDuration(c, &s.LeaseEnd)
}

type standbyList = immutableList[standby]

// listSenderIDs returns the sender and the standbys of the endpoint in ascending order, without the sender 0.
func (e *instanceExtension) listSenderIDs() (ids []schema.SenderID) {
	if id := e.Options.Get().Sender; id != 0 {
		ids = append(ids, id)
	}
	for _, other := range e.Standbys.listElements() {
		if other.ID != 0 {
			ids = append(ids, other.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

// subtractSenderIDs returns the listSenderIDs of e that other lacks.
func (e *instanceExtension) subtractSenderIDs(other *instanceExtension) []schema.SenderID {
	otherIDs := other.listSenderIDs()
	return slices.DeleteFunc(e.listSenderIDs(), func(id schema.SenderID) bool {
		_, found := slices.BinarySearch(otherIDs, id)
		return found
	})
}

// followsSender reports whether predicate holds for a standby, or for the sender of a monitored endpoint.
func (e *instanceExtension) followsSender(predicate func(schema.SenderID) bool) bool {
	return e.Options.Get().IsMonitored && predicate(e.Options.Sender) ||
		slices.ContainsFunc(e.Standbys.listElements(), func(other standby) bool { return predicate(other.ID) })
}

func (i *instance) followsHost() bool {
	return i.followsSender(func(id schema.SenderID) bool { return id == 0 })
}

// A sender is in its host's record while it is the sender or a standby of an endpoint.
type sender struct {
	ID            schema.SenderID
	EndpointCount uint32
	// DownIndex is that of the entry that has marked it down, or 0 if it is up.
	DownIndex      int64
	LastRequestAge time.Duration
}

func (s *sender) Wire(c *wire.Codec) {
	wire.Uint64(c, &s.ID)
	wire.Uint32(c, &s.EndpointCount)
	wire.Int64(c, &s.DownIndex)
	schema.WireDuration(c, &s.LastRequestAge)
}

// hostSenders holds the fields of a host record that describe its senders.
type hostSenders struct {
	// Senders is sorted by ID. It is nil rather than empty, and is never modified.
	Senders *[]sender
	// MonitoredRequestAge is that of the last request that could clear the host's own mark, or of the first with a sender.
	MonitoredRequestAge time.Duration
}

func wireHostSenders(c *wire.Codec, h *hostSenders) {
	senders := h.listSenders()
	wire.List(c, &senders, maxSenders)
	if c.Decoding() && len(senders) > 0 {
		h.Senders = new(senders)
	}
	schema.WireDuration(c, &h.MonitoredRequestAge)
}

func (h *hostSenders) listSenders() []sender {
	if h.Senders == nil {
		return nil
	}
	return *h.Senders
}

func (h *hostSenders) findSender(id schema.SenderID) (index int, found bool) {
	return slices.BinarySearchFunc(h.listSenders(), id, func(s sender, id schema.SenderID) int { return cmp.Compare(s.ID, id) })
}

// getSender returns a sender without endpoints for an unknown id.
func (h *hostSenders) getSender(id schema.SenderID) sender {
	if index, found := h.findSender(id); found {
		return h.listSenders()[index]
	}
	return sender{ID: id}
}

func (h *hostSenders) isSenderUp(id schema.SenderID) bool {
	current := h.getSender(id)
	return current.EndpointCount > 0 && current.DownIndex == 0
}

// setSender updates a sender and its leaf. The caller then stores record.
func (t *transaction) setSender(record *host, updated sender) {
	senders := slices.Clone(record.listSenders())
	index, found := record.findSender(updated.ID)
	if found {
		t.deleteDownLeaf(record, senders[index])
		senders = slices.Delete(senders, index, index+1)
	}
	if updated.EndpointCount > 0 {
		t.storeDownLeaf(record, updated)
		senders = slices.Insert(senders, index, updated)
	}
	if record.Senders = nil; len(senders) > 0 {
		record.Senders = &senders
	}
}

// getDownIndex returns the index of the mark of a sender, or of the host if id is 0. It is 0 without a mark.
func (h *host) getDownIndex(id schema.SenderID) int64 {
	if id == 0 {
		return h.DownIndex
	}
	return h.getSender(id).DownIndex
}

// countSenderEndpoints adds change to the endpoint count of each of ids.
func (t *transaction) countSenderEndpoints(owner *host, ids []schema.SenderID, change int) {
	for _, id := range ids {
		updated := owner.getSender(id)
		updated.EndpointCount = uint32(int(updated.EndpointCount) + change)
		t.setSender(owner, updated)
	}
}

// checkSenderLimit refuses to give target options and standbys if h would then exceed maxSenders.
func (h *host) checkSenderLimit(target *instance, options *schema.EndpointOptions, standbys standbyList) *schema.Refusal {
	id := options.Get().Sender
	if _, found := h.findSender(id); id == 0 || found || len(h.listSenders()) < maxSenders {
		return nil
	}
	droppedIDs := target.subtractSenderIDs(&instanceExtension{instanceProcesses: instanceProcesses{Standbys: standbys}})
	if slices.ContainsFunc(droppedIDs, func(dropped schema.SenderID) bool { return h.getSender(dropped).EndpointCount == 1 }) {
		return nil
	}
	return schema.Refuse(schema.SenderLimit, "host %s has endpoints of %d processes, expected fewer than %d: deregister those of processes that have ended",
		h.Name, len(h.listSenders()), maxSenders)
}

// checkSenderRules refuses options, which may be nil, that the state version does not allow.
func (t *transaction) checkSenderRules(options *schema.EndpointOptions) *schema.Refusal {
	switch {
	case options == nil:
		return nil
	case options.Sender != 0 && !t.rules.HasSenders:
		return refuseSenderVersion()
	case (options.Sender != 0 || options.IsMonitored) && t.rules.HasIncarnations:
		return schema.Refuse(schema.Conflict, "under state version 4 a monitored endpoint needs an incarnation: upgrade this program")
	default:
		return nil
	}
}

// updateSenders follows the change of an endpoint from previous to target. The caller then stores target and owner.
func (t *transaction) updateSenders(previous, target *instance, owner *host) {
	if target.Options.Get().Sender != previous.Options.Get().Sender || target.Standbys != previous.Standbys {
		t.countSenderEndpoints(owner, target.subtractSenderIDs(&previous.instanceExtension), 1)
		t.countSenderEndpoints(owner, previous.subtractSenderIDs(&target.instanceExtension), -1)
	}
	target.IsHostDown = owner.isEndpointDown(target)
}

// recordMonitoredRequest applies an Issue or a Register with options to the marks of record, which the caller then stores.
func (t *transaction) recordMonitoredRequest(request *VerifiedRequest, record *host, options *schema.EndpointOptions) {
	if id := options.Get().Sender; id != 0 {
		t.recordSenderRequest(request, record, id, options.IsMonitored)
	} else if options.Get().IsMonitored {
		t.monitorHost(request, record)
	}
}

func (h *host) hasLiveSender() bool {
	return h.isExpected() || slices.ContainsFunc(h.listSenders(), func(s sender) bool { return s.DownIndex == 0 })
}

func refuseSenderVersion() *schema.Refusal {
	return schema.Refuse(schema.Conflict, "a sender ID needs state version 3")
}

// chooseStandbys returns the standbys of target after a registration of address, which has not yet extended the lease.
// It never drops a program that is up. A marked one may be only paused, and the host's heartbeats may be those of
// an unrelated process, so these stay until their LeaseEnd.
func (t *transaction) chooseStandbys(target *instance, owner *host, address string, options *schema.EndpointOptions) standbyList {
	if !t.rules.HasSenders || t.rules.HasIncarnations || address != target.Address {
		return standbyList{}
	}
	// A request of a client without heartbeats, such as the command line, replaces the host's registration only if it is unhealthy.
	next := options.Get()
	replacesOwn := next.Sender != 0 || next.IsMonitored || next.IsUnhealthy
	var up, marked []standby
	addCandidate := func(candidate standby) {
		isMarked := owner.getDownIndex(candidate.ID) != 0
		switch {
		case candidate.ID == next.Sender && replacesOwn:
		case candidate.LeaseEnd < t.seal.Age && (isMarked || candidate.ID == 0):
		case isMarked:
			marked = append(marked, candidate)
		default:
			up = append(up, candidate)
		}
	}
	for _, candidate := range target.Standbys.listElements() {
		addCandidate(candidate)
	}
	if current := target.Options.Get(); current.IsMonitored && !current.IsUnhealthy {
		addCandidate(standby{current.Sender, target.LeaseEnd})
	}
	slices.SortStableFunc(marked, func(a, b standby) int { return cmp.Compare(owner.getDownIndex(b.ID), owner.getDownIndex(a.ID)) })
	maxMarkedCount := (maxSenders - len(owner.listSenders())) / freeSendersPerMarkedStandby
	return makeImmutableList(append(up, marked[:min(len(marked), maxMarkedCount)]...))
}

// recordSenderRequest outdates the votes against a sender, and may clear a mark that request has seen.
// It also clears the host's mark once no endpoint follows that. The caller then stores record.
func (t *transaction) recordSenderRequest(request *VerifiedRequest, record *host, id schema.SenderID, clearsMark bool) {
	updated := record.getSender(id)
	updated.LastRequestAge, record.MonitoredRequestAge = t.seal.Age, cmp.Or(record.MonitoredRequestAge, t.seal.Age)
	t.setSender(record, updated)
	if clearsMark && updated.DownIndex != 0 && request.Sequence > computeMaxSequenceBefore(updated.DownIndex) {
		t.setSenderDownIndex(record, id, 0)
		t.applySenderMarks(record)
	}
	if record.DownIndex != 0 && !t.hasHostEndpoint(record) {
		t.setDownIndex(record, 0)
	}
}

func (t *transaction) setSenderDownIndex(record *host, id schema.SenderID, index int64) {
	updated := record.getSender(id)
	updated.DownIndex = index
	t.setSender(record, updated)
}

// applySenderMarks updates the endpoints of record after a change of its marks. The caller then stores record.
func (t *transaction) applySenderMarks(record *host) {
	for _, target := range t.listLeases(record.Name) {
		if !target.hasRegisteredAddress() && target.IsHostDown != record.isEndpointDown(target) {
			t.setEndpoint(target, record, target.Address, target.Options, target.Standbys)
			t.storeInstance(target)
		}
	}
}

func (h *host) isEndpointDown(target *instance) bool {
	return target.Options.Get().IsMonitored && !target.followsSender(func(id schema.SenderID) bool { return h.getDownIndex(id) == 0 })
}

// planMarkSenderUp refuses a request that was made before the mark, which a liar may have withheld.
func (t *transaction) planMarkSenderUp(request *VerifiedRequest, o *schema.MarkSenderUp) (effect, *schema.Refusal) {
	record, grant, refusal := t.loadAuthorHost(request)
	if refusal != nil {
		return nil, refusal
	}
	name, downIndex := schema.FormatSenderName(record.Name, o.Sender), record.getSender(o.Sender).DownIndex
	if downIndex == 0 {
		return nil, schema.Refuse(schema.Conflict, "sender %s is not marked down", name)
	}
	return func() {
		t.recordSenderRequest(request, record, o.Sender, true)
		t.storeHost(record)
	}, cmp.Or(checkNoApprovals(request), checkSequence(request, computeMaxSequenceBefore(downIndex), "sender", name), t.chargeHost(record, grant))
}

// adoptHostEndpoints makes each endpoint that follows only the mark of owner a registration of its agent, so that the agent
// finds those that it no longer wants. One that is down becomes unhealthy, and so stays withdrawn. The caller then stores owner.
func (t *transaction) adoptHostEndpoints(owner *host, agent *registry.Incarnation) {
	for _, target := range t.listLeases(owner.Name) {
		options := target.Options.Get()
		if target.Address == "" || !options.IsMonitored || options.Sender != 0 || len(target.Standbys.listElements()) > 0 || nametrie.IsRelayService(target.Name.Service) {
			continue
		}
		options.IsMonitored, options.IsUnhealthy = false, options.IsUnhealthy || target.IsHostDown
		adopted := &options
		if options.Equal(nil) {
			adopted = nil
		}
		lease := registrationLease{Index: agent.Index, End: target.LeaseEnd}
		t.storeRegistration(target, &lease, target.Address, adopted)
		t.setRegistrations(target, owner, append(slices.Clone(target.Registrations.listElements()), lease))
		t.storeInstance(target)
	}
	t.setDownIndex(owner, owner.DownIndex)
}
