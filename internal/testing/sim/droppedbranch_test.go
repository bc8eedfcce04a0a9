package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	replicacommit "github.com/lomafreight/septet/internal/replica/commit"
	"github.com/lomafreight/septet/schema"
)

// requireStopOnDroppedBranch starts replica twice. It must keep its entries, which may be their only copy.
func requireStopOnDroppedBranch(t *testing.T, replica *Replica) {
	t.Helper()
	for range 2 {
		replica.Start()
		require(t, replica.cluster.RunUntil(5*time.Second, replica.Name+" stops", func() bool { return replica.Failure != nil }))
		if !errors.Is(replica.Failure, replicacommit.ErrContradictedLog) {
			t.Fatalf("%s stops with %v, expected %v", replica.Name, replica.Failure, replicacommit.ErrContradictedLog)
		}
	}
}

// No rule depends on dates, so neither a dropped branch that is dated after its recovery nor a backdated recovered one is special.
func TestDroppedBranchDisturbsNobody(t *testing.T) {
	for name, test := range map[string]struct {
		requestCount, rotationCount int
		// leaderOffset applies to the dropped branch, and recoveredOffset to all clocks after it.
		leaderOffset, recoveredOffset time.Duration
	}{
		"short":            {},
		"long":             {requestCount: 200},
		"two later epochs": {requestCount: 20, rotationCount: 2},
		"postdated":        {requestCount: 20, rotationCount: 1, leaderOffset: 20 * time.Second},
		"backdated":        {requestCount: 20, rotationCount: 1, recoveredOffset: -20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLossFixture(t, func(f *lossFixture) {
				leader := findLeader(t, f.cluster)
				leader.ClockOffset = test.leaderOffset
				defer func() { leader.ClockOffset = 0 }()
				rotate(t, f.Workload, slices.Repeat(f.abandoned[:1], test.rotationCount)...)
				f.FloodRegistrations(f.lost[0], test.requestCount)
				require(t, f.cluster.RunFor(time.Second))
			})
			cluster, participants := f.cluster, f.listParticipants()
			cluster.ClockOffset = test.recoveredOffset
			f.startParticipants(t)
			sendDroppedChain := func(replicas ...*Replica) {
				for _, replica := range replicas {
					if replica.Node != nil {
						replica.Node.ReceiveChain(f.droppedChain)
					}
				}
			}
			request := planRecovery(t, cluster, acceptLoss(f.abandoned...))
			sendDroppedChain(participants...)
			link := collectSignatures(t, request, participants...)
			sendDroppedChain(participants...)
			offerLinks([]schema.EpochLink{link}, participants[0])
			for delay := range 20 {
				cluster.After(time.Duration(delay)*50*time.Millisecond, func() { sendDroppedChain(participants...) })
			}
			requireRecovered(t, f.Workload, 0)
			rotate(t, f.Workload, f.lost[0])

			for _, abandoned := range f.abandoned {
				requireStopOnDroppedBranch(t, abandoned)
			}
			empty := f.abandoned[0]
			empty.WipeData()
			empty.Start()
			sendDroppedChain(empty)
			empty.Crash()
			requireRejoin(t, f.Workload, empty)
			sendDroppedChain(cluster.Replicas...)
			requireRecovered(t, f.Workload, 1)
			if findings := cluster.CheckEvidence(); len(findings) > 0 {
				t.Errorf("the recovery has left evidence: %s", findings[0].Summary)
			}
		})
	}
}

// For a second, the empty replica reaches only an abandoned member, which knows nothing of the recovery.
func TestDroppedEntriesDoNotStopAnEmptyReplica(t *testing.T) {
	f := newLossFixture(t, func(f *lossFixture) { f.FloodRegistrations(f.lost[0], 200) })
	f.startParticipants(t)
	cluster, rejoining, source := f.cluster, f.abandoned[0], f.abandoned[1]
	recoverCluster(t, cluster, acceptLoss(f.abandoned...))
	requireRecovered(t, f.Workload, 0)

	crashAll(cluster.Replicas...)
	rejoining.WipeData()
	startAll(rejoining, source)
	require(t, cluster.RunFor(time.Second))
	source.Crash()
	startAll(f.listParticipants()...)
	requireRejoin(t, f.Workload, rejoining)
}

