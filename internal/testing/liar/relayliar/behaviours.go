package relayliar

import (
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

const (
	// maxDelay exceeds the time for which an answer is fresh.
	maxDelay = names.MaxStaleness + time.Second
	// slightDelay stays below every timeout, so only a comparison with other relays shows it.
	slightDelay = 300 * time.Millisecond
	// replayCount recorded calls are repeated in each tick.
	replayCount = 8
	// copyCount is how often flood-hosts sends each reply.
	copyCount = 32
)

var behaviours = map[string]*behaviour{
	"silent":          {summary: "keep connections open and answer nothing", onCall: func(*Liar, call) bool { return true }},
	"drop-heartbeats": {summary: "ignore heartbeats, and serve all else", onCall: func(_ *Liar, c call) bool { return isA[*protocol.Heartbeat](c.Message) }},
	"drop-requests":   {summary: "accept each request, and never forward it", onCall: (*Liar).acceptAndDropRequest},
	"drop-outcomes": {
		summary: "forward each request, and withhold its outcome",
		onReply: func(_ *Liar, r reply) bool {
			return isA[*protocol.RelayedSubmit](r.call) && !isA[*protocol.Accepted](r.message)
		},
	},
	"drop-randomly": {
		summary: "drop a third of the calls and of the replies",
		onCall:  func(l *Liar, _ call) bool { return l.host.Random.IntN(3) == 0 },
		onReply: func(l *Liar, _ reply) bool { return l.host.Random.IntN(3) == 0 },
	},

	"delay-calls":   {summary: "delay each call by up to 6 s", onCall: func(l *Liar, c call) bool { return l.delayCall(c, l.drawDuration(maxDelay)) }},
	"delay-replies": {summary: "delay each reply by up to 6 s", onReply: func(l *Liar, r reply) bool { return l.delayReply(r, l.drawDuration(maxDelay)) }},
	"slightly-slow": {summary: "accept each request at once, and delay every other reply by 300 ms", onReply: (*Liar).delaySlightly},
	"favour-hosts": {
		summary: "serve half of the hosts, and delay the calls of the others by up to 6 s",
		onCall:  func(l *Liar, c call) bool { return c.key[0]%2 == 1 && l.delayCall(c, l.drawDuration(maxDelay)) },
	},

	"replay-calls":    {summary: "repeat recorded requests and heartbeats, also those of hosts that have gone", onTick: (*Liar).replayCalls},
	"replay-replies":  {summary: "answer with an earlier reply of the same type, which may be for another host", onReply: (*Liar).replayReply},
	"corrupt-replies": {summary: "flip a bit in each reply", onReply: (*Liar).corruptReply},
	"forge-refusals":  {summary: "serve each call, and answer with a forged or recorded permanent refusal", onReply: (*Liar).forgeRefusal},
	"claim-overload":  {summary: "refuse each call as overloaded, for an hour", onCall: (*Liar).claimOverload},

	"withhold-rows":        {summary: "deliver each heartbeat to one member fewer than a quorum", onCall: (*Liar).withholdRows},
	"freeze-revocations":   {summary: "keep serving an old CRL", onCall: (*Liar).freezeRevocations},
	"withhold-revocations": {summary: "claim to wait for each CRL, and send none", onCall: (*Liar).withholdRevocations},
	"corrupt-patches":      {summary: "alter each patch to a CRL", onReply: corruptPatch},

	"flood-hosts":    {summary: "send each reply 32 times", onReply: repeatReply},
	"flood-replicas": {summary: "send each replica 2,000 recorded requests, altered requests and queries a second, for invented hosts", onTick: (*Liar).floodReplicas},
}

func isA[T protocol.Message](message protocol.Message) bool {
	_, matches := message.(T)
	return matches
}

func (l *Liar) acceptAndDropRequest(c call) bool {
	isRequest := isA[*protocol.RelayedSubmit](c.Message)
	if isRequest {
		l.answerCall(c, new(protocol.Accepted))
	}
	return isRequest
}

func (l *Liar) claimOverload(c call) bool {
	isAnswered := !isA[*protocol.Cancel](c.Message)
	if isAnswered {
		l.answerCall(c, &protocol.Refused{Refusal: *protocol.RefuseFor(time.Hour, schema.Overloaded, "the replicas are overloaded")})
	}
	return isAnswered
}

func (l *Liar) delayCall(c call, delay time.Duration) bool {
	l.host.After(delay, func() { c.handle(c.Frame) })
	return true
}

func (l *Liar) delayReply(r reply, delay time.Duration) bool {
	l.host.After(delay, func() { r.send(r.message) })
	return true
}

func (l *Liar) delaySlightly(r reply) bool {
	return !isA[*protocol.Accepted](r.message) && l.delayReply(r, slightDelay)
}

// replayCalls also uses the connection of the latest call, since that of a recorded one may be closed.
func (l *Liar) replayCalls() bool {
	for range min(replayCount, len(l.calls)) {
		recorded := drawElement(l, l.calls)
		carrier := drawElement(l, []call{recorded, l.calls[len(l.calls)-1]})
		carrier.handle(protocol.Frame{CallID: l.host.Random.Uint64(), Message: recorded.Message})
	}
	return len(l.calls) > 0
}

func (l *Liar) replayReply(r reply) bool {
	recorded := drawElement(l, l.replies[getTypeName(r.message)])
	if recorded == nil || isA[*protocol.Accepted](recorded) {
		return false
	}
	r.send(recorded)
	return true
}

// corruptReply leaves a reply unchanged if the altered one does not decode, since the hook can send only messages.
func (l *Liar) corruptReply(r reply) bool {
	encoded, altered := wire.Marshal(&protocol.Frame{Message: r.message}), new(protocol.Frame)
	l.flipBit(encoded)
	if wire.Unmarshal(encoded, altered) != nil || altered.CallID != 0 {
		return false
	}
	r.send(altered.Message)
	return true
}

func (l *Liar) flipBit(data []byte) {
	data[l.host.Random.IntN(len(data))] ^= 1 << l.host.Random.IntN(8)
}

// forgeRefusal replaces the outcome of a call that was served, so a host that believed it would report a false one.
func (l *Liar) forgeRefusal(r reply) bool {
	if isA[*protocol.Accepted](r.message) {
		return false
	}
	refusal := schema.Refuse(drawElement(l, []schema.RefusalCode{schema.Unauthorized, schema.Conflict, schema.NotFound, schema.IncarnationEnded, schema.Malformed}), "forged by a relay")
	forgeries := []protocol.Message{&protocol.Refused{Refusal: *refusal}}
	if submit, isRequest := r.call.(*protocol.RelayedSubmit); isRequest {
		chain := l.host.Trust.GetChain()
		rejection := &protocol.Rejection{Epoch: chain.Epoch()}
		for _, member := range chain.Latest().Members {
			rejection.Refusals = append(rejection.Refusals, *protocol.SignRefusal(chain.GenesisHash(), member.ID, l.host.Submitter.GetHostKey(), submit, refusal))
		}
		forgeries = append(forgeries, rejection, &protocol.Rejection{Epoch: chain.Epoch()}, &rejection.Refusals[0])
		if recorded := drawElement(l, l.replies[getTypeName(rejection)]); recorded != nil {
			forgeries = append(forgeries, recorded)
		}
	}
	r.send(drawElement(l, forgeries))
	return true
}

func repeatReply(_ *Liar, r reply) bool {
	for range copyCount {
		r.send(r.message)
	}
	return true
}

// ListCombinations returns sets of behaviours that together have all. No behaviour hides another of its set.
func ListCombinations() [][]string {
	return [][]string{
		{"forge-refusals", "replay-calls", "flood-replicas"},
		{"replay-replies", "corrupt-replies", "drop-heartbeats"},
		{"drop-requests", "flood-hosts", "corrupt-patches"},
		{"withhold-rows", "freeze-revocations", "withhold-revocations"},
		{"drop-outcomes", "delay-replies", "slightly-slow"},
		{"delay-calls", "favour-hosts", "drop-randomly"},
		{"silent", "claim-overload"},
	}
}
