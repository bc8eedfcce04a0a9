package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// dropMemberAddition runs a recovery that drops the addition of a member, and returns as soon as the loss has closed.
// The first unmarkedCount members have no member ID mark, and the network drops each ReportLostMemberID for reportDelay.
func dropMemberAddition(t *testing.T, unmarkedCount int, reportDelay time.Duration) (cluster *Cluster, droppedID schema.MemberID) {
	cluster, workload := bootIdleCluster(t, 3)
	restoreBackup, members := createLogBackup(t, cluster.Replicas[0]), cluster.Replicas
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	added := replace(t, workload, nil, 1)[7]
	droppedID = getMembership(cluster).ByName(added.Name).ID
	replace(t, workload, []*Replica{added}, 0)
	require(t, cluster.RunFor(12*time.Second)) // the members replace their shares at the next head
	for _, member := range members[:unmarkedCount] {
		require(t, keystore.WriteMemberIDMark(member.Keys, keystore.MemberIDMark{}))
	}

	restoreBackup()
	added.Crash()
	deliveryTime := cluster.Now() + reportDelay
	dropMessages(cluster, func(_ *Replica, outer peermsg.Message, _ pbft.Message) bool {
		var requests [][]byte
		switch message := outer.(type) {
		case *peermsg.Forward:
			requests = message.Requests
		case *peermsg.Watch:
			requests = message.Requests
		}
		return cluster.Now() < deliveryTime && slices.ContainsFunc(requests, func(encoded []byte) bool {
			request, err := schema.ParseRequest(encoded)
			return err == nil && isType[*schema.ReportLostMemberID](request.Operation)
		})
	})
	call := coverDroppedBranch(cluster, buildRecoveryCall(members, members[:1], 1))
	call.Terms.Survivors = nil
	require(t, submitSignedRecovery(t, workload.Client, members, call))
	require(t, cluster.RunUntil(5*time.Second, "the loss has closed", func() bool { return members[0].Node.Log().Size() > call.Terms.LostSize }))
	return cluster, droppedID
}

func addMemberAndGetID(t *testing.T, cluster *Cluster) schema.MemberID {
	added := replace(t, &Workload{Client: cluster.NewClient()}, nil, 1)[7]
	return getMembership(cluster).ByName(added.Name).ID
}

func TestAdditionWaitsForTheReportsOfLostMemberIDs(t *testing.T) {
	cluster, droppedID := dropMemberAddition(t, 0, 2*time.Second)
	if id := addMemberAndGetID(t, cluster); id != droppedID+1 {
		t.Errorf("the new member has ID %d, expected %d", id, droppedID+1)
	}
}

func TestWaitForTheReportsOfLostMemberIDsTimesOut(t *testing.T) {
	cluster, _ := dropMemberAddition(t, 5, 0)
	client, genesis := cluster.NewClient(), cluster.Genesis.Hash()
	require(t, cluster.RunFor(2*time.Second))
	client.fetchHead(0, func() {})
	require(t, cluster.RunUntil(time.Second, "the client has a head", func() bool { return client.head != nil }))
	request, err := schema.NewRequest(genesis, cluster.AdminKeys[0], schema.NextSequence(0, client.head.Size), client.head.Seal.Age+requestValidity,
		&schema.ChangeMembership{Add: []schema.Member{cluster.AddReplica().Member}})
	require(t, err)
	request.Approve(genesis, cluster.AdminKeys[1])
	submitRequest := func() error {
		result := errors.New("no reply within 3 s")
		client.Call(cluster.Replicas[6], &protocol.Submit{Request: request.Marshal()}, func(_ protocol.Message, err error) { result = err })
		require(t, cluster.RunFor(3*time.Second))
		return result
	}
	err = submitRequest()
	if refusal, isRefusal := errors.AsType[*schema.Refusal](err); !isRefusal || refusal.Code != schema.Unavailable {
		t.Errorf("error before the timeout is %v, expected the code Unavailable", err)
	}
	require(t, cluster.RunFor(time.Second))
	require(t, submitRequest())
}

// This is an expected failure: it passes only while the bug shows. See journal/bugs/recovery/marks-early-addition-reuses-member-id.md.
func TestKnownBugEntryReplicaWithoutAMarkReusesAMemberID(t *testing.T) {
	cluster, droppedID := dropMemberAddition(t, 4, 2*time.Second)
	if id := addMemberAndGetID(t, cluster); id != droppedID {
		t.Errorf("the new member has ID %d instead of %d, so the bug is fixed: invert this test, and remove the known issue", id, droppedID)
	}
}
