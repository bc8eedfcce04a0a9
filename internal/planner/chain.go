package planner

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// SyncChain merges the chains and heads of all replicas that answer. Both verify themselves, so it asks abandoned members too.
func (p *Planner) SyncChain() {
	maps.DeleteFunc(p.failures, func(address string, _ Reply) bool { return !slices.Contains(p.abandonedAddresses, address) })
	for previous := (*verify.Chain)(nil); p.chain != previous; {
		previous = p.chain
		for _, reply := range p.callEveryAddress(&protocol.GetChain{Epoch: p.chain.GetSyncEpoch(p.getLargestHead())}) {
			message, err := getMessage[*protocol.ChainReply](reply)
			if err != nil {
				continue
			}
			if merged, err := p.chain.Merge(message.Links, p.getLargestHead()); err == nil && merged != p.chain {
				p.setChain(merged)
			}
			p.addHead(message.Head)
		}
	}
}

func (p *Planner) setChain(chain *verify.Chain) {
	p.chain = chain
	p.heads = slices.DeleteFunc(p.heads, func(head *schema.Head) bool { return chain.VerifyHead(head) != nil })
	p.addHead(chain.GetLastBoundary())
	p.addMemberAddresses(chain.Latest().Members)
}

// addHead ignores a head that is nil, known, dropped or invalid.
func (p *Planner) addHead(head *schema.Head) {
	if head == nil || slices.ContainsFunc(p.heads, func(known *schema.Head) bool { return known.Tree == head.Tree }) || p.chain.VerifyHead(head) != nil {
		return
	}
	p.heads = append(p.heads, head)
	slices.SortStableFunc(p.heads, func(a, b *schema.Head) int { return cmp.Compare(a.Size, b.Size) })
}

// getLargestHead returns nil if no head is known.
func (p *Planner) getLargestHead() *schema.Head {
	if len(p.heads) == 0 {
		return nil
	}
	return p.heads[len(p.heads)-1]
}

// offerChain gives each replica the links that it lacks, and offers no link twice.
func (p *Planner) offerChain() {
	offeredEpochs := make([]uint64, len(p.addresses))
	var calls []Call
	var indexes []int
	for index, address := range p.addresses {
		calls, indexes = append(calls, Call{address, &protocol.OfferLinks{}}), append(indexes, index)
	}
	for len(calls) > 0 {
		replies, repliedIndexes := p.callAll(calls), indexes
		calls, indexes = nil, nil
		for i, index := range repliedIndexes {
			reply, err := getMessage[*protocol.EpochReply](replies[i])
			if err != nil {
				continue
			}
			// A reply names the last epoch with a known head, which no recovery link advances.
			epoch := max(reply.Epoch, offeredEpochs[index])
			if epoch >= p.chain.Epoch() {
				continue
			}
			offer := protocol.NewOffer(p.chain.LinksFrom(epoch))
			offeredEpochs[index] = epoch + uint64(max(1, len(offer.Links)))
			calls, indexes = append(calls, Call{p.addresses[index], offer}), append(indexes, index)
		}
	}
}
