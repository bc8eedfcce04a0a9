package liar

import (
	"math"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
)

// paddingLength exceeds the payloads that backups relay.
const paddingLength = 9 << 10

// payloadReplyDelay and a round trip of 20 ms are just less than a status interval.
const payloadReplyDelay = 70 * time.Millisecond

// auxiliaryBehaviours worsen delays, waste work or need heartbeats. ListBehaviours omits them.
var auxiliaryBehaviours = map[string]*behaviour{
	"favour-accomplices": {
		summary: "complain about every correct leader, and about no liar",
		onSend:  forMessage((*Liar).complainSelectively), onReceive: forMessage((*Liar).hideComplaint),
	},
	"duplicate-requests": {summary: "answer each proposal with a logged request", onReceive: forMessage((*Liar).forwardDuplicate)},
	"censor-unwatched":   {summary: "as the leader, ignore the forwarded requests that only their entry replica times", onReceive: dropUnwatched},
	"pad-batches":        {summary: "repeat a request in each proposal, until backups relay only its digest", onSend: (*Liar).padProposal},
	"pad-some-batches":   {summary: "propose three batches a second that are too long to relay, within the allowance of waste", onTick: (*Liar).proposePaddedBatch},
	"starve-payloads":    {summary: "let two members fetch each long proposal, and answer them just before they would retry", onSend: (*Liar).starvePayloads},
	"request-payloads":   {summary: "give each member a long payload for a distant slot, and request it again and again", onPeerTick: (*Liar).requestDistantPayload},
	"reserve-slots":      {summary: "claim votes in all slots, so that each new view starts with null batches", onSend: forMessage((*Liar).reserveSlots)},
	"claim-progress":     {summary: "cosign only a size that the log never reaches", onSend: forMessage(claimProgress)},
	"reset-progress":     {summary: "precede each cosignature with one of size 0, and repeat it", onSend: forMessage((*Liar).resetProgress)},
	"overrun-window":     {summary: "as a stalling leader, fill all slots of one member and resign", onReceive: forMessage((*Liar).overrunWindow)},
	"deny-pruning":       {summary: "announce a log without a pruned or missing entry", onSend: forMessage(denyPruning)},

	"flood-stalled-bundles": {summary: "send empty bundles that every member acknowledges to all others", onTick: (*Liar).floodStalledBundles},
	"copy-bundles":          {summary: "give the leader the requests of each bundle before their origin does", onReceive: forMessage((*Liar).copyBundle)},
	"complain-in-advance":   {summary: "complain about every leader and its successor", onSend: forMessage((*Liar).complainInAdvance)},
	"request-storage":       {summary: "have every member store each signed head", onReceive: forMessage((*Liar).requestStorage)},
	"no-storage":            {summary: "acknowledge no stored checkpoint", onSend: dropMessage[*peermsg.CheckpointStored]},

	"forge-history": {
		summary: "send false control reports, floors and history pages, and ask for pages instead of signing",
		onSend:  forMessage((*Liar).forgeControlReport), onCall: forFrame((*Session).requestHistoryPage), onReply: (*Session).forgeHistory,
	},

	"register-long":   {summary: "forward 1,000 valid registrations a second, of over 1 KiB each", onTick: (*Liar).forwardLongRegistrations},
	"record-requests": {summary: "remember the last 15,000 proposed requests", onReceive: forMessage((*Liar).recordRequests)},
	"replay-bundles":  {summary: "send those to each member in a cycle, in bundles that name it as the leader", onPeerTick: (*Liar).replayBundles},
	"distant-batches": {
		summary: "have one member verify rival batches for distant slots, and publish no head",
		onTick:  (*Liar).proposeDistantBatches, onReceive: forMessage((*Liar).relayDistantBatch), onSend: dropSignedHead,
	},

	"empty-batches":   {summary: "keep the pipeline full of empty batches", onTick: (*Liar).proposeEmptyBatches},
	"refused-batches": {summary: "keep the pipeline full of batches with one refused request", onTick: (*Liar).proposeRefusedBatches},
	"costly-batches": {
		summary: "keep a resharing pending, and propose growing batches of one false complaint",
		onSend:  (*Liar).withholdAcknowledgement, onTick: (*Liar).proposeCostlyBatches,
	},
	"forward-refused":  {summary: "forward refused requests to the leader, one at a time", onTick: (*Liar).forwardRefusedRequests},
	"forward-expiring": {summary: "have requests watched that are valid now and expire with the next batch", onTick: (*Liar).broadcastExpiringRequests},
	"forward-complaints": {
		summary: "keep a resharing pending, and have false complaints forwarded and watched",
		onSend:  (*Liar).withholdAcknowledgement, onTick: (*Liar).broadcastFalseComplaints,
	},

	"large-proposals": {summary: "send compact proposals of an unknown epoch with two million empty requests", onPeerTick: sendRepeatedly(getNestedProposal)},
	"padded-receipts": newPaddedReceipts("answer each request with 4 MiB under an unsigned head", 0),
	"future-receipts": newPaddedReceipts("answer each request with 4 MiB under a head of an unknown epoch, and then no GetChain", futureEpoch),

	"withhold-heartbeats": {
		summary: "send heartbeats to just enough members for a quorum",
		onSend:  forLiveness((*Liar).withholdColumn),
	},
	"rotate-heartbeats": {
		summary: "send heartbeats to just enough members for a quorum, and to other ones every 11 s",
		onSend:  forLiveness((*Liar).withholdColumnInTurn),
	},
	"strip-heartbeats": {
		summary: "forward heartbeats altered, or not at all",
		onSend:  forLiveness((*Liar).alterColumn),
	},
	"replay-heartbeats": {
		summary: "repeat and redate heartbeats for a minute",
		onSend:  forLiveness((*Liar).replayColumn),
	},
	"accuse-hosts": {
		summary: "suspect and vote against every host",
		onSend:  dropVotes, onReceive: forLiveness((*Liar).accuseIncarnations),
	},
	"shield-hosts": {summary: "suspect and vote against no host", onSend: dropVotes},
	"expiring-votes": {
		summary: "answer each poll at once, with a vote that expires with the next batch",
		onSend:  dropVotes, onReceive: forLiveness((*Liar).sendExpiringVote),
	},
	"replay-nonces": {
		summary: "suspect every host with the oldest valid nonce of a correct member, and vote against none",
		onSend:  dropVotes, onReceive: forLiveness((*Liar).recordNonce), onTick: (*Liar).replayNonce,
	},
}

