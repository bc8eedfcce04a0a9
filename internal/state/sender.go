package state

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// From state version 3 on, an endpoint follows the heartbeats of the programs that have registered it unchanged: its
// sender, which is the latest, and its standbys. It is down while all are marked. See journal/bug-names-shared-host-heartbeats.md.

// maxSenders is per host, and maxStandbys per endpoint.
const maxSenders, maxStandbys = 1024, 3

// A standbyList is padded with zeros.
type standbyList [maxStandbys]schema.SenderID

func wireStandbyList(c *wire.Codec, standbys *standbyList) {
	for index := range standbys {
		wire.Uint64(c, &standbys[index])
	}
}

// listSenderIDs returns the standbys of the endpoint, and then its sender.
func (i *instance) listSenderIDs() []schema.SenderID {
	if i.Options.Get().Sender == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Concat(i.Standbys[:], []schema.SenderID{i.Options.Sender}), func(id schema.SenderID) bool { return id == 0 })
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
		h.Senders = &senders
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

// countSenderEndpoints adds change to the counts of the sender and the standbys of target.
func (t *transaction) countSenderEndpoints(owner *host, target *instance, change int) {
	for _, id := range target.listSenderIDs() {
		updated := owner.getSender(id)
		updated.EndpointCount = uint32(int(updated.EndpointCount) + change)
		t.setSender(owner, updated)
	}
}

func (h *host) checkSenderLimit(id schema.SenderID) *schema.Refusal {
	if _, found := h.findSender(id); id != 0 && !found && len(h.listSenders()) >= maxSenders {
		return schema.Refuse(schema.Conflict, "host %s has endpoints of %d processes, expected fewer than %d: deregister those of processes that have ended",
			h.Name, len(h.listSenders()), maxSenders)
	}
	return nil
}

// getRequestSender returns the sender of a request for an instance, or 0.
func getRequestSender(request *VerifiedRequest) schema.SenderID {
	switch o := request.Operation.(type) {
	case *schema.Issue:
		return o.Options.Get().Sender
	case *schema.Register:
		return o.Options.Get().Sender
	default:
		return 0
	}
}

func refuseSenderVersion() *schema.Refusal {
	return schema.Refuse(schema.Conflict, "a sender ID needs state version 3")
}

// chooseStandbys returns the standbys of target after a registration, which are none if that changes more than the sender.
// A marked one may be only paused, so it stays until its own lease would have ended, or the list overflows.
func (t *transaction) chooseStandbys(target *instance, owner *host, address string, options *schema.EndpointOptions) (standbys standbyList) {
	current := target.Options.Get()
	current.Sender = options.Get().Sender
	if current.Sender == 0 || address != target.Address || !current.Equal(options) {
		return standbys
	}
	ids := slices.DeleteFunc(target.listSenderIDs(), func(id schema.SenderID) bool {
		other := owner.getSender(id)
		return id == options.Sender || other.DownIndex != 0 && t.seal.Age-other.LastRequestAge > t.cluster.Parameters.CertificateLifetime
	})
	// Those that are up come first, the earliest first, so a crash loop displaces no older process. The latest marks follow.
	getRank := func(id schema.SenderID) int64 { return cmp.Or(owner.getSender(id).DownIndex, math.MaxInt64) }
	slices.SortStableFunc(ids, func(a, b schema.SenderID) int { return cmp.Compare(getRank(b), getRank(a)) })
	copy(standbys[:], ids)
	return standbys
}

// recordSenderRequest outdates the votes against a sender, and may clear a mark that request has seen. The caller then stores record.
func (t *transaction) recordSenderRequest(request *VerifiedRequest, record *host, id schema.SenderID, clearsMark bool) {
	updated := record.getSender(id)
	updated.LastRequestAge, record.MonitoredRequestAge = t.seal.Age, cmp.Or(record.MonitoredRequestAge, t.seal.Age)
	t.setSender(record, updated)
	if clearsMark && updated.DownIndex != 0 && request.Sequence > computeMaxSequenceBefore(updated.DownIndex) {
		t.setSenderDownIndex(record, id, 0)
		t.applySenderMarks(record)
	}
}

func (t *transaction) setSenderDownIndex(record *host, id schema.SenderID, index int64) {
	updated := record.getSender(id)
	updated.DownIndex = index
	t.setSender(record, updated)
}

// applySenderMarks updates the endpoints of record after setSenderDownIndex. The caller then stores record.
func (t *transaction) applySenderMarks(record *host) {
	for _, target := range t.listLeases(record.Name) {
		if target.IsHostDown != record.isEndpointDown(target) {
			t.setEndpoint(target, record, target.Address, target.Options, target.Standbys)
			t.storeInstance(target)
		}
	}
}

func (h *host) isEndpointDown(target *instance) bool {
	if options := target.Options.Get(); !options.IsMonitored || options.Sender == 0 {
		return options.IsMonitored && h.DownIndex != 0
	}
	return !slices.ContainsFunc(target.listSenderIDs(), h.isSenderUp)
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
