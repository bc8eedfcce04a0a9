package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// The successor's heartbeats keep the whole incarnation live, and it cannot remove the endpoint without an adoption.
// See journal/bugs/endpoints/successor-keeps-removed-endpoint.md.
func TestKnownBugSuccessorThatCannotAdoptKeepsARemovedEndpoint(t *testing.T) {
	cluster, agents := bootAgents(t, 2)
	agents[0].Crash()
	agents[0].StartProcess("agent", nil).DropsReply = dropListingsAfter(0)
	require(t, cluster.RunFor(time.Minute))
	if _, isListed := listMembers(cluster)[agents[0].Name]; !isListed {
		t.Errorf("%s has left its service within a minute, so the bug is fixed: invert this test, and remove the known issue", agents[0].Name)
	}
}

// Its three peers have a quorum, and could supply the votes and signature shares of the others.
func TestKnownBugReplicaThatReachesFourMembersIssuesNoCertificate(t *testing.T) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	isolated, unreachable := cluster.Replicas[6], cluster.Replicas[3:6]
	isolated.unreachable = unreachable
	cluster.Network.reconnect()
	require(t, cluster.RunFor(5*time.Second))
	request, err := schema.NewRequest(cluster.Genesis.Hash(), workload.Key, schema.NextSequence(0, workload.head.Size), workload.head.Seal.Age+requestValidity, workload.buildIssue("billing", 0))
	require(t, err)
	isIssuedBy := func(replica *Replica) (isIssued bool) {
		workload.Call(replica, &protocol.Submit{Request: request.Marshal()}, func(reply protocol.Message, _ error) { _, isIssued = reply.(*protocol.Committed) })
		require(t, cluster.RunFor(8*time.Second))
		return isIssued
	}
	if isIssuedBy(isolated) {
		t.Error("the replica has issued the certificate, so the bug is fixed: invert this test, and remove the known issue")
	}
	if !isIssuedBy(cluster.Replicas[0]) {
		t.Error("a replica that reaches all members has issued no certificate")
	}
}
