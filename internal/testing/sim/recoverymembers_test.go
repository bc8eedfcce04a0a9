package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/planner"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// These tests cover overlapping recoveries, of which only some have an uncommitted key rotation or replacement of r7.

// A boundaryFixture is a cluster of learners, in which only r1 has executed the boundary of its epoch.
type boundaryFixture struct {
	*Workload
	members []*Replica
	// unchanged lacks the boundary, and is of generation 1.
	unchanged *protocol.SignRecovery
	changed   *protocol.RecoveryStatus
}

func newBoundaryFixture(t *testing.T, replacesMember bool) *boundaryFixture {
	t.Helper()
	return newBoundaryFixtureOfVersion(t, replacesMember, schema.LatestStateVersion)
}

func newBoundaryFixtureOfVersion(t *testing.T, replacesMember bool, version uint16) *boundaryFixture {
	t.Helper()
	cluster, workload := bootIdleCluster(t, version)
	f, holder := &boundaryFixture{Workload: workload, members: cluster.Replicas[:7]}, cluster.Replicas[0]
	var operation schema.Operation = &schema.RequireRotation{Member: f.members[6].Name}
	if replacesMember {
		added := cluster.AddReplica()
		added.Start()
		operation = &schema.ChangeMembership{Remove: listNames(f.members[6:]), Add: []schema.Member{added.Member}}
	}
	isBoundaryExecuted := withholdBoundary(t, holder)
	workload.Submit(operation, cluster.AdminKeys, nil)
	require(t, cluster.RunUntil(time.Minute, "r1 executes the boundary", isBoundaryExecuted))
	for _, replica := range f.members {
		replica.LoseWAL()
	}
	cluster.Network.Intercept = nil
	startAll(f.members...)
	f.unchanged = editAndApprove(cluster, planRecovery(t, cluster, planner.Options{}), func(r *protocol.SignRecovery) { r.Plan.LostSize = r.Plan.Kept.Size + 10 })
	if f.changed = getRecoveryStatus(t, holder); slices.Equal(f.changed.Control.Members, f.unchanged.Plan.Control.Members) {
		t.Fatalf("%s has not executed the boundary alone", holder.Name)
	}
	return f
}

// withholdBoundary delays the commit votes of each slot until holder has executed it, and forever if it ends the epoch.
func withholdBoundary(t *testing.T, holder *Replica) (isBoundaryExecuted func() bool) {
	digest := holder.Node.CommittedView().Seal().MembershipDigest
	readLastSeal := func() *schema.Seal {
		encoded, err := holder.Node.Log().ReadEntry(holder.Node.Log().Size() - 1)
		require(t, err)
		entry, err := schema.ParseEntry(encoded)
		require(t, err)
		return entry.(*schema.Seal)
	}
	queues := map[[2]*Replica][][]byte{}
	holder.cluster.Network.Intercept = func(from, to *Replica, payload []byte) (delivered [][]byte) {
		seal, route := readLastSeal(), [2]*Replica{from, to}
		queues[route] = slices.DeleteFunc(append(queues[route], payload), func(queued []byte) bool {
			_, inner := decodePayload(queued)
			vote, isVote := inner.(*pbft.Vote)
			isDelivered := to == holder || !isCommitMessage(inner) || isVote && (vote.Slot < seal.Slot || vote.Slot == seal.Slot && seal.MembershipDigest == digest)
			if isDelivered {
				delivered = append(delivered, queued)
			}
			return isDelivered
		})
		return delivered
	}
	return func() bool { return readLastSeal().MembershipDigest != digest }
}

// buildChangedRequest returns request with the control record of the boundary.
func (f *boundaryFixture) buildChangedRequest(request *protocol.SignRecovery, generation uint64, controlSize int64) *protocol.SignRecovery {
	return editAndApprove(f.cluster, request, func(r *protocol.SignRecovery) {
		r.Plan.Generation, r.Plan.LostSize, r.Plan.Control, r.Plan.ControlSize = generation, r.Plan.GetMaxSize()+1000, f.changed.Control, controlSize
		if holder := f.changed.Report.Member; f.changed.Control.HasReports() {
			r.Plan.ControlSource, r.ControlReports = holder, []schema.ControlReport{f.changed.GetControlReport(holder)}
		}
	})
}

