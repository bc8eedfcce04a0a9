package state

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// From state version 3 on, an endpoint follows the heartbeats of the process that has registered it. A second process
// that registers the same endpoint is its standby, and succeeds the first when that is marked down.
// See journal/bug-names-shared-host-heartbeats.md.

const (
	// Programs cannot use all maxSenders of a host, so they cannot exclude its agent.
	maxSenders, maxProgramSenders = 1024, 1000
	// takeoverRetryDelay is the RetryAfter of a request for the endpoint of another agent.
	takeoverRetryDelay = 2 * time.Second
)

// A sender is in its host's record while it is the sender or the standby of an endpoint.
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

// countSenderEndpoints adds change to the counts of the sender and the standby of target.
func (t *transaction) countSenderEndpoints(owner *host, target *instance, change int) {
	for _, id := range []schema.SenderID{target.Options.Get().Sender, target.Standby} {
		if id != 0 {
			updated := owner.getSender(id)
			updated.EndpointCount = uint32(int(updated.EndpointCount) + change)
			t.setSender(owner, updated)
		}
	}
}

// acceptsStandby reports whether a registration differs from the endpoint only in its sender, and the current sender is up.
func (i *instance) acceptsStandby(owner *host, address string, options *schema.EndpointOptions) bool {
	requested, current := options.Get(), i.Options.Get().Sender
	if requested.Sender == 0 || requested.Sender == current {
		return false
	}
	requested.Sender = current
	return owner.isSenderUp(current) && address == i.Address && requested.Equal(i.Options)
}

// checkSenderRegistration applies the rules for senders to an Issue or a Register.
func (t *transaction) checkSenderRegistration(target *instance, owner *host, address string, options *schema.EndpointOptions) *schema.Refusal {
	id, limit := options.Get().Sender, maxProgramSenders
	if id.IsAgent() {
		limit = maxSenders
	}
	if _, found := owner.findSender(id); id != 0 && !found && len(owner.listSenders()) >= limit {
		return schema.Refuse(schema.Conflict, "host %s has endpoints of %d processes, expected fewer than %d: deregister those of processes that have ended",
			owner.Name, len(owner.listSenders()), limit)
	}
	if address == "" || target.acceptsStandby(owner, address, options) {
		return nil
	}
	return t.checkEndpointTakeover(target, owner, id, address)
}

// checkEndpointTakeover protects the endpoint of an agent that is up from a clone of its host: another agent, or an author with
// another IP address. The address of a removal is empty.
func (t *transaction) checkEndpointTakeover(target *instance, owner *host, id schema.SenderID, address string) *schema.Refusal {
	current := target.Options.Get().Sender
	if id == current || !current.IsAgent() || !owner.isSenderUp(current) {
		return nil
	}
	if !id.IsAgent() && (address == "" || netip.MustParseAddrPort(address).Addr() == netip.MustParseAddrPort(target.Address).Addr()) {
		return nil
	}
	refusal := schema.Refuse(schema.Conflict, "another agent with the key of host %s has registered instance %s at %s and is not marked down: if this machine is a clone, join it under its own name",
		owner.Name, target.Name, target.Address)
	refusal.RetryAfter = takeoverRetryDelay
	return refusal
}

// getRequestSender returns the sender of a request for an instance, or 0.
func getRequestSender(request *VerifiedRequest) schema.SenderID {
	switch o := request.Operation.(type) {
	case *schema.Issue:
		return o.Options.Get().Sender
	case *schema.Register:
		return o.Options.Get().Sender
	case *schema.Deregister:
		return o.Sender
	case *schema.Release:
		return o.Sender
	default:
		return 0
	}
}

func refuseSenderVersion() *schema.Refusal {
	return schema.Refuse(schema.Conflict, "a sender ID needs state version 3")
}

// registerEndpoint applies the address and the options of a request to target. The caller then stores target and owner.
func (t *transaction) registerEndpoint(target *instance, owner *host, address string, options *schema.EndpointOptions) {
	if target.acceptsStandby(owner, address, options) {
		t.setEndpoint(target, owner, address, target.Options, options.Sender)
	} else {
		t.setEndpoint(target, owner, address, options, 0)
	}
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
		options, standby := target.Options.Get(), target.Standby
		if !record.isSenderUp(standby) {
			standby = 0
		} else if !record.isSenderUp(options.Sender) {
			options.Sender, standby = standby, 0
		}
		if standby != target.Standby || target.IsHostDown != record.isEndpointDown(&options) {
			t.setEndpoint(target, record, target.Address, &options, standby)
			t.storeInstance(target)
		}
	}
}

func (h *host) isEndpointDown(options *schema.EndpointOptions) bool {
	downIndex := h.DownIndex
	if id := options.Get().Sender; id != 0 {
		downIndex = h.getSender(id).DownIndex
	}
	return downIndex != 0 && options.Get().IsMonitored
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
