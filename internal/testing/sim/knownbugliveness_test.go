package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/liveness"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

// requireLateWithdrawal crashes the dead agents, and requires that their service still has them after 35 s.
func requireLateWithdrawal(t *testing.T, cluster *Cluster, dead []*Agent) {
	t.Helper()
	for _, agent := range dead {
		agent.Crash()
	}
	require(t, cluster.RunFor(35*time.Second))
	if _, isListed := listMembers(cluster)[dead[0].Name]; !isListed {
		t.Errorf("%s has left its service within 35 s, so the bug is fixed: invert this test, and remove the known issue", dead[0].Name)
	}
}

// The members take the death of five of the six hosts for a network fault.
func TestKnownBugDeadHostsStayIfFewerThanAFifthAreAlive(t *testing.T) {
	cluster, agents := bootAgents(t, schema.LatestStateVersion, 6)
	require(t, cluster.RunFor(10*time.Second))
	requireLateWithdrawal(t, cluster, agents[1:])
}

// A third of the hosts live. Each liar forwards the heartbeats of one, and omits two other members, which so hear a sixth.
func TestKnownBugLiarsDelayMarksIfMostHostsAreDead(t *testing.T) {
	cluster, dead := bootAgents(t, schema.LatestStateVersion, 4)
	liars := cluster.Replicas[:2]
	for _, forwarder := range liars {
		host, err := cluster.EnrolHost("behind-"+forwarder.Name, "web", forwarder)
		require(t, err)
		require(t, host.StartProcess("agent", map[string]string{host.Name: agentAddress}).WaitUntilRegistered())
	}
	require(t, cluster.RunFor(10*time.Second))
	omitted := map[*Replica][]*Replica{liars[0]: cluster.Replicas[2:4], liars[1]: cluster.Replicas[4:6]}
	cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		outer, _ := decodePayload(payload)
		if envelope, isLiveness := outer.(*peermsg.Liveness); isLiveness && omitted[from] != nil && omitted[to] == nil {
			message, err := liveness.Messages.Unmarshal(envelope.Payload)
			require(t, err)
			if _, isColumn := message.(*heartbeat.Column); !isColumn || slices.Contains(omitted[from], to) {
				return nil
			}
		}
		return [][]byte{payload}
	}
	requireLateWithdrawal(t, cluster, dead)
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
