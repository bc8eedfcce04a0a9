package liar

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/replica/livenessv3"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// withholdNonces keeps each round with heartbeats from as many honest members as a quorum can spare.
func (l *Liar) withholdNonces(p *packet, request *names.PeerMessage) bool {
	return len(request.Preimages) > 0 && l.isSpareMember(p.peer, 0) && p.drop()
}

// stripNonces asks for attestations without the heartbeats, or with one of them altered.
func (l *Liar) stripNonces(_ *packet, request *names.PeerMessage) bool {
	return len(request.Preimages) > 0 && l.runOneOf(
		func() { request.Preimages = nil },
		func() { l.flipBit(request.Preimages[0].Heartbeats[0]) },
	)
}

// replayNonces repeats the heartbeats of a round to all members for a minute, also with a later date.
func (l *Liar) replayNonces(p *packet, request *names.PeerMessage) bool {
	if len(request.Preimages) == 0 || l.isAccomplice(p.peer) {
		return false
	}
	redated := slices.Clone(request.Preimages[0].Heartbeats[0])
	redated[13]++ // a high byte of the log size
	replayed := &names.PeerMessage{Preimages: append(slices.Clone(request.Preimages), names.NoncePreimage{Heartbeats: append(request.Preimages[0].Heartbeats[:0:0], redated)})}
	message := &peermsg.Freshness{Payload: wire.Marshal(replayed)}
	for delay := 10 * time.Second; delay <= time.Minute; delay += 10 * time.Second {
		l.config.Scheduler.After(delay, func() { l.broadcast(message) })
	}
	return true
}

func (l *Liar) listExpectedHosts() (hosts []string) {
	for _, host := range l.Node.CommittedView().ListHostChanges(nil) {
		if host.IsExpected {
			hosts = append(hosts, host.Name)
		}
		for _, sender := range host.Senders {
			hosts = append(hosts, schema.FormatSenderName(host.Name, sender))
		}
	}
	slices.Sort(hosts)
	return hosts
}

// accuseSenders answers each suspicion with one of all hosts, and each poll with a vote against all of its hosts.
func (l *Liar) accuseSenders(p *packet, envelope *peermsg.LivenessV3) bool {
	var answer wire.Message
	switch message, _ := livenessv3.Messages.Unmarshal(envelope.Payload); message := message.(type) {
	case *livenessv3.Suspicion:
		hosts := l.listExpectedHosts()
		answer = &livenessv3.Suspicion{Hosts: hosts[:min(len(hosts), livenessv3.MaxSuspects)]}
	case *livenessv3.PollRequest:
		answer = l.signAccusation(new(message.GetPoll()).Digest(), schema.MaxHostsPerPoll, time.Hour)
	}
	if answer == nil || l.isAccomplice(p.peer) {
		return false
	}
	l.send(p.peer, &peermsg.LivenessV3{Payload: livenessv3.Messages.Marshal(answer)})
	return p.drop()
}
