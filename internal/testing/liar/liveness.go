package liar

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/replica/liveness"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// withholdHeartbeats keeps each round with heartbeats from as many honest members as a quorum can spare.
func (l *Liar) withholdHeartbeats(p *packet, request *names.PeerMessage) bool {
	return len(request.Preimages) > 0 && slices.Index(l.listHonestMembers(), p.peer) >= l.getMembership().Quorum()-1-len(l.plan.Accomplices) && p.drop()
}

// stripHeartbeats asks for attestations without the heartbeats, or with one of them altered.
func (l *Liar) stripHeartbeats(_ *packet, request *names.PeerMessage) bool {
	return len(request.Preimages) > 0 && l.runOneOf(
		func() { request.Preimages = nil },
		func() { l.flipBit(request.Preimages[0].Heartbeats[0]) },
	)
}

// replayHeartbeats repeats the heartbeats of a round to all members for a minute, also with a later date.
func (l *Liar) replayHeartbeats(p *packet, request *names.PeerMessage) bool {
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

// accuseHosts answers each suspicion with one of all hosts, and each poll with a vote against all of its hosts.
func (l *Liar) accuseHosts(p *packet, envelope *peermsg.Liveness) bool {
	var answer wire.Message
	switch message, _ := liveness.Messages.Unmarshal(envelope.Payload); message := message.(type) {
	case *liveness.Suspicion:
		hosts := l.listExpectedHosts()
		answer = &liveness.Suspicion{Hosts: hosts[:min(len(hosts), liveness.MaxSuspects)]}
	case *liveness.PollRequest:
		poll := message.GetPoll()
		vote := schema.SilenceVote{Member: l.directory.Self, Age: l.Node.CommittedView().Seal().Age + time.Hour, Bitmap: slices.Repeat([]byte{0xff}, schema.MaxHostsPerPoll/8)}
		vote.Signature = schema.Sign(l.getKey(), vote.Message(l.genesis, poll.Digest()))
		answer = &liveness.PollReply{PollDigest: poll.Digest(), Vote: vote}
	}
	if answer == nil || l.isAccomplice(p.peer) {
		return false
	}
	l.send(p.peer, &peermsg.Liveness{Payload: liveness.Messages.Marshal(answer)})
	return p.drop()
}
