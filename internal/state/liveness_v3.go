package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// These are the marks of state versions 2 and 3. Under version 4 they apply to the endpoints that those have left.

// planMarkHostsDown needs no sequence number: a host's later request outdates the votes against it.
func (t *transaction) planMarkHostsDown(request *VerifiedRequest, o *schema.MarkHostsDown) (effect, *schema.Refusal) {
	if !t.rules.HasSenders && slices.ContainsFunc(o.Poll.Hosts, func(name string) bool { return len(name) > schema.MaxLabelLength }) {
		return nil, refuseSenderVersion()
	}
	if refusal := t.checkSilenceVotes(request, o.Poll.Epoch, o.Poll.Digest(), o.Votes); refusal != nil {
		return nil, refusal
	}
	hostNames := listHostsToMark(t.records, &t.cluster.Membership, t.seal.Age, o)
	if len(hostNames) == 0 {
		return nil, schema.Refuse(schema.Superseded, "no monitored host that is up has a quorum of current votes")
	}
	return func() {
		var hostsWithSenders []string
		for _, name := range hostNames {
			hostName, id := schema.ParseSenderName(name)
			record, _ := loadHost(t.records, hostName)
			if id == 0 {
				t.setDownIndex(record, t.getNextIndex())
			} else {
				t.setSenderDownIndex(record, id, t.getNextIndex())
				hostsWithSenders = append(hostsWithSenders, hostName)
			}
			t.storeHost(record)
		}
		for _, hostName := range slices.Compact(hostsWithSenders) {
			record, _ := loadHost(t.records, hostName)
			t.applySenderMarks(record)
			t.storeHost(record)
		}
	}, nil
}

func listHostsToMark(records recordSource, membership *schema.Membership, age time.Duration, o *schema.MarkHostsDown) (names []string) {
	for index, name := range o.Poll.Hosts {
		hostName, id := schema.ParseSenderName(name)
		record, _ := loadHost(records, hostName)
		isExpected, requestAge := record.isExpected(), cmp.Or(record.MonitoredRequestAge, record.LastRequestAge)
		if id != 0 {
			isExpected, requestAge = record.isSenderUp(id), record.getSender(id).LastRequestAge
		}
		if isExpected && o.Votes.CountSilent(index, max(requestAge, age-SilenceVoteValidity)) >= membership.Quorum() {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// planMarkHostUp refuses a request that was made before the mark, which a liar may have withheld.
func (t *transaction) planMarkHostUp(request *VerifiedRequest) (effect, *schema.Refusal) {
	record, grant, refusal := t.loadAuthorHost(request)
	if refusal != nil {
		return nil, refusal
	}
	if record.DownIndex == 0 {
		return nil, schema.Refuse(schema.Conflict, "host %s is not marked down", record.Name)
	}
	return func() {
		t.monitorHost(request, record)
		t.storeHost(record)
	}, cmp.Or(checkNoApprovals(request), checkSequence(request, computeMaxSequenceBefore(record.DownIndex), "host", record.Name), t.chargeHost(record, grant))
}

// monitorHost applies a request for a monitored endpoint without a sender to its author, whose record the caller then stores.
// It clears a mark that the request has seen, so an agent that restarts needs no MarkHostUp.
func (t *transaction) monitorHost(request *VerifiedRequest, record *host) {
	record.IsMonitored = true
	if t.rules.HasSenders {
		record.MonitoredRequestAge = t.seal.Age
	}
	if record.DownIndex != 0 && request.Sequence > computeMaxSequenceBefore(record.DownIndex) {
		t.setDownIndex(record, 0)
	}
}

// setDownIndex marks record, which the caller then stores, down by the entry at index, or up if index is 0.
// A host without a monitored endpoint ceases to be monitored instead.
func (t *transaction) setDownIndex(record *host, index int64) {
	t.deleteDownLeaf(record, sender{DownIndex: record.DownIndex})
	record.IsMonitored, record.DownIndex = t.hasHostEndpoint(record), index
	if !record.IsMonitored {
		record.DownIndex = 0
	}
	t.storeDownLeaf(record, sender{DownIndex: record.DownIndex})
	t.applySenderMarks(record)
}

// hasHostEndpoint reports whether an endpoint follows the mark of the host record itself.
func (t *transaction) hasHostEndpoint(record *host) bool {
	return slices.ContainsFunc(t.listLeases(record.Name), (*instance).followsHost)
}

// listMarks returns the senders of h, and the host itself as the sender 0.
func (h *host) listMarks() []sender {
	return append([]sender{{DownIndex: h.DownIndex}}, h.listSenders()...)
}

// storeDownLeaf tells a sender that is marked down so, through its name syncs. From the host's first incarnation on,
// which clears no mark of a sender, only its incarnations say whether it is down.
func (t *transaction) storeDownLeaf(record *host, marked sender) {
	if endpoint := record.findDownSenderEndpoint(marked); endpoint != nil {
		t.storeEndpoint(endpoint)
	}
}

// findDownSenderEndpoint returns nil if marked has no leaf.
func (h *host) findDownSenderEndpoint(marked sender) *schema.Endpoint {
	if marked.DownIndex == 0 || h.Revoked || h.HasOpened {
		return nil
	}
	return &schema.Endpoint{InstanceName: nametrie.GetDownSenderName(h.Key, marked.ID), Address: h.Name, Datacenter: h.Datacenter}
}

func (t *transaction) deleteDownLeaf(record *host, marked sender) {
	if marked.DownIndex != 0 {
		t.names.deleteName(nametrie.GetDownSenderName(record.Key, marked.ID))
	}
}

func (t *transaction) deleteDownLeaves(record *host) {
	for _, marked := range record.listMarks() {
		t.deleteDownLeaf(record, marked)
	}
}

// isExpected ends with the last lease. Otherwise hosts that vanish together would make the members abstain for good.
func (h *host) isExpected() bool {
	return h.IsMonitored && h.InstanceCount > 0 && h.DownIndex == 0 && !h.Revoked
}
