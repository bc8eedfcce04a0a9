package admission

import (
	"crypto/sha256"
	"slices"

	"github.com/lomafreight/septet/schema"
)

// The window of an entry replica: how much it may have forwarded and not yet answered.
const (
	WindowRequests = 2048
	WindowBytes    = 1 << 20
)

// shortLaneLength is the length of the normal lane below which duplicates are removed.
const shortLaneLength = 64

// A Pool holds the requests that wait at the leader. It does not look inside them: a batch may
// hold invalid requests, which a WasteMeter bounds.
//
// Each sender has two lanes. The urgent one carries control operations and overdue requests,
// which every replica forwards. In the normal one, duplicates come from the early hedges of clients.
type Pool struct {
	urgent, normal lane
	urgentDigests  map[schema.Hash]bool // waiting, or proposed and not yet executed
	// normalSenders holds the sender of each such request that found the normal lane short. It is in
	// the next batch, so a liar cannot delay another sender's request by forwarding it first.
	normalSenders map[schema.Hash]schema.MemberID
}

// Add queues a request, unless it overflows the sender's window or is a known duplicate.
func (p *Pool) Add(sender schema.MemberID, request []byte, urgent bool) {
	if !urgent {
		p.addNormal(sender, request)
		return
	}
	if digest := sha256.Sum256(request); !p.urgentDigests[digest] && p.urgent.add(sender, request) {
		if p.urgentDigests == nil {
			p.urgentDigests = map[schema.Hash]bool{}
		}
		p.urgentDigests[digest] = true
	}
}

func (p *Pool) addNormal(sender schema.MemberID, request []byte) {
	if p.normal.length >= shortLaneLength {
		p.normal.add(sender, request)
		return
	}
	digest := sha256.Sum256(request)
	if first, isKnown := p.normalSenders[digest]; (!isKnown || first == sender) && p.normal.add(sender, request) {
		if p.normalSenders == nil {
			p.normalSenders = map[schema.Hash]schema.MemberID{}
		}
		p.normalSenders[digest] = sender
	}
}

// Forget lets the request with digest be added again, once its batch has executed.
func (p *Pool) Forget(digest schema.Hash) {
	delete(p.urgentDigests, digest)
	delete(p.normalSenders, digest)
}

// ForgetProposed lets every request be added again, after proposals may have been discarded.
func (p *Pool) ForgetProposed() { p.urgentDigests, p.normalSenders = nil, nil }

// Len returns the number of waiting requests.
func (p *Pool) Len() int { return p.urgent.length + p.normal.length }

// TakeBatch removes requests within the limits, one from each sender in turn. Urgent requests go
// first, and fill at most half of the batch.
func (p *Pool) TakeBatch(maxRequests, maxBytes int) (batch Batch) {
	usedBytes := p.urgent.take(&batch, maxRequests/2, maxBytes/2)
	p.normal.take(&batch, maxRequests, maxBytes-usedBytes)
	return batch
}

// A Batch is requests with the sender of each.
type Batch struct {
	Requests [][]byte
	Senders  []schema.MemberID
}

type lane struct {
	windows []*window // those that are not empty, in the order of their turns
	length  int
}

type window struct {
	sender   schema.MemberID
	requests [][]byte
	bytes    int
}

func (l *lane) add(sender schema.MemberID, request []byte) bool {
	index := slices.IndexFunc(l.windows, func(w *window) bool { return w.sender == sender })
	if index < 0 {
		index, l.windows = len(l.windows), append(l.windows, &window{sender: sender})
	}
	// The factor 2 is slack for a sender that forwards its window again.
	w := l.windows[index]
	if len(w.requests) >= 2*WindowRequests || w.bytes >= 2*WindowBytes {
		return false
	}
	w.requests, w.bytes = append(w.requests, slices.Clone(request)), w.bytes+len(request)
	l.length++
	return true
}

func (l *lane) take(batch *Batch, maxRequests, maxBytes int) (usedBytes int) {
	for len(l.windows) > 0 && len(batch.Requests) < maxRequests {
		w := l.windows[0]
		request := w.requests[0]
		if usedBytes+len(request) > maxBytes {
			break
		}
		batch.Requests, batch.Senders = append(batch.Requests, request), append(batch.Senders, w.sender)
		usedBytes += len(request)
		w.requests[0], w.requests, w.bytes = nil, w.requests[1:], w.bytes-len(request)
		l.length--
		if l.windows = l.windows[1:]; len(w.requests) > 0 {
			l.windows = append(l.windows, w)
		}
	}
	return usedBytes
}
