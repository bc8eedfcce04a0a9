package names

import (
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/schema"
)

const (
	// maxSessionSyncs bounds the concurrent syncs of one session. A resolver has one, and perhaps
	// an earlier one that it has abandoned.
	maxSessionSyncs = 4
	// maxStoredSelectors bounds the selectors of all sessions, at 36 bytes each. Beyond its share, a
	// session stores nothing and its resolver sends the selection with every sync.
	maxStoredSelectors = 4 << 20

	// A share is charged time for its requests and replies, and is refused while it owes more
	// than sessionBurst: about 500 syncs or 10 MB a second. The largest reply is paid down to that
	// within RefreshInterval.
	syncCost     = 2 * time.Millisecond
	selectorCost = 250 * time.Nanosecond
	byteCost     = 100 * time.Nanosecond
	sessionBurst = time.Second
)

// A rateLimit is a token bucket, kept as the time at which it is full again.
type rateLimit struct {
	fullAt time.Duration
}

func (l *rateLimit) getDebt(now time.Duration) time.Duration { return l.fullAt - now }
func (l *rateLimit) addCost(now, cost time.Duration)         { l.fullAt = max(l.fullAt, now) + cost }

// A Session is the state of one client connection: the selection that its resolver holds, so that
// a sync need not repeat it.
type Session struct {
	// GetRelayHost, unless nil, returns the name of the connection's host if that is granted to be a relay, or "".
	GetRelayHost func() string
	// NeedsWholeReplies is set for a program before protocol.PagedRepliesVersion.
	NeedsWholeReplies bool

	server *Server
	*share
	// releaseShare is nil before SetAccount.
	releaseShare func()
	// stored holds the selections before and after the last request, whose reply may be lost.
	stored       []storedSelection
	pendingCount int
	// counted is set while the session is in the Server's sessionCount.
	counted, closed bool
}

type storedSelection struct {
	id        uint64
	selection delta.Selection
}

// NewSession returns the Session for a connection. The caller must Close it.
func (s *Server) NewSession() *Session { return &Session{server: s, share: new(share)} }

// Close releases the session's selection. Pending syncs still get their callbacks.
func (s *Session) Close() {
	if s.counted {
		s.server.sessionCount--
	}
	if s.releaseShare != nil && !s.closed { // The debt outlasts the connection.
		s.server.config.Scheduler.After(exchangeTimeout, s.releaseShare)
	}
	s.counted, s.closed = false, true
	s.storeSelections()
}

// HandleSync serves the payload of a protocol.Sync. It calls reply once, on the loop and perhaps
// before it returns, with either the payload of a protocol.SyncReply or a refusal.
func (s *Session) HandleSync(payload []byte, reply func(payload []byte, refusal *schema.Refusal)) {
	server := s.server
	pending, refusal := s.admitSync(payload)
	if refusal != nil {
		server.stats.Refusals++
		reply(nil, refusal)
		return
	}
	if !s.counted && !s.closed {
		s.counted = true
		server.sessionCount++
	}
	pending.callback = reply
	s.pendingCount++
	server.pendingCount++
	server.acquireRelayPriority(pending)
	server.scheduleSync(pending)
}

