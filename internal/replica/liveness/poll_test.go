package liveness

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// Otherwise liars could collect the votes of members that they starve in turn.
func TestVoteCoversTheWholeTimeSinceTheVotersNonce(t *testing.T) {
	f := newFixture()
	deadline := f.tracker.slots[0].getDeadline()
	createNonce := func(now time.Duration) schema.Hash {
		f.announceSuspects(now, schema.IndexSet{{Count: uint32(now.Seconds())}})
		return f.suspicions[f.self].Nonce
	}
	early, late := createNonce(deadline-time.Second), createNonce(deadline)
	requireVote := func(description string, nonce schema.Hash, logSize int64, expected bool) {
		t.Helper()
		reply := f.answerPoll(&PollRequest{Nonces: []schema.Hash{nonce}, LogSize: logSize, Indexes: schema.IndexSet{{Count: 2}}})
		if isSilent := reply != nil && reply.Vote.IsSilent(0); isSilent != expected || reply != nil && reply.Vote.IsSilent(1) {
			t.Errorf("%s: reply is %+v, expected the vote %t against index 0 and none against the other", description, reply, expected)
		}
	}
	requireVote("another member's nonce", schema.Hash{1}, f.trackedSize, false)
	requireVote("a nonce from before the deadline", early, f.trackedSize, false)
	requireVote("a nonce from the deadline", late, f.trackedSize, true)
	requireVote("a poll of an earlier incarnation", late, int64(testID), false)
	requireVote("a poll that may be of a later incarnation", late, f.trackedSize+1, false)
	for _, nonces := range [][]schema.Hash{{early, late}, {late, early}} {
		if reply := f.answerPoll(&PollRequest{Nonces: nonces, LogSize: f.trackedSize, Indexes: schema.IndexSet{{Count: 1}}}); !reply.Vote.IsSilent(0) {
			t.Error("an earlier nonce, which a liar has replayed as its own, prevents the vote")
		}
	}
	f.tracker.slots[0].heardAt = deadline
	requireVote("a heartbeat after the nonce", late, f.trackedSize, false)
}

// A vote that expires before its execution would complete the quorum of a request that is then refused.
func TestPollIgnoresAVoteThatExpiresMuchEarlierThanThePollersOwn(t *testing.T) {
	const ownAge = time.Hour
	key := verifytest.DeriveKey("voter")
	for lag, expectedCount := range map[time.Duration]int{-time.Second: 1, time.Second: 1, 10 * time.Second: 0, state.SilenceVoteValidity - time.Millisecond: 0} {
		reply := &PollReply{Vote: schema.SilenceVote{Member: 1, Age: ownAge - lag}}
		reply.Vote.Signature = schema.Sign(key, reply.Vote.Message(schema.Hash{}, reply.PollDigest))
		var votes schema.SilenceVotes
		if err := AddVote(schema.Hash{}, makeMembership(key), &votes, ownAge, 1, reply); err != nil || len(votes) != expectedCount {
			t.Errorf("a lag of %v gives %d votes and the error %v, expected %d and none", lag, len(votes), err, expectedCount)
		}
	}
}

func TestLossOfARegionIsPolledInBoundedBitmaps(t *testing.T) {
	const lostCount = 33_334
	f := newFixture()
	for index := range uint32(3 * lostCount) {
		f.tracker.applyChange(0, state.IncarnationChange{Index: index, ID: testID, HostKey: schema.PublicKeyOf(f.hostKey)}, nil)
		if index/64%3 != 0 {
			f.tracker.slots[index].heardAt = time.Minute
		}
	}
	silent := f.tracker.listSilent(time.Minute)
	if length := len(Messages.Marshal(&Suspicion{Indexes: silent})); silent.Len() < lostCount || length > 2000 {
		t.Fatalf("a suspicion of %d incarnations has %d bytes, expected %d in at most 2000", silent.Len(), length, lostCount)
	}
	f.announceSuspects(time.Minute, silent)
	f.startPolls(time.Minute, silent)
	f.startPolls(time.Minute+tickInterval, silent)
	var polled schema.IndexSet
	for _, poll := range f.polls {
		for _, index := range poll.operation.Poll.Indexes.All() {
			polled.Append(index)
		}
	}
	if expected := 2 * maxPollsPerTick * schema.MaxIncarnationsPerPoll; polled.Len() != expected || len(polled) != expected/64 {
		t.Errorf("two ticks poll %d indexes in %d runs, expected the first %d once", polled.Len(), len(polled), expected)
	}
}

