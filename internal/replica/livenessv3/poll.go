package livenessv3

import (
	"io"
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/replica/liveness"
	"github.com/lomafreight/septet/schema"
)

const (
	// An unchanged suspicion is repeated after suspicionInterval, and is used for suspicionLifetime.
	suspicionInterval = 2 * time.Second
	suspicionLifetime = 5 * time.Second
	// The members take turns of pollTurn to poll for a host, starting with the one that its ID selects.
	pollTurn = time.Second
	// pollTimeout ends a poll without a quorum, and lets the next one for its hosts start.
	pollTimeout     = 2 * time.Second
	maxPollsPerTick = 10
)

// polling is the part of a Detector that agrees with the other members.
type polling struct {
	// suspicions holds the latest of each member, this one included.
	suspicions map[schema.MemberID]receivedSuspicion
	// nonces has the creation time of each recent nonce of this member.
	nonces map[schema.Hash]time.Duration
	polls  []*openPoll
	// isolatedUntil is a timeout after this member last heard too few hosts.
	isolatedUntil time.Duration
}

type receivedSuspicion struct {
	Suspicion
	receivedAt time.Duration
}

type openPoll struct {
	operation schema.MarkHostsDown
	digest    schema.Hash
	// ownAge is the log age in this member's vote.
	startedAt, ownAge time.Duration
}

func newPolling() polling {
	return polling{suspicions: map[schema.MemberID]receivedSuspicion{}, nonces: map[schema.Hash]time.Duration{}}
}

// isAbstaining reports whether the whole cluster may be cut off from the hosts. Liars can withhold heartbeats from
// f members, so one that hears too few believes f+1 others that hear enough.
func (d *Detector) isAbstaining(now time.Duration) bool {
	connectedCount := 0
	for _, received := range d.suspicions {
		if !received.WasIsolated {
			connectedCount++
		}
	}
	return now < d.isolatedUntil && connectedCount <= d.membership.MaxFaulty()
}

func (d *Detector) announceSuspects(now time.Duration, silent []*trackedHost) {
	maps.DeleteFunc(d.suspicions, func(_ schema.MemberID, s receivedSuspicion) bool { return now-s.receivedAt > suspicionLifetime })
	maps.DeleteFunc(d.nonces, func(_ schema.Hash, createdAt time.Duration) bool { return now-createdAt > 2*suspicionLifetime })
	next := Suspicion{WasIsolated: now < d.isolatedUntil}
	for _, host := range silent {
		next.Hosts = append(next.Hosts, host.name)
	}
	previous := d.suspicions[d.self]
	if slices.Equal(next.Hosts, previous.Hosts) && (len(silent) == 0 || now-previous.receivedAt < suspicionInterval) {
		return
	}
	if _, err := io.ReadFull(d.config.Random, next.Nonce[:]); err != nil {
		d.config.Logger.Error("cannot create the nonce of a suspicion", "error", err)
		return
	}
	d.nonces[next.Nonce], d.suspicions[d.self] = now, receivedSuspicion{next, now}
	d.broadcast(&next)
}

func (d *Detector) countSuspicions(host string) (count int) {
	for _, received := range d.suspicions {
		if _, found := slices.BinarySearch(received.Hosts, host); found {
			count++
		}
	}
	return count
}

// startPolls polls for the hosts in silent that a quorum suspects, once it is this member's turn.
func (d *Detector) startPolls(now time.Duration, silent []*trackedHost) {
	members := d.membership.Members
	ownIndex := slices.IndexFunc(members, func(member schema.Member) bool { return member.ID == d.self })
	var due []string
	for _, host := range silent {
		turnAt := d.tracker.getDeadline(host) + pollTurn*time.Duration((int(host.id[0])+ownIndex)%len(members))
		if len(due) < maxPollsPerTick*schema.MaxSendersPerPoll && now >= max(turnAt, host.nextPollAt) && d.countSuspicions(host.name) >= d.membership.Quorum() {
			due, host.nextPollAt = append(due, host.name), now+pollTimeout
		}
	}
	for hosts := range slices.Chunk(due, schema.MaxSendersPerPoll) {
		request := &PollRequest{Epoch: d.membership.Epoch, Hosts: hosts}
		for _, member := range members {
			if received, found := d.suspicions[member.ID]; found {
				request.Nonces = append(request.Nonces, received.Nonce)
			}
		}
		if own := d.answerPoll(request); own != nil {
			d.polls = append(d.polls, &openPoll{schema.MarkHostsDown{Poll: request.GetPoll(), Votes: []schema.SilenceVote{own.Vote}}, own.PollDigest, now, own.Vote.Age})
			d.broadcast(request)
		}
	}
}

// answerPoll names the hosts that have been silent since this member's latest nonce in request. Without one it returns nil.
func (d *Detector) answerPoll(request *PollRequest) *liveness.PollReply {
	silentAt, hasNonce := liveness.FindLatestNonce(d.nonces, request.Nonces)
	if !hasNonce || request.Epoch != d.membership.Epoch || d.isAbstaining(d.config.Scheduler.Now()) {
		return nil
	}
	poll := request.GetPoll()
	reply := &liveness.PollReply{PollDigest: poll.Digest(), Vote: schema.SilenceVote{Member: d.self, Age: d.config.GetView().Seal().Age, Bitmap: make([]byte, (len(poll.Hosts)+7)/8)}}
	for index, name := range poll.Hosts {
		if host := d.tracker.findHost(name); host != nil && !host.hasOnlySenders && d.tracker.getDeadline(host) <= silentAt {
			reply.Vote.Bitmap[index/8] |= 1 << (index % 8)
		}
	}
	reply.Vote.Signature = schema.Sign(d.key, reply.Vote.Message(d.config.Genesis, reply.PollDigest))
	return reply
}

func (d *Detector) receiveVote(from schema.MemberID, reply *liveness.PollReply) error {
	pollIndex := slices.IndexFunc(d.polls, func(poll *openPoll) bool { return poll.digest == reply.PollDigest })
	if pollIndex < 0 || d.polls[pollIndex].operation.Poll.Epoch != d.membership.Epoch {
		return nil
	}
	return liveness.AddVote(d.config.Genesis, d.membership, &d.polls[pollIndex].operation.Votes, d.polls[pollIndex].ownAge, from, reply)
}

// closePolls logs each poll that has a quorum for some host. A poll is open for a whole tick, since the vote
// of a liar may not count in the log.
func (d *Detector) closePolls(now time.Duration) {
	d.polls = slices.DeleteFunc(d.polls, func(poll *openPoll) bool {
		return d.submitPoll(&poll.operation) || now-poll.startedAt >= pollTimeout
	})
}

// submitPoll reports false if the committed state would refuse operation.
func (d *Detector) submitPoll(operation *schema.MarkHostsDown) bool {
	hosts := d.config.GetView().ListHostsToMark(operation)
	return len(hosts) > 0 && d.config.SubmitVotes(d.key, operation, "count", len(hosts), "first_host", hosts[0])
}
