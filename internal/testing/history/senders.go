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
		return !slices.ContainsFunc(m.listLeases(h), func(l *lease) bool { return l.address != "" && (l.sender == id || l.standby == id) })
	})
}

func (h *host) isSenderUp(id string) bool {
	current, found := h.senders[id]
	return found && current.downIndex == 0
}

func (l *lease) isDown() bool {
	if l.sender != "" {
		return l.isMonitored && l.holder.senders[l.sender].downIndex != 0
	}
	return l.isMonitored && l.holder.downIndex != 0
}

func (l *lease) registerEndpoint(r *request) {
	requested := r.options
	requested.sender = l.sender
	isRepeated := r.address == l.address && reflect.DeepEqual(requested, l.endpointOptions)
	switch l.isOptional = false; {
	case isRepeated && r.options.sender == l.sender:
	case isRepeated && r.options.sender != "" && l.holder.isSenderUp(l.sender):
		l.standby = r.options.sender
	default:
		l.address, l.endpointOptions, l.standby = r.address, r.options, ""
	}
}

// applySenderRequest applies a request with a sender to that sender.
func (m *nameModel) applySenderRequest(r *request, author *host, age int64) {
	updated := author.senders[r.options.sender]
	clearsMark := updated.downIndex != 0 && (r.tag == tagMarkSenderUp || r.options.isMonitored && r.seenSize > updated.downIndex)
	if updated.lastRequestAge = age; clearsMark {
		updated.downIndex = 0
	}
	author.senders[r.options.sender], author.monitoredRequestAge = updated, cmp.Or(author.monitoredRequestAge, age)
	if clearsMark {
		m.promoteStandbys(author)
	}
}

func (m *nameModel) promoteStandbys(h *host) {
	for _, l := range m.listLeases(h) {
		if !h.isSenderUp(l.standby) {
			l.standby = ""
		} else if !h.isSenderUp(l.sender) {
			l.sender, l.standby = l.standby, ""
		}
	}
}
