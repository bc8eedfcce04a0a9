package bundle

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/envtest"
	"github.com/lomafreight/septet/schema"
)

const roundTrip = 20 * time.Millisecond

// A member is the Exchange of member 1.
type member struct {
	Exchange
	replica         *envtest.Replica
	proposableCount int
	stalledCount    int
}

func newMember(t testing.TB) *member {
	m := &member{replica: envtest.NewReplica(t)}
	m.Init(Config{
		Env: m.replica.Env, Peers: &m.replica.Peers, GetRoundTrip: func() time.Duration { return roundTrip },
		OnProposable: func(schema.MemberID, schema.Hash, [][]byte) { m.proposableCount++ },
		OnStalled:    func(schema.MemberID, schema.Hash, [][]byte) { m.stalledCount++ },
	})
	return m
}

func newBundle(leader schema.MemberID, label, count int) *peermsg.Bundle {
	bundle := &peermsg.Bundle{Leader: leader}
	for index := range count {
		bundle.Requests = append(bundle.Requests, fmt.Append(nil, label, index))
	}
	return bundle
}

func (m *member) canExpand(segments ...peermsg.Segment) bool {
	_, isProposal := m.ExpandProposal(&peermsg.CompactProposal{Segments: segments}).(*pbft.Proposal)
	return isProposal
}

func TestBundleWithoutALeaderIsStoredAndAcknowledgedButNotProposed(t *testing.T) {
	m, bundle := newMember(t), newBundle(0, 0, 3)
	m.ReceiveBundle(2, bundle)
	m.replica.Clock.RunFor(4 * roundTrip)
	if m.stalledCount != 1 || m.proposableCount != 0 || len(m.replica.Peers.Sent) != 1 || !m.canExpand(peermsg.Segment{Bundle: bundle.HashRequests(), Count: 3}) {
		t.Errorf("%d stalled and %d proposable bundles and %d messages, expected one stored, stalled and acknowledged bundle",
			m.stalledCount, m.proposableCount, len(m.replica.Peers.Sent))
	}
}

func TestBundleIsProposableOnceAfterAllAcknowledgementsOrATimeout(t *testing.T) {
	m, bundle := newMember(t), newBundle(1, 0, 3)
	requireCount := func(expected int) {
		t.Helper()
		if m.proposableCount != expected {
			t.Fatalf("%d bundles are proposable, expected %d", m.proposableCount, expected)
		}
	}
	m.ReceiveAcknowledgement(2, bundle.HashRequests()) // it has overtaken the bundle
	m.ReceiveBundle(2, bundle)
	m.ReceiveBundle(3, newBundle(1, 1, 3))
	for _, holder := range []schema.MemberID{3, 3, 4, 6, 7, 99} {
		m.ReceiveAcknowledgement(holder, bundle.HashRequests())
	}
	m.replica.Clock.RunFor(roundTrip)
	requireCount(0)
	m.ReceiveAcknowledgement(5, bundle.HashRequests())
	requireCount(1)
	m.replica.Clock.RunFor(2 * roundTrip)
	requireCount(2)
}

func TestBundleWaitsForNoSilentMember(t *testing.T) {
	m, label := newMember(t), 0
	expectProposable := func(expected bool, holders ...schema.MemberID) {
		t.Helper()
		label++
		bundle, previousCount := newBundle(1, label, 3), m.proposableCount
		m.ReceiveBundle(2, bundle)
		for _, holder := range holders {
			m.ReceiveAcknowledgement(holder, bundle.HashRequests())
		}
		if isProposable := m.proposableCount > previousCount; isProposable != expected {
			t.Fatalf("bundle %d with the holders %v is proposable: %v, expected %v", label, holders, isProposable, expected)
		}
		m.replica.Clock.RunFor(2 * roundTrip)
	}
	expectProposable(false) // Its origin has sent it to the leader alone.
	expectProposable(false, 2, 3, 4, 5)
	expectProposable(true, 2, 3, 4, 5)
	expectProposable(true, 2, 3, 4, 5, 6)
	expectProposable(false, 2, 3, 4, 5) // 6 has acknowledged again
	expectProposable(true, 2, 3, 4, 5, 6, 7)
	m.ObserveLeaderChange()
	expectProposable(true, 2, 3, 4, 5)
	m.ObserveLeaderChange()
	expectProposable(false, 2, 3, 4) // no quorum
}