// r1 to r3 sign the record of the boundary on top of the link that has dropped it, and r4 to r6 execute a later record.
// From state version 5 on they refuse that plan, since the report of the record is of an earlier generation.
func TestPromiseOfOtherMembersAdmitsALaterControlRecord(t *testing.T) {
	for name, replacesMember := range map[string]bool{"key rotation": false, "replacement": true} {
		t.Run(name, func(t *testing.T) {
			f := newBoundaryFixtureOfVersion(t, replacesMember, 4)
			cluster, signers, executors := f.cluster, f.members[:3], f.members[3:6]
			link := collectSignatures(t, f.unchanged, f.members[1:]...)
			// Without its peers, r7 neither repeats its rotation nor lets the replacement complete.
			cluster.Network.IsBlocked = func(from, _ *Replica) bool { return from == f.members[6] || !slices.Contains(f.members, from) }
			offerLinks([]schema.EpochLink{link}, f.members...)
			waitUntilHead := func() bool { return signers[0].IsServing() && getCommittedHead(signers[0]).Seal.Generation == 1 }
			require(t, cluster.RunUntil(20*time.Second, "the first link has a head", waitUntilHead))
			require(t, cluster.RunFor(2*time.Second))

			dropMessages(cluster, func(to *Replica, outer peermsg.Message, inner pbft.Message) bool {
				return !slices.Contains(executors, to) && (isCommitMessage(inner) || isType[*peermsg.Entries](outer))
			})
			parameters := cluster.Genesis.Parameters
			parameters.Retention *= 2
			f.Submit(&schema.SetParameters{Parameters: parameters}, cluster.AdminKeys, nil)
			require(t, cluster.RunFor(400*time.Millisecond))
			if actual := getRecoveryStatus(t, executors[0]).Control.Parameters; actual != parameters {
				t.Fatalf("r4 has the parameters %+v, expected %+v", actual, parameters)
			}
			third := buildRequest(t, signers[0], nil)
			collectSignatures(t, f.buildChangedRequest(third, 2, third.Plan.Kept.Size+1), signers...)
			for _, member := range f.members {
				member.LoseWAL()
			}
			for _, member := range executors {
				member.WipeData()
			}
			cluster.Network.Intercept, cluster.Network.IsBlocked = nil, nil
			startAll(f.members...)
			if plan := recoverCluster(t, cluster, acceptLoss()); plan.Control.Parameters != parameters {
				t.Errorf("the plan has the parameters %+v, expected %+v", plan.Control.Parameters, parameters)
			}
			requireMembersRecovered(t, f.Workload)
		})
	}
}

// requireMembersRecovered is requireRecovered after a pending replacement has completed.
func requireMembersRecovered(t *testing.T, w *Workload) {
	t.Helper()
	cluster := w.cluster
	require(t, cluster.RunUntil(time.Minute, "the last replica is a member", func() bool {
		return getMembership(cluster).ByName(cluster.Replicas[len(cluster.Replicas)-1].Name) != nil
	}))
	crashAll(slices.DeleteFunc(slices.Clone(cluster.Replicas), func(r *Replica) bool { return getMembership(cluster).ByName(r.Name) != nil })...)
	requireRecovered(t, w, 2)
}

