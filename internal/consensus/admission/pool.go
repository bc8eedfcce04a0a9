package admission

import (
	"maps"
	"slices"

	"github.com/lomafreight/septet/schema"
)

// These are in units of MeasureCost.
const (
	// MaxWindowCost bounds what an entry replica has forwarded and not executed. It allows 8,000 requests a second if each takes 0.5 s.
	MaxWindowCost = 4096
	// MaxSenderCost also covers a leader that executes later than the sender.
	MaxSenderCost = MaxWindowCost * 3 / 2
	// maxUrgentCost exceeds what a member watches: 32 executable requests for each origin, of which a faulty one's cost up to 20 each.
	maxUrgentCost = MaxWindowCost / 2
)

// maxLimitedCount bounds the limited requests that wait in a window, since each batch may examine them again. A correct
// sender has at most 64 RSA requests of its own, and 80 that it watches.
const maxLimitedCount = 256

// A Pool holds verified requests at the leader, from their arrival until their slot has executed.
// It proposes each once, however many members send it.
//
// Each sender has a lane of MaxSenderCost, and one of maxUrgentCost for the requests that
// all members watch. The zero value is ready to use.
type Pool struct {
	urgent, normal lane
	entries        map[schema.Hash]*poolEntry
	// proposed holds the entries that have been taken, in slot order.
	proposed []*poolEntry
}

type poolEntry struct {
	digest  schema.Hash
	request []byte
	// limited is the decoded request if it needs the consent of a Selector, and otherwise nil.
	limited *schema.Request
	// windows are those in which it waits. It waits in each sender's, so that a faulty member cannot
	// delay another's request by sending it first. Once it is taken, only its source remains, if any.
	windows []*window
	isTaken bool
	slot    uint64
}

// A Selector decides on a limited request whose turn has come in a lane of sender.
type Selector func(sender schema.MemberID, request *schema.Request, isUrgent bool) Selection

// A Selection is the result of a Selector.
type Selection uint8

const (
	// Take adds the request to the batch.
	Take Selection = iota
	// Postpone leaves it at the front of its window. Those behind it may still be taken.
	Postpone
	// Discard removes it from that window.
	Discard
)

type lane struct {
	windows  []*window
	nextTurn int
}

type window struct {
	sender schema.MemberID
	queue  []*poolEntry
	// postponed is empty except within TakeBatch.
	postponed []*poolEntry
	// limitedCount is that of the limited entries in both.
	limitedCount int
	// cost covers the queue, and what was taken from it and has not executed.
	cost int
}

// Add queues and retains a request, and reports whether it did. It does not if the request is already
// proposed or in the sender's window, or if that window is full. Unless limited is nil, it is the decoded
// request, which TakeBatch passes to its Selector.
func (p *Pool) Add(sender schema.MemberID, digest schema.Hash, request []byte, limited *schema.Request, isUrgent bool) bool {
	selected, maxCost := &p.normal, MaxSenderCost
	if isUrgent {
		selected, maxCost = &p.urgent, maxUrgentCost
	}
	w := selected.getWindow(sender)
	if w.cost >= maxCost || limited != nil && w.limitedCount >= maxLimitedCount {
		return false
	}
	entry := p.getEntry(digest)
	if entry.isTaken || slices.Contains(entry.windows, w) {
		return false
	}
	entry.request, entry.limited = request, limited
	entry.windows, w.queue = append(entry.windows, w), append(w.queue, entry)
	w.cost += MeasureCost(len(request))
	w.countLimited(entry, 1)
	return true
}

// Len returns the number of waiting requests.
func (p *Pool) Len() int { return len(p.entries) - len(p.proposed) }

// HasUrgent reports whether an urgent request waits.
func (p *Pool) HasUrgent() bool {
	return slices.ContainsFunc(p.urgent.windows, func(w *window) bool {
		return slices.ContainsFunc(w.queue, func(entry *poolEntry) bool { return !entry.isTaken })
	})
}

// TakeBatch removes requests within the limits, one from each sender in turn. Urgent requests go
// first, and fill at most half of the batch. The others are grouped by sender, so that a proposal can
// refer to them as ranges. Call AssignSlot next.
func (p *Pool) TakeBatch(maxRequests, maxBytes int, selectLimited Selector) [][]byte {
	taken, usedBytes := p.takeEntries(&p.urgent, nil, maxRequests/2, maxBytes/2, selectLimited)
	urgentCount := len(taken)
	taken, _ = p.takeEntries(&p.normal, taken, maxRequests, maxBytes-usedBytes, selectLimited)
	groupBySender(taken[urgentCount:])
	p.proposed = append(p.proposed, taken...)
	requests := make([][]byte, len(taken))
	for i, entry := range taken {
		requests[i] = entry.request
	}
	return requests
}

// groupBySender sorts taken entries by their senders, stably. Senders are few, so it needs no comparison of entries.
func groupBySender(entries []*poolEntry) {
	bySender := map[schema.MemberID][]*poolEntry{}
	for _, entry := range entries {
		bySender[entry.windows[0].sender] = append(bySender[entry.windows[0].sender], entry)
	}
	for _, sender := range slices.Sorted(maps.Keys(bySender)) {
		entries = entries[copy(entries, bySender[sender]):]
	}
}

