package liar

import (
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
)

// advanceAge dates consecutive batches in a sawtooth. The highest time becomes valid only after the
// lowest, which follows it, has arrived. If backups accept both, the state takes the step back for
// a clock correction, and the next ascent adds to log age again.
func (l *Liar) advanceAge(p *packet, proposal *pbft.Proposal) bool {
	if proposal.Vote.Member != l.directory.Self || p.peer != l.listHonestMembers()[0] {
		return false
	}
	skew := l.Node.CommittedView().Parameters().MaxClockSkew
	offsets := [...]time.Duration{-skew + 15*time.Millisecond, -skew / 3, skew / 3, skew + 40*time.Millisecond}
	l.clock.offset.Store(int64(l.plan.ClockOffset + offsets[proposal.Vote.Slot%uint64(len(offsets))]))

	l.config.Scheduler.After(0, func() { l.Node.ProposeRequests(nil) })
	return true
}

// withholdSlot delays one proposal in 15 to just under the timeout of consensus, and sends all others at once.
func (l *Liar) withholdSlot(p *packet) bool {
	vote, _ := p.message.(*pbft.Vote)
	if proposal, isProposal := p.message.(*pbft.Proposal); isProposal {
		vote = &proposal.Vote
	}
	if vote == nil || vote.Phase != pbft.PhasePrepare || vote.Slot%15 != 0 || l.Node.Status().Leader != l.config.Name {
		return false
	}
	p.delay = 850 * time.Millisecond
	return true
}
