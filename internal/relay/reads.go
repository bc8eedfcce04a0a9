package relay

import "github.com/lomafreight/septet/internal/net/protocol"

// buildChainReply needs no enrolment, as at a replica. The reply has no head.
func (c *Core) buildChainReply(call *protocol.GetChain) *protocol.ChainReply {
	chain := c.host.Trust.GetChain()
	links := chain.LinksFrom(call.Epoch)
	reply := &protocol.ChainReply{Links: links[:min(len(links), protocol.MaxLinksPerReply)]}
	if call.WithGenesis {
		reply.Genesis = chain.Genesis()
	}
	return reply
}
