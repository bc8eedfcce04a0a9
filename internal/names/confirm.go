package names

import (
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// ConfirmHead calls done once, perhaps before it returns: with nil when a quorum has attested that the Server's
// head holds every entry that was committed before the call, or with a temporary refusal. It is a sync
// of no names by the replica itself.
func (s *Server) ConfirmHead(done func(*schema.Refusal)) {
	// The nonce is constant, since each round adds its number.
	request := &SyncRequest{Nonce: new(schema.Hash), Held: new(HeldSelection)}
	session := s.NewSession()
	session.Close() // It stores no selection, and does not count as a resolver.
	session.HandleSync(wire.Marshal(request), func(_ []byte, refusal *schema.Refusal) { done(refusal) })
}
