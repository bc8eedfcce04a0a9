package liveness

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	// An unchanged suspicion is repeated after suspicionInterval, and is used for suspicionLifetime.
	suspicionInterval = 2 * time.Second
	suspicionLifetime = 5 * time.Second
	// The members that suspect an incarnation take turns of pollTurn to poll for it, in the order of the membership.
	pollTurn = time.Second
	// pollTimeout ends a poll without a quorum, and lets the next one for its incarnations start.
	pollTimeout = 2 * time.Second
	// A poll takes no vote whose log age is over maxVoteLag below that of the poller's own. So every vote outlasts the
	// largest age step of a batch, and no liar can complete the quorum with one that expires before its execution.
	maxVoteLag = 5 * time.Second
	// The polls of one tick fit in one batch.
	maxPollsPerTick = state.MaxMarksPerBatch / schema.MaxIncarnationsPerPoll
)

// polling is the part of a Detector that agrees with the other members.
type polling struct {
	// suspicions holds the latest of each member, this one included.
	suspicions map[schema.MemberID]receivedSuspicion
	// nonces has the creation time of each recent nonce of this member.
	nonces map[schema.Hash]time.Duration
	polls  []*openPoll
}

type receivedSuspicion struct {
	Suspicion
	receivedAt time.Duration
}

type openPoll struct {
	operation schema.MarkIncarnationsDown
	digest    schema.Hash
	// ownAge is the log age in this member's vote.
	startedAt, ownAge time.Duration
}

func newPolling() polling {
	return polling{suspicions: map[schema.MemberID]receivedSuspicion{}, nonces: map[schema.Hash]time.Duration{}}
}

func (d *Detector) announceSuspects(now time.Duration, silent schema.IndexSet) {
	maps.DeleteFunc(d.suspicions, func(_ schema.MemberID, s receivedSuspicion) bool { return now-s.receivedAt > suspicionLifetime })
	maps.DeleteFunc(d.nonces, func(_ schema.Hash, createdAt time.Duration) bool { return now-createdAt > 2*suspicionLifetime })
	previous := d.suspicions[d.self]
	if slices.Equal(silent, previous.Indexes) && (len(silent) == 0 || now-previous.receivedAt < suspicionInterval) {
		return
	}
	if nonce, ok := d.drawNonce(); ok {
		next := Suspicion{Nonce: nonce, WasIsolated: now < d.isolatedUntil, Indexes: silent}
		d.nonces[nonce], d.suspicions[d.self] = now, receivedSuspicion{next, now}
		d.broadcast(&next)
	}
}

// startPolls polls for the incarnations in silent that a quorum suspects, once it is this member's turn.
func (d *Detector) startPolls(now time.Duration, silent schema.IndexSet) {
	if len(silent) == 0 {
		return
	}
	var nonces []schema.Hash
	// counts has the number of members that suspect each index, and earlierCounts that of those before this one.
	counts := make([]uint8, len(d.tracker.slots))
	var earlierCounts []uint8
	for _, member := range d.membership.Members {
		if member.ID == d.self {
			earlierCounts = slices.Clone(counts)
		}
		if received, found := d.suspicions[member.ID]; found {
			nonces = append(nonces, received.Nonce)
			countSuspects(counts, received.Indexes)
		}
	}
	var requests []*PollRequest
	dueCount := 0
	for _, index := range silent.All() {
		s := &d.tracker.slots[index]
		if dueCount == maxPollsPerTick*schema.MaxIncarnationsPerPoll {
			break
		}
		if now < s.nextPollAt || int(counts[index]) < d.membership.Quorum() || now < s.getDeadline()+pollTurn*time.Duration(earlierCounts[index]) {
			continue
		}
		if dueCount%schema.MaxIncarnationsPerPoll == 0 {
			requests = append(requests, &PollRequest{Epoch: d.membership.Epoch, Nonces: nonces})
		}
		request := requests[len(requests)-1]
		request.Indexes.Append(index)
		request.LogSize, s.nextPollAt, dueCount = max(request.LogSize, int64(s.id)+1), now+pollTimeout, dueCount+1
	}
	for _, request := range requests {
		if own := d.answerPoll(request); own != nil {
			d.polls = append(d.polls, &openPoll{schema.MarkIncarnationsDown{Poll: request.GetPoll(), Votes: schema.SilenceVotes{own.Vote}}, own.PollDigest, now, own.Vote.Age})
			d.broadcast(request)
		}
	}
}

func countSuspects(counts []uint8, suspects schema.IndexSet) {
	for _, index := range suspects.All() {
		if uint64(index) >= uint64(len(counts)) {
			return
		}
		counts[index]++
	}
}