// The link of the second plan may exist, and only a quorum of its members knows whether it has a head.
func TestPromiseOfOtherMembersSurvivesALowerLink(t *testing.T) {
	for name, signerCount := range map[string]int{"the lower link stalls": 3, "the lower link gets a head": 2} {
		t.Run(name, func(t *testing.T) {
			f := newBoundaryFixture(t, true)
			cluster, signers := f.cluster, f.members[:signerCount]
			link := collectSignatures(t, f.unchanged, f.members[1:]...)
			collectSignatures(t, f.buildChangedRequest(f.unchanged, 2, f.changed.ControlSize), signers...)
			offerLinks([]schema.EpochLink{link}, cluster.Replicas...)
			require(t, cluster.RunFor(2*time.Second))
			if signerCount > 2 {
				crashAll(f.members[4:6]...) // the replacement of r7 then needs r8 for its quorum
				request := planRecovery(t, cluster, planner.Options{})
				requireRefusal(t, editAndApprove(cluster, request, func(r *protocol.SignRecovery) { r.Plan.OtherMembers = nil }), "other members", signers...)
				submitRecovery(t, cluster, request)
				startAll(f.members[4:6]...)
			}
			requireMembersRecovered(t, f.Workload)
		})
	}
}

// Only r7 gets the first link, which has its next key or removes it. The second link lacks that change, and its quorum needs r7.
func TestMemberReturnsFromAReplacedLink(t *testing.T) {
	for name, replacesMember := range map[string]bool{"key rotation": false, "replacement": true} {
		t.Run(name, func(t *testing.T) {
			f := newBoundaryFixture(t, replacesMember)
			cluster, member := f.cluster, f.members[6]
			first := f.buildChangedRequest(f.unchanged, 1, f.changed.ControlSize)
			firstLink := collectSignatures(t, first, f.members...)
			crashAll(f.members[0])
			secondLink := collectSignatures(t, planRecovery(t, cluster, acceptLoss(f.members[0])), f.members[1:]...)
			isolateReplicas(cluster)
			crashAll(f.members[:6]...)
			crashAll(cluster.Replicas[7:]...)
			offerLinks([]schema.EpochLink{firstLink}, member)
			require(t, cluster.RunUntil(5*time.Second, "r7 has the first link", func() bool { return member.Node != nil && member.Node.Chain().Generation() == 1 }))
			require(t, cluster.RunFor(time.Second))

			cluster.Network.IsBlocked = nil
			startAll(f.members[2:6]...)
			offerLinks([]schema.EpochLink{secondLink}, f.members[2:]...)
			require(t, cluster.WaitUntilServing(20*time.Second, f.members[2:]...))
			startAll(cluster.Replicas...)
			requireMembersRecovered(t, f.Workload)
		})
	}
}

func TestFirstHeadErasesTheKeyThatARecoveryReplaces(t *testing.T) {
	f := newBoundaryFixture(t, false)
	submitRecovery(t, f.cluster, f.buildChangedRequest(f.unchanged, 1, f.changed.ControlSize))
	requireRecovered(t, f.Workload, 2)
	keys, err := keystore.Open(f.members[6].Keys, nil)
	require(t, err)
	if keys.Previous != nil || schema.PublicKeyOf(keys.Signing) == f.members[6].SigningKey {
		t.Error("r7 holds its first signing key after a head of the recovery")
	}
}

// Programs without state version 5 must still read the key directory and the status of a promised member.
func TestPromiseKeepsItsApprovedPlansFromVersion5On(t *testing.T) {
	for version, expectedCount := range map[uint16]int{4: 0, 5: 2} {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			f := newBoundaryFixtureOfVersion(t, true, version)
			signer := f.members[1]
			collectSignatures(t, f.unchanged, signer)
			collectSignatures(t, f.buildChangedRequest(f.unchanged, 2, f.changed.ControlSize), signer)
			signer.Crash()
			signer.Start()
			status := getRecoveryStatus(t, signer)
			if len(status.PromisedMembers) != 2 || len(status.PromisedPlans) != expectedCount {
				t.Fatalf("the status has %d lists and %d plans, expected 2 and %d", len(status.PromisedMembers), len(status.PromisedPlans), expectedCount)
			}
			for index, promised := range status.PromisedPlans {
				require(t, signer.Node.Chain().CheckPlanApprovals(&promised.Plan, &status.Control.Admins, promised.Approvals))
				if !slices.Equal(promised.Plan.Control.Members, status.PromisedMembers[index]) {
					t.Errorf("plan %d has the members %v, expected %v", index, promised.Plan.Control.Members, status.PromisedMembers[index])
				}
			}
		})
	}
}
