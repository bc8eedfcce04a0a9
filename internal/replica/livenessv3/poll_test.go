package livenessv3

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/replica/liveness"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// newVoter returns member 2, which last heard the host h at time 0. Its ticks do not run.
func newVoter(t testing.TB) *Detector {
	_, member, membership := newTrackedEmitter(t)
	membership.Members[0].ID, membership.Members[1].ID = 1, 2
	d := Start(liveness.Config{Scheduler: new(sched.Virtual), Random: rand.Reader, GetView: func() *state.View { return new(state.View) }, Send: func(schema.MemberID, []byte) {}}, nil)
	d.tracker, d.membership, d.self, d.key = *member, membership, 2, makeKey(2)
	return d
}

// Otherwise liars could collect the votes of members that they starve in turn.
func TestVoteCoversTheWholeTimeSinceTheVotersNonce(t *testing.T) {
	d := newVoter(t)
	createNonce := func(now time.Duration) schema.Hash {
		d.announceSuspects(now, []*trackedHost{{name: now.String()}})
		return d.suspicions[d.self].Nonce
	}
	early, late := createNonce(heartbeat.Timeout-time.Second), createNonce(heartbeat.Timeout)
	requireVote := func(description string, nonce schema.Hash, expected bool) {
		t.Helper()
		reply := d.answerPoll(&PollRequest{Nonces: []schema.Hash{nonce}, Hosts: []string{"unknown", "h"}})
		if isSilent := reply != nil && reply.Vote.IsSilent(1); isSilent != expected || reply != nil && reply.Vote.IsSilent(0) {
			t.Errorf("%s: reply is %+v, expected the vote %t against h and none against the other", description, reply, expected)
		}
	}
	requireVote("another member's nonce", schema.Hash{1}, false)
	requireVote("a nonce from before the timeout", early, false)
	requireVote("a nonce from after the timeout", late, true)
	d.tracker.hosts[0].heardAt = heartbeat.Timeout
	requireVote("a heartbeat after the nonce", late, false)
}

func FuzzReceive(f *testing.F) {
	f.Add(Messages.Marshal(&Suspicion{Hosts: []string{"h"}}))
	f.Add(Messages.Marshal(&PollRequest{Nonces: []schema.Hash{{}}, Hosts: []string{"h"}}))
	f.Add(Messages.Marshal(&liveness.PollReply{Vote: schema.SilenceVote{Member: 1}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		d := newVoter(t)
		d.nonces[schema.Hash{}], d.polls = time.Hour, []*openPoll{{}}
		_ = d.Receive(1, payload)
		if votes := d.polls[0].operation.Votes; len(votes) > 0 {
			t.Errorf("the poll has the votes %v, expected none without a signature", votes)
		}
	})
}