// FindLatestNonce returns the latest time in createdAt of any of nonces. A liar may have added an earlier one as its own.
func FindLatestNonce(createdAt map[schema.Hash]time.Duration, nonces []schema.Hash) (latest time.Duration, found bool) {
	for _, nonce := range nonces {
		if at, isOwn := createdAt[nonce]; isOwn {
			latest, found = max(latest, at), true
		}
	}
	return latest, found
}

// answerPoll names the incarnations that have been silent since this member's latest nonce in request. It returns nil without
// such a nonce, or if the poll covers incarnations that the tracker may lack.
func (d *Detector) answerPoll(request *PollRequest) *PollReply {
	nonceAt, hasNonce := FindLatestNonce(d.nonces, request.Nonces)
	if !hasNonce || request.Epoch != d.membership.Epoch || request.LogSize > d.trackedSize {
		return nil
	}
	silentAt, poll := nonceAt-d.getExtraTimeout(d.config.Scheduler.Now()), request.GetPoll()
	reply := &PollReply{poll.Digest(), schema.SilenceVote{Member: d.self, Age: d.config.GetView().Seal().Age, Bitmap: make([]byte, (poll.Indexes.Len()+7)/8)}}
	for position, index := range poll.Indexes.All() {
		if s := d.tracker.findSlot(index); s != nil && int64(s.id) < poll.LogSize && s.isSilentAt(silentAt) {
			reply.Vote.Bitmap[position/8] |= 1 << (position % 8)
		}
	}
	reply.Vote.Signature = schema.Sign(d.key, reply.Vote.Message(d.config.Genesis, reply.PollDigest))
	return reply
}

// AddVote adds to votes the reply of the member from, unless that has voted or lags ownAge by over maxVoteLag.
// It returns an error for a forged vote.
func AddVote(genesis schema.Hash, membership *schema.Membership, votes *schema.SilenceVotes, ownAge time.Duration, from schema.MemberID, reply *PollReply) error {
	position, hasVoted := slices.BinarySearchFunc(*votes, from, func(vote schema.SilenceVote, id schema.MemberID) int { return cmp.Compare(vote.Member, id) })
	if hasVoted || reply.Vote.Age < ownAge-maxVoteLag {
		return nil
	}
	if reply.Vote.Member != from || !state.IsValidSilenceVote(genesis, membership, reply.PollDigest, &reply.Vote) {
		return fmt.Errorf("vote on silent hosts is not signed by its sender %d", from)
	}
	reply.Vote.Bitmap = slices.Clone(reply.Vote.Bitmap)
	*votes = slices.Insert(*votes, position, reply.Vote)
	return nil
}

// receiveVote logs a poll at once if no further vote could mark another incarnation.
func (d *Detector) receiveVote(from schema.MemberID, reply *PollReply) error {
	position := slices.IndexFunc(d.polls, func(poll *openPoll) bool { return poll.digest == reply.PollDigest })
	if position < 0 || d.polls[position].operation.Poll.Epoch != d.membership.Epoch {
		return nil
	}
	operation := &d.polls[position].operation
	previousCount := len(operation.Votes)
	err := AddVote(d.config.Genesis, d.membership, &operation.Votes, d.polls[position].ownAge, from, reply)
	if len(operation.Votes) > previousCount && d.submitPoll(operation, operation.Poll.Indexes.Len()) {
		d.polls = slices.Delete(d.polls, position, position+1)
	}
	return err
}

// closePolls logs each poll that has a quorum for some incarnation.
func (d *Detector) closePolls(now time.Duration) {
	d.polls = slices.DeleteFunc(d.polls, func(poll *openPoll) bool {
		return d.submitPoll(&poll.operation, 1) || now-poll.startedAt >= pollTimeout
	})
}

// submitPoll reports false if operation would mark fewer than minCount incarnations of the committed state.
func (d *Detector) submitPoll(operation *schema.MarkIncarnationsDown, minCount int) bool {
	silent := d.config.GetView().ListIncarnationsToMark(operation)
	return len(silent) >= minCount && d.config.SubmitVotes(d.key, operation, "count", len(silent), "first_host", silent[0].Host, "first_process", silent[0].Process)
}

// SubmitVotes signs and submits an operation that marks processes down, and logs its commit with attributes.
func (c *Config) SubmitVotes(key ed25519.PrivateKey, operation schema.Operation, attributes ...any) (isSubmitted bool) {
	view := c.GetView()
	request, err := schema.NewRequestInGeneration(c.Genesis, view.Seal().Generation, key, schema.NextSequence(0, view.LogSize()), view.Seal().Age+state.SilenceVoteValidity, operation)
	if err != nil {
		c.Logger.Error("cannot encode the votes on silent hosts", "error", err)
		return false
	}
	c.Submit(request.Marshal(), func(reply protocol.Message) {
		if committed, isCommitted := reply.(*protocol.Committed); isCommitted {
			c.Logger.Info("logged the votes that mark silent hosts down", append([]any{"index", committed.Receipt.Index}, attributes...)...)
		}
	})
	return true
}
