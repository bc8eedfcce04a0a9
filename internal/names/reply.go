package names

import (
	"errors"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/base/workcount"
	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/schema"
)

// A replyWorker holds the memory that one batch of replies after another uses.
type replyWorker struct {
	encoder delta.Encoder
	delta   []byte
}

// buildReplies runs off the loop. Resolvers that share a round mostly shared
// their previous one, so a batch needs few distinct consistency proofs.
func (s *Server) buildReplies(w *replyWorker, batch []*pendingSync, membership *schema.Membership) {
	workcount.Add(workcount.SyncReply, len(batch))
	headers := map[headerKey]SyncReply{}
	for _, pending := range batch {
		reply, err := s.buildHeader(headers, pending, membership)
		switch {
		case err != nil:
		case pending.Mirror != nil:
			w.delta, err = s.appendMirrorUpdate(w.delta[:0], pending)
		default:
			err = w.encodeDelta(pending)
		}
		switch {
		case errors.Is(err, errBaseNotRetained):
			pending.refusal = errBaseNotRetained
		case errors.Is(err, delta.ErrTooLarge):
			pending.refusal = schema.Refuse(schema.Conflict, "selected names exceed the reply limit of %d bytes", MaxDeltaLength)
		case err != nil:
			pending.refusal = schema.Refuse(schema.Unavailable, "prove consistency: %v", err)
		default:
			reply.Freshness, reply.Relayed, reply.Delta, reply.RefreshInterval = pending.freshness, pending.relayed, w.delta, pending.interval
			reply.IsDeferred = pending.isDeferred
			pending.payload = wire.Marshal(&reply)
		}
	}
	if cap(w.delta) > 1<<20 { // Few replies need so much.
		w.delta = nil
	}
}

// encodeDelta defers the added names of a long reply, if it may.
func (w *replyWorker) encodeDelta(pending *pendingSync) (err error) {
	if pending.deferral != nil {
		if w.delta, err = w.encoder.Append(w.delta[:0], &pending.base, &pending.next, maxUndeferredLength); err == nil {
			return nil
		}
		pending.isDeferred, pending.next.Selection = true, pending.base.Selection.Update(pending.deferral.add, pending.deferral.remove)
	}
	w.delta, err = w.encoder.Append(w.delta[:0], &pending.base, &pending.next, MaxDeltaLength)
	return err
}

// A deferral is the change of selection that may replace the one with nextID.
type deferral struct {
	add, remove []delta.Selector
	nextID      uint64
}

type headerKey struct {
	oldSize, newSize int64
}

// buildHeader returns a reply with only Head and Consistency.
func (s *Server) buildHeader(cache map[headerKey]SyncReply, pending *pendingSync, membership *schema.Membership) (header SyncReply, err error) {
	if pending.head == nil || pending.oldSize == pending.head.Size {
		return header, nil
	}
	key := headerKey{pending.oldSize, pending.head.Size}
	if cached, found := cache[key]; found {
		return cached, nil
	}
	header.Head, header.Consistency = pending.head, pending.consistency
	if key.oldSize > 0 && header.Consistency == nil {
		header.Consistency, err = s.config.ProveConsistency(key.oldSize, key.newSize)
	}
	if err != nil {
		return header, err
	}
	if key.oldSize > 0 {
		header.Head, header.Consistency = compactHeader(key.oldSize, header.Head, header.Consistency, membership)
	}
	cache[key] = header
	return header, nil
}