func (s *Session) admitSync(payload []byte) (*pendingSync, *schema.Refusal) {
	server, now := s.server, s.server.config.Scheduler.Now()
	if refusal := s.checkDebt(now); refusal != nil {
		return nil, refusal
	}
	if s.pendingCount >= maxSessionSyncs || server.pendingCount >= maxPendingSyncs {
		refusal := schema.Refuse(schema.Overloaded, "sync limit is reached: the connection has %d pending and the replica %d", s.pendingCount, server.pendingCount)
		refusal.RetryAfter = roundRetryInterval
		return nil, refusal
	}
	s.limit.addCost(now, syncCost+byteCost*time.Duration(len(payload)))
	var request SyncRequest
	if err := wire.Unmarshal(payload, &request); err != nil {
		return nil, schema.Refuse(schema.Malformed, "%v", err)
	}
	if request.Preimage != nil {
		s.limit.addCost(now, heartbeatCharge*time.Duration(len(request.Preimage.Heartbeats)))
	}
	if refusal := server.checkPreimage(&request); refusal != nil {
		return nil, refusal
	}
	if server.head == nil {
		return nil, schema.Refuse(schema.Unavailable, "replica has no committed head")
	}
	// A resolver spells out its selection unless its last reply came from this server.
	if request.Held != nil && server.isSaturated() && !s.closed && (s.GetRelayHost == nil || s.GetRelayHost() == "") {
		return nil, errSaturated
	}
	held, found := s.findSelection(&request)
	if !found {
		return nil, schema.Refuse(schema.NotFound, "connection has no selection with ID %d", request.HeldID)
	}
	s.limit.addCost(now, selectorCost*time.Duration(len(held.Selectors())))
	next := held.Update(request.Add, request.Remove)
	if count := len(next.Selectors()); count > MaxSelectors {
		return nil, schema.Refuse(schema.Malformed, "selection has %d selectors, expected at most %d", count, MaxSelectors)
	}
	if request.NextID == request.HeldID {
		s.storeSelections(storedSelection{request.NextID, next})
	} else {
		s.storeSelections(storedSelection{request.NextID, next}, storedSelection{request.HeldID, held})
	}
	base := server.versions.findTrie(request.Size, request.NameRoot)
	isMirror := request.Mirror != nil
	var allowed *deferral
	if add := deferSelectors(request.Add, held); add != nil && !s.NeedsWholeReplies {
		allowed = &deferral{add, request.Remove, request.NextID}
	}
	return &pendingSync{
		deferral:     allowed,
		SyncOptions:  request.SyncOptions,
		claimsRelay:  request.IsRelayTier && isMirror,
		isRefresh:    request.Nonce != nil && len(request.Add) == 0 && base.Len() > 0 && (!request.IsRelayTier || !isMirror),
		isNewSession: request.Held != nil,
		session:      s,
		nonce:        request.Nonce,
		admittedAt:   now,
		deadline:     now + server.getQuorumTimeout(),
		oldSize:      request.Size,
		oldNameRoot:  request.NameRoot,
		oldRoot:      request.LogRoot,
		base:         delta.Version{Trie: base, Selection: held, Offsets: request.HeldOffsets},
		next:         delta.Version{Selection: next},
	}, nil
}

func (s *Session) findSelection(request *SyncRequest) (delta.Selection, bool) {
	if request.Held != nil {
		return delta.NewSelection(request.Held.Sample).Update(request.Held.Selectors, nil), true
	}
	for _, stored := range s.stored {
		if stored.id == request.HeldID {
			return stored.selection, true
		}
	}
	return delta.Selection{}, false
}

// storeSelections replaces the stored selections, as far as maxStoredSelectors allows.
func (s *Session) storeSelections(selections ...storedSelection) {
	budget := &s.server.storedSelectors
	for _, stored := range s.stored {
		budget.Release(s.share, len(stored.selection.Selectors()))
	}
	clear(s.stored)
	s.stored = s.stored[:0]
	for _, stored := range selections {
		if !s.closed && budget.Reserve(s.share, len(stored.selection.Selectors()), maxStoredSelectors) {
			s.stored = append(s.stored, stored)
		}
	}
}

func (s *Session) finishSync(pending *pendingSync) {
	s.pendingCount--
	s.server.releaseRelayPriority(pending)
	if pending.isDeferred && len(s.stored) > 0 && s.stored[0].id == pending.deferral.nextID {
		s.storeSelections(append([]storedSelection{{getDeferredID(pending.deferral.nextID), pending.next.Selection}}, s.stored[1:]...)...)
	}
	stats := &s.server.stats
	if pending.refusal == nil {
		stats.Syncs++
		stats.ReplyBytes += uint64(len(pending.payload))
	} else {
		stats.Refusals++
	}
	pending.callback(pending.payload, pending.refusal)
}
