package relay

import (
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

func (s *Session) serveSync(c *call, sync *protocol.Sync) {
	if s.names == nil {
		s.names = s.core.names.NewSession()
		s.names.SetAccount(string(c.Key[:]))
		s.names.NeedsWholeReplies = sync.NeedsWholeReply
		s.conn.EnableSampling(string(c.Key[:]))
	}
	s.names.HandleSync(sync.Payload, func(payload []byte, refusal *schema.Refusal) {
		if refusal != nil {
			c.Refuse(refusal)
			return
		}
		c.Reply(&protocol.SyncReply{Payload: payload})
	})
}
