package pbft

import (
	"cmp"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// This file fetches the payloads that a member lacks. A head may wait for that member, and the leader monitor excuses that wait.
// So faulty members must not be able to prolong it more than rarely. See journal/bugs/consensus/starved-members-extend-deadlines.md.

const (
	// A peer gets maxPayloadReplies in a status interval. It asks one holder for half of that in each of its own, if it has a choice.
	maxPayloadReplies = SlotCapacity / 2
	// payloadDelayDecayIntervals is the time constant, in status intervals, with which a slow holder gets another turn.
	payloadDelayDecayIntervals = 3000
	// maxSentRequests bounds the memory of a slot whose payload does not arrive.
	maxSentRequests = schema.MaxMembers
)

type sentRequest struct {
	holder *peer
	sentAt time.Duration
}

// requestPayloads asks one holder for each missing payload. Retries go to the next holder after a growing delay,
// so that a slow link is not filled with duplicates, or as soon as there is a much faster holder.
func (c *Core) requestPayloads(s *slot) {
	isDue := c.clock >= s.nextRequest
	if isDue {
		s.nextRequest = 0
	} else if len(s.requests) == 0 {
		return
	}
	for _, digest := range c.listNeededDigests(s) {
		if s.hasPayload(digest) {
			continue
		}
		holder := c.selectHolder(s, c.listHolders(s, digest))
		if holder == nil || !isDue && !s.hasOnlyAskedSlowerThan(holder) {
			continue
		}
		c.sendMessage(holder, &PayloadRequest{s.number, digest})
		holder.requestCount++
		s.requests = append(s.requests[max(0, len(s.requests)+1-maxSentRequests):], sentRequest{holder, c.clock})
		s.nextRequest = c.clock + min(time.Duration(len(s.requests))*c.config.StatusInterval, c.monitor.timeout/2)
	}
}

func (s *slot) hasOnlyAskedSlowerThan(holder *peer) bool {
	return !slices.ContainsFunc(s.requests, func(r sentRequest) bool { return r.holder.payloadDelay <= 2*holder.payloadDelay })
}

// requestDuePayloads sends the requests whose delay has passed.
func (c *Core) requestDuePayloads() {
	for _, s := range c.slots {
		if s.nextRequest != 0 && c.clock >= s.nextRequest {
			c.requestPayloads(s)
		}
	}
}

// selectHolder returns the fastest of the holders that have not been asked for s, else the one whose turn it is, or nil if there is none.
func (c *Core) selectHolder(s *slot, holders []*peer) *peer {
	if len(holders) == 0 {
		return nil
	}
	// Members that know no delays start at different holders.
	first := c.self.index % len(holders)
	return slices.MinFunc(slices.Concat(holders[first:], holders[:first]), func(a, b *peer) int {
		return cmp.Or(
			cmp.Compare(s.findLastRequest(a), s.findLastRequest(b)),
			cmp.Compare(2*a.requestCount/maxPayloadReplies, 2*b.requestCount/maxPayloadReplies),
			cmp.Compare(a.payloadDelay, b.payloadDelay),
		)
	})
}

// findLastRequest returns the index in requests of the last one to holder, or -1.
func (s *slot) findLastRequest(holder *peer) int {
	for index, r := range slices.Backward(s.requests) {
		if r.holder == holder {
			return index
		}
	}
	return -1
}

// endRequests charges each holder that was asked with the time until now, when a payload of s has arrived from any peer.
func (c *Core) endRequests(s *slot) {
	for _, r := range s.requests {
		r.holder.payloadDelay = max(r.holder.payloadDelay, c.clock-r.sentAt)
	}
	s.requests = nil
}

// listHolders returns the responsive peers that claim to hold the payload with digest.
func (c *Core) listHolders(s *slot, digest schema.Hash) []*peer {
	var holders []*peer
	for _, p := range c.peers {
		if p != c.self && !c.isSilent(p) && c.isHolder(s, digest, p) {
			holders = append(holders, p)
		}
	}
	return holders
}

func (c *Core) isHolder(s *slot, digest schema.Hash, p *peer) bool {
	if s.prepares[p.index].Digest == digest || s.commits[p.index].Digest == digest {
		return true
	}
	if s.decision != nil && s.decision.Digest == digest {
		return slices.ContainsFunc(s.decision.Endorsements, func(e Endorsement) bool { return e.Member == p.ID })
	}
	if viewChange := c.view.findCollected(p.ID); viewChange != nil {
		prepared := viewChange.findPrepared(s.number)
		return prepared != nil && prepared.Digest == digest
	}
	return p == c.getLeader(c.view.number)
}

func (c *Core) handlePayloadRequest(sender *peer, request *PayloadRequest) {
	s := c.getSlot(request.Slot)
	if s == nil || sender.payloadBudget == 0 {
		return
	}
	if data, ok := s.findPayload(request.Digest); ok {
		sender.payloadBudget--
		c.sendMessage(sender, &PayloadReply{*request, data})
	}
}

func (c *Core) handlePayloadReply(sender *peer, reply *PayloadReply) error {
	s := c.getSlot(reply.Slot)
	if s == nil || s.hasPayload(reply.Digest) {
		return nil
	}
	if err := c.offerPayload(s, reply.Digest, reply.Payload); err != nil {
		return err
	}
	c.advanceSlot(s)
	c.assembleNewView()
	return nil
}