// isLedByLiar also holds during the view change, in which a liar's own complaint would count as its resignation.
func (l *Liar) isLedByLiar() bool {
	leader := l.Node.GetViewLeaderName()
	return leader == l.config.Name || slices.Contains(l.plan.Accomplices, leader)
}

func (l *Liar) complainSelectively(p *packet, status *pbft.Status) bool {
	return l.hideComplaint(p, status) || l.complain(p, status)
}

func (l *Liar) hideComplaint(_ *packet, status *pbft.Status) bool {
	if !l.isLedByLiar() {
		return false
	}
	status.Complaint = nil
	return true
}

func dropUnwatched(_ *Liar, p *packet) bool {
	forward, isForward := p.message.(*peermsg.Forward)
	return (isForward && !forward.Urgent || isType[*peermsg.Bundle](p.message)) && p.drop()
}

// forwardDuplicate shifts the log indexes that signers predict from a proposal.
func (l *Liar) forwardDuplicate(p *packet, proposal *pbft.Proposal) bool {
	batch, err := state.ParseBatch(proposal.Payload)
	if err != nil || len(batch.Requests) == 0 || p.peer != proposal.Vote.Member {
		return false
	}
	if l.loggedRequest == nil {
		l.loggedRequest = batch.Requests[0]
	}
	l.send(p.peer, &peermsg.Forward{Slot: math.MaxUint64, Requests: [][]byte{l.loggedRequest}})
	return true
}

func (l *Liar) reserveSlots(_ *packet, viewChange *pbft.ViewChange) bool {
	vote := &viewChange.Vote
	viewChange.Prepared = []pbft.Certificate{{Statement: pbft.Statement{Phase: pbft.PhasePrepare, Epoch: vote.Epoch, Slot: vote.Slot + pbft.SlotCapacity}}}
	vote.Digest = viewChange.HashBody()
	*vote = *l.signVote(*vote)
	return true
}

func (l *Liar) padProposal(p *packet) bool {
	proposal, isProposal := p.message.(*pbft.Proposal)
	return (!isProposal || proposal.Vote.Member == l.directory.Self) && forBatch(padBatch)(l, p)
}

func padBatch(_ *Liar, batch *state.Batch, length int) {
	if len(batch.Requests) > 0 && length < paddingLength {
		batch.Requests = append(batch.Requests, slices.Repeat(batch.Requests[:1], (paddingLength-length)/len(batch.Requests[0]))...)
	}
}

func (l *Liar) proposePaddedBatch() bool {
	const period = 3 * tickInterval
	if !l.isLeader() || l.config.Scheduler.Now()%period >= tickInterval {
		return false
	}
	count := 1 + paddingLength/len(l.forgeRequests(refusedOperation, 1, time.Minute)[0])
	return l.Node.ProposeRequests(l.forgeRequests(refusedOperation, count, time.Minute))
}

func (l *Liar) starvePayloads(p *packet) bool {
	if honest := l.listHonestMembers(); slices.Index(honest, p.peer) < len(honest)-l.getMembership().MaxFaulty() {
		return false
	}
	switch message := p.message.(type) {
	case *pbft.Proposal:
		if len(message.Payload) < paddingLength {
			return false
		}
		if vote := &message.Vote; vote.Slot%4 == 0 { // A prompt reply, although nobody has asked for it, makes this liar the first choice.
			l.send(p.peer, wrapConsensus(vote.Epoch, vote))
			l.send(p.peer, wrapConsensus(vote.Epoch, &pbft.PayloadReply{PayloadRequest: pbft.PayloadRequest{Slot: vote.Slot, Digest: vote.Digest}, Payload: message.Payload}))
		}
		return p.drop()
	case *pbft.PayloadReply:
		p.delay = payloadReplyDelay
		return true
	}
	return false
}

// forBatch returns a hook that modifies the batch of each proposal, whose encoding has length bytes.
func forBatch(modify func(l *Liar, batch *state.Batch, length int)) packetHook {
	return func(l *Liar, p *packet) bool {
		switch message := p.message.(type) {
		case *pbft.Proposal:
			p.message = l.rewriteBatch(message, func(batch *state.Batch) { modify(l, batch, len(message.Payload)) })
			return true
		case *pbft.Vote:
			// The node's votes for its own batches would be evidence.
			return l.Node.Status().Leader == l.config.Name && p.drop()
		}
		return false
	}
}

func denyPruning(_ *Liar, _ *packet, announce *peermsg.Announce) bool {
	isLie := announce.FirstIndex != 0 || announce.MissingEnd != 0
	announce.FirstIndex, announce.MissingEnd = 0, 0
	return isLie
}
