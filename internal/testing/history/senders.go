package history

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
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
	maps.DeleteFunc(h.senders, func(id string, _ sender) bool {
		return !slices.ContainsFunc(m.listLeases(h), func(l *lease) bool { return l.address != "" && (l.sender == id || slices.Contains(l.standbys, id)) })
	})
}

func (h *host) isSenderUp(id string) bool {
	current, found := h.senders[id]
	return found && current.downIndex == 0
}

func (l *lease) isDown() bool {
	if l.sender != "" {
		return l.isMonitored && !l.holder.isSenderUp(l.sender) && !slices.ContainsFunc(l.standbys, l.holder.isSenderUp)
	}
	return l.isMonitored && l.holder.downIndex != 0
}

// registerEndpoint drops the marked standbys whose last request precedes minRequestAge.
func (l *lease) registerEndpoint(r *request, minRequestAge int64) {
	requested, senders := r.options, l.holder.senders
	requested.sender = l.sender
	var up, marked []string
	if r.options.sender != "" && l.sender != "" && r.address == l.address && reflect.DeepEqual(requested, l.endpointOptions) {
		for _, id := range append(slices.Clone(l.standbys), l.sender) {
			switch {
			case id == r.options.sender:
			case senders[id].downIndex == 0:
				up = append(up, id)
			case senders[id].lastRequestAge >= minRequestAge:
				marked = append(marked, id)
			}
		}
	}
	slices.SortStableFunc(marked, func(a, b string) int { return cmp.Compare(senders[b].downIndex, senders[a].downIndex) })
	standbys := slices.Concat(up, marked)
	l.address, l.endpointOptions, l.standbys, l.isOptional = r.address, r.options, standbys[:min(len(standbys), 3)], false
}

// applySenderRequest applies a request with a sender to that sender.
func (m *nameModel) applySenderRequest(r *request, author *host, age int64) {
	updated := author.senders[r.options.sender]
	clearsMark := updated.downIndex != 0 && (r.tag == tagMarkSenderUp || r.options.isMonitored && r.seenSize > updated.downIndex)
	if updated.lastRequestAge = age; clearsMark {
		updated.downIndex = 0
	}
	author.senders[r.options.sender], author.monitoredRequestAge = updated, cmp.Or(author.monitoredRequestAge, age)
}
