package history

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A sender is a process of a host. Its ID is in hex.
type sender struct{ downIndex, lastRequestAge int64 }

func (d *decoder) readSenderName() string { return d.readString(80) }

func (d *decoder) readSenderID() string { return fmt.Sprintf("%016x", d.readUnsigned(8)) }

func (d *decoder) readOptionalSenderID() string {
	var isPresent bool
	if d.input, isPresent = bytes.CutPrefix(d.input, []byte{0xff}); !isPresent {
		return ""
	}
	return d.readSenderID()
}

// pruneSenders forgets the senders of h that no endpoint refers to.
func (m *nameModel) pruneSenders(h *host) {
	if len(h.senders) == 0 {
		return
	}
	isUsed := make(map[string]bool, len(h.senders))
	for _, l := range m.listLeases(h) {
		if l.address == "" {
			continue
		}
		isUsed[l.sender] = true
		for _, s := range l.standbys {
			isUsed[s.id] = true
		}
	}
	maps.DeleteFunc(h.senders, func(id string, _ sender) bool { return !isUsed[id] })
}

func (h *host) isSenderUp(id string) bool {
	current, found := h.senders[id]
	return found && current.downIndex == 0
}

// A standby is an earlier sender of an endpoint. An empty id stands for the host.
type standby struct {
	id     string
	endAge int64
}

func (l *lease) hasStandby(id string) bool {
	return slices.ContainsFunc(l.standbys, func(s standby) bool { return s.id == id })
}

func (l *lease) followsHost() bool {
	return l.address != "" && (l.isMonitored && l.sender == "" || l.hasStandby(""))
}

func (h *host) getDownIndex(id string) int64 {
	if id == "" {
		return h.downIndex
	}
	return h.senders[id].downIndex
}

func (l *lease) isDown() bool {
	if l.shown != nil {
		return l.isShownDown
	}
	return l.isMonitored && l.holder.getDownIndex(l.sender) != 0 && !slices.ContainsFunc(l.standbys, func(s standby) bool { return l.holder.getDownIndex(s.id) == 0 })
}

// registerEndpoint applies r, of a slot with age, before it extends l.
func (m *nameModel) registerEndpoint(l *lease, r *request, author *host, age int64) {
	var candidates, up, marked []standby
	if m.slotStateVersion == 3 && r.address == l.address {
		if candidates = slices.Clone(l.standbys); l.isMonitored && !l.isUnhealthy {
			candidates = append(candidates, standby{l.sender, l.endAge})
		}
	}
	for _, s := range candidates {
		switch {
		case s.id == r.options.sender && (s.id != "" || r.options.isMonitored || r.options.isUnhealthy):
		case author.getDownIndex(s.id) == 0 && (s.id != "" || s.endAge >= age):
			up = append(up, s)
		case s.endAge >= age:
			marked = append(marked, s)
		}
	}
	slices.SortStableFunc(marked, func(a, b standby) int { return cmp.Compare(author.getDownIndex(b.id), author.getDownIndex(a.id)) })
	marked = marked[:min(len(marked), max(0, 1024-len(author.senders))/32)]
	l.deleteRegistrations(nil, func(r *registration) bool { return r.address != "" })
	l.shown = nil
	l.address, l.endpointOptions, l.standbys, l.isOptional = r.address, r.options, slices.Concat(up, marked), false
}

// applySenderRequest applies a request with a sender to that sender.
func (m *nameModel) applySenderRequest(r *request, author *host, age int64) {
	updated := author.senders[r.options.sender]
	clearsMark := updated.downIndex != 0 && (r.tag == tagMarkSenderUp || r.options.isMonitored && r.seenSize > updated.downIndex)
	if updated.lastRequestAge = age; clearsMark {
		updated.downIndex = 0
	}
	author.senders[r.options.sender], author.monitoredRequestAge = updated, cmp.Or(author.monitoredRequestAge, age)
	if !slices.ContainsFunc(m.listLeases(author), (*lease).followsHost) {
		author.downIndex = 0
	}
}

// markHostsDown applies the MarkHostsDown r of a slot with age.
func (m *nameModel) markHostsDown(r *request, age int64, quorum int) {
	for index, name := range r.silentHosts {
		hostName, id, isSender := strings.Cut(name, "/")
		h := m.hostsByName[hostName]
		if h == nil {
			continue
		}
		requestAge := cmp.Or(h.monitoredRequestAge, h.lastRequestAge)
		if m.pruneSenders(h); isSender {
			requestAge = h.senders[id].lastRequestAge
		}
		switch {
		case r.countVotes(index, max(requestAge, age-voteValidity)) < quorum:
		case isSender && h.isSenderUp(id):
			h.senders[id] = sender{r.index, requestAge}
		case !isSender && h.downIndex == 0 && slices.ContainsFunc(m.listLeases(h), (*lease).followsHost):
			h.downIndex = r.index
		}
	}
}

func (m *nameModel) listDownLeaves() (leaves []trieLeaf) {
	for key, h := range m.hosts {
		if m.pruneSenders(h); h.hasOpened {
			continue
		}
		for id, marked := range h.senders {
			if marked.downIndex != 0 {
				leaves = append(leaves, newTrieLeaf(instanceName{"_down", hex.EncodeToString(key[:16]) + "-" + id}, h.name, h.datacenter))
			}
		}
		if h.downIndex != 0 {
			leaves = append(leaves, newTrieLeaf(instanceName{"_down", hex.EncodeToString(key[:16])}, h.name, h.datacenter))
		}
	}
	return leaves
}

// adoptHostEndpoints gives the first incarnation of an agent the endpoints that follow only its host.
func (m *nameModel) adoptHostEndpoints(h *host, agent *incarnation) {
	for name := range h.instances {
		l := m.getLease(name)
		if l.holder != h || l.address == "" || !l.isMonitored || l.sender != "" || len(l.standbys) > 0 || strings.HasPrefix(name.service, relayGrant) {
			continue
		}
		adopted := &registration{agent, l.address, l.endpointOptions, l.endAge}
		adopted.options.isMonitored, adopted.options.isUnhealthy = false, l.isUnhealthy || h.downIndex != 0
		l.registrations, agent.leases[l], m.nextLapseAge = append(l.registrations, adopted), true, min(m.nextLapseAge, l.endAge)
		l.showRegistration()
	}
	if !slices.ContainsFunc(m.listLeases(h), (*lease).followsHost) {
		h.downIndex = 0
	}
}
