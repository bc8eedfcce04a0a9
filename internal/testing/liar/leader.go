package liar

import (
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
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

// overrunDelay, from the first bundle of stalled requests, ends before the members complain with sites 70 ms apart.
const overrunDelay = 30 * time.Millisecond

// overrunWindow gives the last correct member a proposal for every slot, and resigns before it can relay them. The view
// change of that member then has a reservation that the successor must use if the liars withhold theirs.
func (l *Liar) overrunWindow(_ *packet, bundle *peermsg.Bundle) bool {
	view := l.Node.Status().View
	if bundle.Leader != 0 || l.Node.GetViewLeaderName() != l.config.Name || l.overrunView == view+1 {
		return false
	}
	l.overrunView = view + 1
	l.config.Scheduler.After(overrunDelay, func() {
		epoch, honest, lastSlot := l.Node.Chain().Epoch(), l.listHonestMembers(), l.Node.CommittedView().Seal().Slot
		payload := wire.Marshal(&state.Batch{Proposer: l.directory.Self, Time: schema.TimestampOf(l.config.Scheduler.WallTime())})
		for offset := range uint64(pbft.SlotCapacity) {
			statement := pbft.Statement{Phase: pbft.PhasePrepare, Epoch: epoch, View: view, Slot: lastSlot + 1 + offset, Digest: pbft.HashPayload(payload)}
			l.send(honest[len(honest)-1], wrapConsensus(epoch, &pbft.Proposal{Vote: *l.signVote(pbft.Vote{Statement: statement}), Payload: payload}))
		}
		complaint := l.signVote(pbft.Vote{Statement: l.makeComplaint(view)})
		l.broadcast(wrapConsensus(epoch, &pbft.Status{View: view, Active: true, Checkpoint: lastSlot, Complaint: complaint}))
	})
	return true
}
