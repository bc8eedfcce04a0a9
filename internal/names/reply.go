package names

import (
	"errors"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/base/workcount"
	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/schema"
)

// buildReplies runs off the loop, and returns the buffer for the next batch. Resolvers that share a round mostly shared
// their previous one, so a batch needs few distinct consistency proofs.
func (s *Server) buildReplies(buffer []byte, batch []*pendingSync, membership *schema.Membership) []byte {
	workcount.Add(workcount.SyncReply, len(batch))
	headers := map[headerKey]SyncReply{}
	for _, pending := range batch {
		reply, err := s.buildHeader(headers, pending, membership)
		switch {
		case err != nil:
		case pending.Mirror != nil:
			buffer, err = s.appendMirrorUpdate(buffer[:0], pending)
		default:
			buffer, err = delta.Append(buffer[:0], &pending.base, &pending.next, MaxDeltaLength)
		}
		switch {
		case errors.Is(err, errBaseNotRetained):
			pending.refusal = errBaseNotRetained
		case errors.Is(err, delta.ErrTooLarge):
			pending.refusal = schema.Refuse(schema.Conflict, "selected names exceed the reply limit of %d bytes", MaxDeltaLength)
		case err != nil:
			pending.refusal = schema.Refuse(schema.Unavailable, "prove consistency: %v", err)
		default:
			const headAndProofLength = 3 << 10
			reply.Freshness, reply.Relayed, reply.Delta, reply.RefreshInterval = pending.freshness, pending.relayed, buffer, pending.interval
			pending.payload = wire.Append(make([]byte, 0, headAndProofLength+len(buffer)), &reply)
		}
	}
	if cap(buffer) > 1<<20 { // Few replies need so much.
		return nil
	}
	return buffer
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