// A member that has the link stays with it, however long the dropped branch is offered without the recovered one.
func TestPartitionedMemberFetchesNoDroppedBranch(t *testing.T) {
	f := newLossFixture(t, func(f *lossFixture) { f.FloodRegistrations(f.lost[0], 200) })
	cluster, partitioned, abandoned := f.cluster, f.abandoned[0], f.abandoned[1]
	partitioned.WipeData()
	f.lost = append(slices.Clone(f.lost), partitioned)
	f.startParticipants(t)
	request := planRecovery(t, cluster, acceptLoss(abandoned))
	link := collectSignatures(t, request, f.listParticipants()...)
	cluster.Network.IsBlocked = func(from, to *Replica) bool {
		return slices.Contains(f.abandoned, from) != slices.Contains(f.abandoned, to) || to == abandoned
	}
	offerLinks([]schema.EpochLink{link}, f.listParticipants()...)
	abandoned.Start()
	for range 10 {
		callReplicas(&protocol.PrepareRecovery{Kept: schema.NewHeadProof(f.droppedChain.Head)}, partitioned)
		sendHead(f.droppedChain.Head, partitioned)
		require(t, cluster.RunFor(time.Second))
		size := partitioned.Node.Log().Size()
		isPadded := size == request.Plan.GetStartSize() && partitioned.branch.plan != nil
		if generation := partitioned.Node.Chain().Generation(); generation != 1 || size != f.keptSize && !isPadded {
			t.Fatalf("%s has %d entries in generation %d, expected the %d kept ones or the padded log, in generation 1", partitioned.Name, size, generation, f.keptSize)
		}
	}
	abandoned.Crash()
	cluster.Network.IsBlocked = nil
	requireRecovered(t, f.Workload, 1)
}

// The dropped branch has a view change in the kept epoch, and another in the next. The checker compares all votes.
func TestRecoveryAcrossViewsAndEpochsRepeatsNoVote(t *testing.T) {
	cluster, workload := bootForRecovery(t)
	participants, abandoned := cluster.Replicas[:6], cluster.Replicas[6]
	restoreBackup := createLogBackup(t, participants[0])
	commitInNextView := func() {
		findLeader(t, cluster).Pause(time.Second)
		workload.FloodRegistrations(participants[5], 1)
		require(t, cluster.RunFor(2*time.Second))
	}
	commitInNextView()
	rotate(t, workload, abandoned)
	commitInNextView()
	restoreBackup(participants...)
	recoverCluster(t, cluster, acceptLoss(abandoned))
	commitInNextView()
	requireRecovered(t, workload, 1)
}

// One abandoned member has the restored log. The other is empty, and first gets a chain that ends with a lost boundary.
func TestAbandonedMembersRejoinAcrossLostEpochs(t *testing.T) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	participants, restored, empty := cluster.Replicas[:5], cluster.Replicas[5], cluster.Replicas[6]
	restoreBackup := createLogBackup(t, participants[0])
	rotate(t, workload, cluster.Replicas...)
	lostLinks := participants[0].Node.Chain().LinksFrom(0)
	restoreBackup(cluster.Replicas...)
	crashAll(restored, empty)
	recoverCluster(t, cluster, acceptLoss(restored, empty))
	for _, link := range lostLinks {
		sendHead(&link.Boundary, participants...)
	}
	requireRecovered(t, workload, 0)

	empty.WipeData()
	startAll(restored, empty)
	empty.Node.ReceiveOffer(protocol.NewOffer(lostLinks))
	requireRecovered(t, workload, 2)
}
