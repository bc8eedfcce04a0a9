package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// conflictingSlotCount is how many slots both processes of a leader fill. It is within the pipeline.
const conflictingSlotCount = 12

// A twinsScenario runs two processes of each faulty member, and records what they sign twice.
// Outside a partition, both processes receive every message for the member, except requests.
type twinsScenario struct {
	*testing.T
	*Cluster
	workload      *Workload
	honest, twins []*Replica

	// minority is nil outside a partition. delayed holds the deliveries that wait for its end.
	minority []*Replica
	delayed  []func()

	firstDigests map[voteKey]schema.Hash
	conflicts    map[voteKey]bool
}

func (s *twinsScenario) routeMessage(from, to *Replica, payload []byte) [][]byte {
	outer, inner := decodePayload(payload)
	switch inner := inner.(type) {
	case *pbft.Proposal:
		s.recordVote(from, &inner.Vote)
	case *pbft.Vote:
		s.recordVote(from, inner)
	}
	sender := from.process.directory.Self
	for _, recipient := range s.Replicas {
		deliverAfter := func(delay time.Duration) {
			recipient.process.After(delay, func() { recipient.process.inbox.Receive(sender, payload) })
		}
		switch isCrossing := slices.Contains(s.minority, from) != slices.Contains(s.minority, recipient); {
		case recipient.Name != to.Name, isCrossing && (from.IsFaulty || recipient.IsFaulty):
		case slices.Contains(s.twins, recipient) && (isType[*peermsg.Watch](outer) || s.minority == nil && isType[*peermsg.Forward](outer)):
			// A twin that proposed outside a partition would end its view before the next one.
		case s.minority != nil && isType[*peermsg.Cosign](outer):
			// A head would discard its slot before the conflicting votes meet.
			s.delayed = append(s.delayed, func() { deliverAfter(3 * s.Network.MaxDelay) })
		case isCrossing:
			s.delayed = append(s.delayed, func() { deliverAfter(0) })
		default:
			deliverAfter(s.Network.MinDelay)
		}
	}
	return nil
}

func (s *twinsScenario) recordVote(from *Replica, vote *pbft.Vote) {
	if vote.Member != from.process.directory.Self {
		return // relayed
	}
	key := voteKey{signer: from.SigningKey, Statement: vote.Statement}
	key.Digest = schema.Hash{}
	if digest, found := s.firstDigests[key]; !found {
		s.firstDigests[key] = vote.Digest
	} else if digest != vote.Digest {
		s.conflicts[key] = true
	}
}

func (s *twinsScenario) waitUntilLeading(leader string) {
	s.Helper()
	require(s.T, s.RunUntil(5*time.Second, leader+" leads on every machine", func() bool {
		return !slices.ContainsFunc(s.Replicas, func(r *Replica) bool {
			return r.Node.Status().Leader != leader || r.Node.CommittedSize() < int64(len(s.Entries()))
		})
	}))
}

// runPartition gives each process of the leader its own requests. The originals and three honest
// members decide theirs. The twins and the other two are one vote short.
func (s *twinsScenario) runPartition() {
	s.minority = slices.Concat(s.honest[3:], s.twins)
	majorityEntry, minorityEntry := s.honest[0], s.minority[0]
	size := minorityEntry.Node.Log().Size()
	for range conflictingSlotCount {
		s.workload.FloodRegistrations(majorityEntry, 1)
		s.workload.FloodRegistrations(minorityEntry, 1)
		require(s.T, s.RunFor(25*time.Millisecond))
	}
	if majoritySize, minoritySize := majorityEntry.Node.Log().Size(), minorityEntry.Node.Log().Size(); majoritySize == size || minoritySize != size {
		s.Fatalf("the logs grew from size %d to %d and %d, expected only the first to grow", size, majoritySize, minoritySize)
	}
	for _, deliver := range s.delayed {
		deliver()
	}
	s.minority, s.delayed = nil, nil
}

func TestTwinsCauseNoForkAndLeaveEvidence(t *testing.T) {
	cluster := newCluster(t)
	workload, err := cluster.Boot(0)
	require(t, err)
	s := &twinsScenario{
		T: t, Cluster: cluster, workload: workload, honest: slices.Concat(cluster.Replicas[:1], cluster.Replicas[3:]),
		twins:        []*Replica{cluster.Replicas[1].AddTwin(), cluster.Replicas[2].AddTwin()},
		firstDigests: map[voteKey]schema.Hash{}, conflicts: map[voteKey]bool{},
	}
	for _, twin := range s.twins {
		twin.unreachable = nil
	}
	cluster.Network.Intercept = s.routeMessage
	require(t, cluster.RunFor(time.Second))
	s.honest[0].Pause(700 * time.Millisecond) // the next two leaders have twins
	for _, twin := range s.twins {
		s.waitUntilLeading(twin.Name)
		s.runPartition()
	}
	s.waitUntilLeading(s.honest[1].Name)
	workload.Avoid(cluster.Replicas[1:3]...)
	workload.Issue()
	require(t, workload.Drain(10*time.Second, s.honest...))

	// Both faulty members prepare two digests in each slot of both views. Some requests share a slot.
	const minConflictCount = 2 * 2 * conflictingSlotCount * 2 / 3
	t.Logf("%d equivocations", len(s.conflicts))
	if len(s.conflicts) < minConflictCount {
		t.Errorf("the twins equivocated %d times, expected at least %d", len(s.conflicts), minConflictCount)
	}
	findings := cluster.CheckEvidence()
	for _, twin := range s.twins {
		if !slices.ContainsFunc(findings, func(f *evidence.Finding) bool {
			return f.Kind == evidence.KindEquivocation && f.Culprits[0].Name == twin.Name
		}) {
			t.Errorf("no replica holds evidence of an equivocation by %s", twin.Name)
		}
	}
}