// TakeFirst removes and returns the first waiting request that isSelected accepts, urgent ones first, or
// returns nil. Limited is that of Add. Call TakeBatch or AssignSlot next.
func (p *Pool) TakeFirst(isSelected func(sender schema.MemberID, digest schema.Hash) bool) (request []byte, limited *schema.Request) {
	for _, w := range slices.Concat(p.urgent.windows, p.normal.windows) {
		index := slices.IndexFunc(w.queue, func(entry *poolEntry) bool { return !entry.isTaken && isSelected(w.sender, entry.digest) })
		if index >= 0 {
			entry := w.queue[index]
			w.queue = slices.Delete(w.queue, index, index+1)
			w.countLimited(entry, -1)
			entry.isTaken, entry.windows, p.proposed = true, append(entry.windows[:0], w), append(p.proposed, entry)
			return entry.request, entry.limited
		}
	}
	return nil, nil
}

// AssignSlot records the slot of the last batch.
func (p *Pool) AssignSlot(slot uint64) {
	for i := len(p.proposed) - 1; i >= 0 && p.proposed[i].slot == 0; i-- {
		p.proposed[i].slot = slot
	}
}

// MarkProposed keeps the requests with digests from being taken until slot is forgotten. It is for
// a batch of an earlier view.
func (p *Pool) MarkProposed(slot uint64, digests []schema.Hash) {
	for _, digest := range digests {
		if entry := p.getEntry(digest); !entry.isTaken {
			entry.isTaken, entry.slot, entry.windows = true, slot, nil
			p.proposed = append(p.proposed, entry)
		}
	}
}

func (p *Pool) getEntry(digest schema.Hash) *poolEntry {
	if p.entries == nil {
		p.entries = map[schema.Hash]*poolEntry{}
	}
	entry := p.entries[digest]
	if entry == nil {
		entry = &poolEntry{digest: digest}
		p.entries[digest] = entry
	}
	return entry
}

// FindSender returns the member from which the proposed request with digest was taken, or zero.
func (p *Pool) FindSender(digest schema.Hash) schema.MemberID {
	if entry := p.entries[digest]; entry != nil && entry.isTaken && len(entry.windows) > 0 {
		return entry.windows[0].sender
	}
	return 0
}

// ForgetProposed removes the requests of the slots up to lastSlot, which are executed or discarded.
func (p *Pool) ForgetProposed(lastSlot uint64) {
	for len(p.proposed) > 0 && p.proposed[0].slot <= lastSlot {
		entry := p.proposed[0]
		p.proposed[0], p.proposed = nil, p.proposed[1:]
		for _, source := range entry.windows {
			source.cost -= MeasureCost(len(entry.request))
		}
		delete(p.entries, entry.digest)
	}
}

func (l *lane) getWindow(sender schema.MemberID) *window {
	index := slices.IndexFunc(l.windows, func(w *window) bool { return w.sender == sender })
	if index < 0 {
		index, l.windows = len(l.windows), append(l.windows, &window{sender: sender})
	}
	return l.windows[index]
}

// takeEntries appends to taken until it has maxCount entries, or those appended have maxBytes.
func (p *Pool) takeEntries(l *lane, taken []*poolEntry, maxCount, maxBytes int, selectLimited Selector) (_ []*poolEntry, usedBytes int) {
	for emptyCount := 0; emptyCount < len(l.windows) && len(taken) < maxCount; l.nextTurn = (l.nextTurn + 1) % len(l.windows) {
		w := l.windows[l.nextTurn]
		p.skipUnselected(w, l == &p.urgent, selectLimited)
		if len(w.queue) == 0 {
			emptyCount++
			continue
		}
		if usedBytes+len(w.queue[0].request) > maxBytes {
			break
		}
		entry := w.popEntry()
		w.countLimited(entry, -1)
		entry.isTaken, entry.windows = true, append(entry.windows[:0], w)
		taken, usedBytes, emptyCount = append(taken, entry), usedBytes+len(entry.request), 0
	}
	for _, w := range l.windows {
		if len(w.postponed) > 0 {
			w.queue, w.postponed = append(w.postponed, w.queue...), nil
		}
	}
	return taken, usedBytes
}

// skipUnselected pops the entries of w before the first one that the batch may take.
func (p *Pool) skipUnselected(w *window, isUrgent bool, selectLimited Selector) {
	for len(w.queue) > 0 {
		entry, selection := w.queue[0], Take
		if entry.isTaken {
			selection = Discard
		} else if entry.limited != nil {
			selection = selectLimited(w.sender, entry.limited, isUrgent)
		}
		switch selection {
		case Take:
			return
		case Postpone:
			w.postponed = append(w.postponed, w.popEntry())
		case Discard:
			p.discardFirst(w)
		}
	}
}

// discardFirst pops an entry of w, and forgets it unless it is taken or waits in another window.
func (p *Pool) discardFirst(w *window) {
	entry := w.popEntry()
	w.cost -= MeasureCost(len(entry.request))
	w.countLimited(entry, -1)
	if entry.isTaken {
		return
	}
	entry.windows = slices.DeleteFunc(entry.windows, func(other *window) bool { return other == w })
	if len(entry.windows) == 0 {
		delete(p.entries, entry.digest)
	}
}

func (w *window) countLimited(entry *poolEntry, change int) {
	if entry.limited != nil {
		w.limitedCount += change
	}
}

func (w *window) popEntry() *poolEntry {
	entry := w.queue[0]
	w.queue[0], w.queue = nil, w.queue[1:]
	return entry
}
