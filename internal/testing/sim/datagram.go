package sim

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// claimedRetryDelay is the RetryAfter of a Replica.ClaimedDialDecision.
const claimedRetryDelay = 8 * time.Second

// SendDatagram implements peers.Network.
func (p clientProcess) SendDatagram(scope *sched.Scope, address string, payload []byte, receive func([]byte)) {
	client, cluster := p.client, p.client.cluster
	client.DatagramCount++
	transmit := func(from, to *Machine, payload []byte, scheduler sched.Scheduler, deliver func()) {
		if delay, isDelivered := cluster.Network.transmit(from, to, len(payload)); isDelivered && !client.IsCutOff && !cluster.DropsDatagrams {
			scheduler.After(delay, deliver)
		}
	}
	for _, replica := range cluster.Replicas {
		if process := replica.process; replica.Address == address && process != nil && !replica.DropsDatagrams {
			transmit(&client.Machine, &replica.Machine, payload, process, func() {
				for _, answer := range process.answerDatagram(schema.PublicKeyOf(client.Key), payload) {
					transmit(&replica.Machine, &client.Machine, answer, p, func() {
						if scope.Err() == nil {
							receive(answer)
						}
					})
				}
			})
			return
		}
	}
}

// answerDatagram returns no answer or one. The rows pass through a session of key, so that a liar's behaviours apply.
func (p *process) answerDatagram(key schema.PublicKey, payload []byte) [][]byte {
	p.chargeMessage(len(payload))
	if p.replica.OnDialRequest != nil {
		p.replica.OnDialRequest()
	}
	if p.replica.IgnoresDialRequests && wire.Unmarshal(payload, new(protocol.DialRequest)) == nil {
		return nil
	}
	if answer := p.answerDialRequest(key, payload); answer != nil {
		return [][]byte{answer}
	}
	answers := heartbeat.AnswerDatagrams([]*heartbeat.Column{heartbeat.ParseDatagram(payload)}, func(rows []protocol.HeartbeatRow) (acks []protocol.HeartbeatAck) {
		session := p.inbox.NewSession(key, func(frame protocol.Frame) {
			acks = make([]protocol.HeartbeatAck, len(rows))
			if reply, isReply := frame.Message.(*protocol.HeartbeatReply); isReply {
				acks = reply.Acks
			}
		})
		call := &protocol.HeartbeatColumn{Rows: rows}
		p.replica.cluster.observeClientCall(key, call)
		session.Handle(protocol.Frame{CallID: 1, Message: call})
		session.Close()
		return acks
	})
	if p.replica.DropsHeartbeatAnswers {
		return nil
	}
	return answers
}

// answerDialRequest returns nil unless payload is one.
func (p *process) answerDialRequest(key schema.PublicKey, payload []byte) []byte {
	claimed := p.replica.ClaimedDialDecision
	if request := new(protocol.DialRequest); wire.Unmarshal(payload, request) == nil && slices.Contains(p.replica.DeclinedPurposes, request.Purpose) {
		claimed = new(protocol.DialDeclined)
	}
	if claimed == nil {
		return p.node.AnswerDialRequest(payload, key.String())
	}
	return protocol.AnswerDialRequest(payload, func(*protocol.DialRequest) protocol.DialResponse {
		return protocol.DialResponse{Decision: *claimed, RetryAfter: claimedRetryDelay}
	})
}