func TestRestartedMemberAdoptsTheDeadlineOfAQuorum(t *testing.T) {
	const startedAt = time.Minute
	const now, uncertain = startedAt + heartbeat.MaxAckDelay, startedAt + reconnectDelay + heartbeat.Timeout
	for name, test := range map[string]struct {
		reportedUnits []byte
		logSize       int64
		expected      time.Duration
	}{
		"two liars and two members without the heartbeat": {[]byte{1, 1, 10, 10, 200, 200}, 100, now + 20*time.Second},
		"one late report":        {[]byte{210, 150, 150, 150, 150, 150}, 100, now + 15*time.Second},
		"no quorum":              {[]byte{150, 150, 150, 150, 0, 255}, 100, uncertain},
		"an earlier incarnation": {[]byte{1, 1, 1, 1, 1, 1}, int64(testID), uncertain},
	} {
		f := newFixture()
		f.membership = &schema.Membership{Members: make([]schema.Member, 7)}
		f.tracker.restartObservation(startedAt)
		f.transferDeadlines(now)
		for position, units := range test.reportedUnits {
			report := &DeadlineReport{Nonce: f.transfer.nonce, LogSize: test.logSize, Remaining: []byte{units}}
			f.receiveDeadlines(now, schema.MemberID(2+position), report)
			f.receiveDeadlines(now, schema.MemberID(2+position), report)
		}
		if actual := f.tracker.slots[0].getDeadline(); actual != test.expected {
			t.Errorf("%s: deadline is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestProcessesOfOneHostCannotMakeAMemberAbstain(t *testing.T) {
	f := newFixture()
	for index := range uint32(100) {
		f.tracker.applyChange(0, state.IncarnationChange{Index: index + 1, ID: testID, HostKey: schema.PublicKey{2}}, new(heartbeat.Key))
	}
	f.clock.RunFor(time.Minute)
	if !f.tracker.checkIsolation(f.clock.Now(), true) {
		t.Error("a member that hears no host is not isolated")
	}
	f.sendHeartbeat()
	f.requireHeard(t, "the other host", true)
	if f.tracker.checkIsolation(f.clock.Now(), true) {
		t.Error("a member that hears one of two hosts is isolated")
	}
}

func TestMemberThatHearsFewHostsAbstainsOnlyWithABacklog(t *testing.T) {
	for _, hasBacklog := range []bool{false, true} {
		f := newFixture()
		f.config.HasClientBacklog = func() bool { return hasBacklog }
		for index := range uint32(10) {
			f.tracker.applyChange(0, state.IncarnationChange{Index: index + 1, ID: testID, HostKey: schema.PublicKey{byte(index)}}, new(heartbeat.Key))
		}
		f.clock.RunFor(time.Minute)
		f.sendHeartbeat()
		f.requireHeard(t, "one of eleven hosts", true)
		f.updateIsolation(f.clock.Now())
		if isAbstaining := f.isAbstaining(f.clock.Now()); isAbstaining != hasBacklog {
			t.Errorf("with hasBacklog = %t, isAbstaining returns %t", hasBacklog, isAbstaining)
		}
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(Messages.Marshal(&Suspicion{Indexes: schema.IndexSet{{Count: 1}}}))
	f.Add(Messages.Marshal(&PollRequest{Nonces: []schema.Hash{{}}, LogSize: 100, Indexes: schema.IndexSet{{Count: 9}}}))
	f.Add(Messages.Marshal(&PollReply{Vote: schema.SilenceVote{Member: 1}}))
	f.Add(Messages.Marshal(&DeadlineReport{LogSize: 100, Remaining: []byte{1, 1}}))
	f.Add(Messages.Marshal(newFixture().recordColumn(new(heartbeat.Column))))
	f.Fuzz(func(t *testing.T, payload []byte) {
		message, err := Messages.Unmarshal(payload)
		if err != nil {
			return
		}
		d := newFixture()
		d.nonces[schema.Hash{}], d.polls, d.transfer.reports = time.Hour, []*openPoll{{}}, map[schema.MemberID]receivedReport{}
		if column, isColumn := message.(*heartbeat.Column); isColumn {
			d.recordColumn(column)
		}
		_ = d.receiveAsVoter(0, 1, message)
		if votes := d.polls[0].operation.Votes; len(votes) > 0 || d.tracker.rowCount > 0 {
			t.Errorf("the poll has the votes %v and %d rows count, expected none without a key", votes, d.tracker.rowCount)
		}
	})
}
