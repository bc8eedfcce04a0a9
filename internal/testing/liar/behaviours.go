package liar

import (
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// A behaviour is a set of hooks, any of which may be nil. Each reports whether it has lied.
type behaviour struct {
	summary           string
	onSend, onReceive packetHook
	onCall, onReply   frameHook
	onTick            func(*Liar) bool
	// onPeerTick is called in each tick for each peer that the rule affects.
	onPeerTick func(*Liar, schema.MemberID) bool
}

type (
	packetHook func(*Liar, *packet) bool
	frameHook  func(*Session, *frame) bool
)

var behaviours = map[string]*behaviour{
	"silent": {
		summary: "keep connections open and send nothing",
		onSend:  func(_ *Liar, p *packet) bool { return p.drop() },
		onCall:  func(_ *Session, f *frame) bool { return f.drop() },
	},
	"flood":            {summary: "send peers invalid messages and the valid messages that cost them most", onTick: (*Liar).floodPeers},
	"invalid-requests": {summary: "forward full windows of badly signed requests to the leader", onTick: (*Liar).forwardInvalidRequests},
	"invalid-batches":  {summary: "fill each proposal with badly signed requests", onSend: forBatch((*Liar).addInvalidRequests)},

	"equivocate": {
		summary: "propose two batches for one slot, and vote for both",
		onSend:  (*Liar).equivocate, onReceive: forMessage((*Liar).supportEquivocation),
	},
	"no-votes":  {summary: "withhold prepare and commit votes", onSend: dropMessage[*pbft.Vote]},
	"bad-votes": {summary: "send votes with bad signatures, digests, views and slots", onSend: forMessage((*Liar).corruptVote)},
	"complain":  {summary: "complain about every leader", onSend: forMessage((*Liar).complain)},
	"forge-view-changes": {
		summary: "forge complaint certificates, view changes and new views",
		onSend:  (*Liar).forgeViewChange,
	},
	"starve-minority":      {summary: "send proposals, votes and cosignatures to just enough members for a quorum", onSend: (*Liar).starveMinority},
	"slow-leader":          {summary: "delay each proposal by 200 ms", onSend: delayMessage[*pbft.Proposal](200 * time.Millisecond)},
	"slightly-slow-leader": {summary: "delay each proposal by 35 ms", onSend: delayMessage[*pbft.Proposal](35 * time.Millisecond)},
	"withhold-slot":        {summary: "delay one proposal in 15 by 850 ms", onSend: (*Liar).withholdSlot},
	"skew-time":            {summary: "move batch time to either end of the skew bound", onTick: (*Liar).skewClock},
	"forge-time":           {summary: "propose batch times a year from the true time", onSend: forBatch(forgeBatchTime)},
	"unlimited-age":        {summary: "omit the maximum age of each batch", onSend: forBatch(func(_ *Liar, batch *state.Batch, _ int) { batch.MaxAge = 0 })},
	"stop-age":             {summary: "give each batch a maximum age that has passed", onSend: forBatch(func(_ *Liar, batch *state.Batch, _ int) { batch.MaxAge = time.Millisecond })},
	"advance-age":          {summary: "date batches in a sawtooth, so that log age gains on real time", onSend: forMessage((*Liar).advanceAge)},

	"censor-host":       newCensor("ignore the requests of the first host that asks for a certificate", (*Liar).isFromCensoredHost),
	"censor-datacenter": newCensor("ignore the requests that enter in one other datacenter", (*Liar).isFromCensoredDatacenter),
	"censor-renewals":   newCensor("ignore the renewals of other replicas", (*Liar).isRenewal),

	"no-cosignatures":  {summary: "withhold cosignatures", onSend: dropMessage[*peermsg.Cosign]},
	"bad-cosignatures": {summary: "send invalid cosignatures, some of which ZIP-215 accepts", onSend: forMessage((*Liar).corruptCosignature)},
	"no-attestations":  {summary: "withhold freshness attestations", onSend: forMessage(dropAttestation)},
	"bad-attestations": {summary: "attest size 0, a huge size, or with a bad signature", onSend: forMessage((*Liar).corruptAttestation)},
	"no-shares":        {summary: "give commitments and withhold signature shares", onSend: (*Liar).withholdShares},
	"bad-shares":       {summary: "send invalid signature shares and false refusals", onSend: (*Liar).corruptEitherShares},
	"sign-unlogged":    {summary: "ask for shares for what is not a logged certificate, and reuse nonces", onSend: forMessage((*Liar).forgeSignRequest)},
	"bad-dealing":      {summary: "deal shares that do not match the commitments", onSend: (*Liar).corruptDealing},
	"no-ceremony":      {summary: "withhold every step of a key ceremony", onSend: (*Liar).withholdCeremonyStep},
	"zero-share-dealing": {
		summary: "deal last, so that this member's own new shares are zero",
		onSend:  (*Liar).deferDealing, onTick: (*Liar).submitZeroShareDealing,
	},

	"replay": {
		summary: "replay old signed heads, votes, certificates and name answers",
		onSend:  (*Liar).replayToPeer, onReceive: (*Liar).recordPacket, onReply: (*Session).replayToClient, onTick: (*Liar).replayRecorded,
	},
	"deny-rollback": {summary: "go on voting when peers prove that this member has forgotten votes", onReceive: forMessage(hideRollback)},
	"forge-heads": {
		summary: "offer forked and huge heads and forged epoch links",
		onSend:  (*Liar).forgeHeadForPeer, onReply: forFrame((*Session).forgeChainReply), onTick: (*Liar).broadcastForgedHead,
	},
	"forge-transfers": {summary: "serve altered entries, snapshots and tiles", onSend: (*Liar).forgeTransfer},
	"force-snapshot":  {summary: "refuse each fetch of entries many times, and serve snapshots slowly", onSend: (*Liar).forceSnapshot},
	"stall-transfers": {summary: "claim a huge log, and serve entries, snapshots and tiles late or never", onSend: (*Liar).stallTransfer},

	"split-heads":      {summary: "show each resolver its own fork or old head", onReply: forSync((*Session).splitHead)},
	"forge-names":      {summary: "alter name updates and absence proofs", onReply: forSync((*Session).forgeNames)},
	"omit-names":       {summary: "leave out name updates", onReply: forSync((*Session).omitNames)},
	"slow-names":       {summary: "delay name updates by more each time, to stay ahead of a resolver's hedge", onReply: forFrame((*Session).delayNames)},
	"forge-receipts":   {summary: "answer with altered certificates and the receipts of others", onReply: forFrame((*Session).forgeReceipt)},
	"false-refusals":   {summary: "refuse valid requests, and submit them later", onCall: forFrame((*Session).refuseFalsely)},
	"discard-requests": {summary: "accept requests, and discard them", onCall: forFrame((*Session).discardRequest)},
	"false-estimates": {
		summary: "give peers false wait estimates, and discard accepted requests",
		onCall:  forFrame((*Session).discardRequest), onSend: forMessage(announceLongWait),
	},
}

// ListBehaviours returns the names of all behaviours, sorted.
func ListBehaviours() []string { return slices.Sorted(maps.Keys(behaviours)) }

// DescribeBehaviour returns a summary in one line of a behaviour from ListBehaviours.
func DescribeBehaviour(name string) string { return behaviours[name].summary }

// forMessage returns a hook that applies to messages of type T.
func forMessage[T any](hook func(*Liar, *packet, T) bool) packetHook {
	return func(l *Liar, p *packet) bool {
		message, matches := p.message.(T)
		return matches && hook(l, p, message)
	}
}

// forFrame returns a hook that applies to calls or replies of type T.
func forFrame[T protocol.Message](hook func(*Session, *frame, T) bool) frameHook {
	return func(s *Session, f *frame) bool {
		message, matches := f.Message.(T)
		return matches && hook(s, f, message)
	}
}

func dropMessage[T any](_ *Liar, p *packet) bool {
	_, matches := p.message.(T)
	return matches && p.drop()
}

func delayMessage[T any](delay time.Duration) packetHook {
	return forMessage(func(_ *Liar, p *packet, _ T) bool {
		p.delay = delay
		return true
	})
}