func TestFloodOfBundlesEvictsNoneAndTakesOnlyItsOriginsShare(t *testing.T) {
	m := newMember(t)
	for label := range 3 * maxStoredBytes / minStoredBytes {
		m.ReceiveBundle(3, newBundle(2, label, 1))
	}
	m.ReceiveBundle(4, newBundle(2, -1, 1))
	if count, expected := len(m.replica.Peers.Sent), maxStoredBytes/minStoredBytes+1; count != expected {
		t.Errorf("%d bundles are acknowledged, expected %d", count, expected)
	}
	m.replica.Clock.RunFor(retention - time.Millisecond)
	for _, message := range m.replica.Peers.Sent {
		if stored, _ := message.(*peermsg.BundleStored); !m.canExpand(peermsg.Segment{Bundle: stored.Digest, Count: 1}) {
			t.Fatalf("acknowledged bundle %v is missing", stored.Digest)
		}
	}
	m.replica.Clock.RunFor(time.Second)
	if len(m.stored.entries) != 0 || m.stored.costs[3] != 0 {
		t.Errorf("%d bundles and a cost of %d remain after the retention, expected none", len(m.stored.entries), m.stored.costs[3])
	}
}

func TestCompactProposalExpandsToTheSameBatch(t *testing.T) {
	m, random := newMember(t), rand.New(rand.NewPCG(1, 2))
	var batch state.Batch
	var locations []Location
	for label := range 200 {
		bundle := newBundle(1, label, 1+random.IntN(6))
		m.ReceiveBundle(3, bundle)
		if label == 0 || random.IntN(3) > 0 {
			m.ReceiveAcknowledgement(2, bundle.HashRequests())
		}
		for index, request := range bundle.Requests {
			position, location := max(0, len(locations)-random.IntN(8)/6), Location{bundle.HashRequests(), uint16(index)}
			if label > 0 && random.IntN(8) == 0 {
				location = Location{}
			}
			batch.Requests, locations = slices.Insert(batch.Requests, position, request), slices.Insert(locations, position, location)
		}
		var received peermsg.CompactProposal
		m.replica.RequireNoError(wire.Unmarshal(wire.Marshal(m.CompactProposal(2, &pbft.Vote{}, &batch, locations)), &received))
		if proposal, _ := m.ExpandProposal(&received).(*pbft.Proposal); proposal == nil || !bytes.Equal(proposal.Payload, wire.Marshal(&batch)) {
			t.Fatalf("the batch of %d bundles expands to another", label+1)
		}
	}
	m.replica.Clock.RunFor(retention / 2)
	if compact := m.CompactProposal(2, &pbft.Vote{}, &batch, locations); compact != nil {
		t.Error("a proposal refers to bundles that are about to expire")
	}
}

func TestExpansionRejectsRangesBeyondABundleOrABatch(t *testing.T) {
	m, small, large := newMember(t), newBundle(2, 0, 2), &peermsg.Bundle{Requests: [][]byte{make([]byte, 1024)}}
	m.ReceiveBundle(3, small)
	m.ReceiveBundle(3, large)
	for name, segments := range map[string][]peermsg.Segment{
		"unknown bundle":    {{Count: 1}},
		"past the end":      {{Bundle: small.HashRequests(), Start: 1, Count: 2}},
		"overflowing range": {{Bundle: small.HashRequests(), Start: 65535, Count: 2}},
		"too many requests": slices.Repeat([]peermsg.Segment{{Bundle: small.HashRequests(), Count: 1}}, state.MaxBatchRequests+1),
		"too many bytes":    slices.Repeat([]peermsg.Segment{{Bundle: large.HashRequests(), Count: 1}}, state.MaxBatchLength/1024),
	} {
		if m.canExpand(segments...) {
			t.Errorf("%s: the proposal was expanded", name)
		}
	}
}

func FuzzExpandProposal(f *testing.F) {
	m, bundle := newMember(f), newBundle(2, 0, 9)
	m.ReceiveBundle(3, bundle)
	f.Add(wire.Marshal(&peermsg.CompactProposal{Segments: []peermsg.Segment{{Bundle: bundle.HashRequests(), Count: 9, Inline: [][]byte{{1}}}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var compact peermsg.CompactProposal
		if wire.Unmarshal(encoded, &compact) != nil {
			return
		}
		if proposal, isProposal := m.ExpandProposal(&compact).(*pbft.Proposal); isProposal {
			if _, err := state.ParseBatch(proposal.Payload); err != nil {
				t.Error(err)
			}
		}
	})
}

// A correct origin sends a stalled bundle every 20 ms at most.
func TestFloodOfStalledBundlesGetsFewAcknowledgements(t *testing.T) {
	const correctCount = int(retention / (20 * time.Millisecond))
	m := newMember(t)
	for range 100 * correctCount {
		m.ReceiveBundle(2, new(peermsg.Bundle))
	}
	if count := len(m.replica.Peers.Sent); count < 2*correctCount || count > 3*correctCount {
		t.Errorf("%d bundles were acknowledged, expected %d to %d", count, 2*correctCount, 3*correctCount)
	}
}
