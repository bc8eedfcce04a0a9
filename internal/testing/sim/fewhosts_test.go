package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/replica/liveness"
	"github.com/lomafreight/septet/internal/replica/peermsg"
)

// requireWithdrawal crashes the dead agents, and requires that they leave their service within withdrawalTimeout.
func requireWithdrawal(t *testing.T, cluster *Cluster, dead []*Agent) {
	t.Helper()
	for _, agent := range dead {
		agent.Crash()
	}
	require(t, cluster.RunUntil(withdrawalTimeout, "the dead hosts have left their service", func() bool {
		members := listMembers(cluster)
		return !slices.ContainsFunc(dead, func(agent *Agent) bool { return members[agent.Name] != "" })
	}))
}

func TestDeadHostsLeaveIfFewerThanAFifthAreAlive(t *testing.T) {
	cluster, agents := bootAgents(t, 6)
	require(t, cluster.RunFor(10*time.Second))
	requireWithdrawal(t, cluster, agents[1:])
	requireNeverMarked(t, cluster, agents[0])
}

// A third of the hosts live. Each liar forwards the heartbeats of one, and omits two other members, which so hear a sixth.
func TestLiarsDelayNoMarkIfMostHostsAreDead(t *testing.T) {
	cluster, dead := bootAgents(t, 4)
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
	requireWithdrawal(t, cluster, dead)
	if members := listMembers(cluster); len(members) != len(liars) {
		t.Errorf("the service has the members %v, expected the two live hosts", members)
	}
}

// One of six hosts returns a minute before the others.
func TestFirstHostThatReturnsAfterACutOrAnOutageMarksNoOther(t *testing.T) {
	for name, hasOutage := range map[string]bool{"cut": false, "outage": true} {
		t.Run(name, func(t *testing.T) {
			cluster, agents := bootAgents(t, 6)
			require(t, cluster.RunFor(10*time.Second))
			for _, agent := range agents[1:] {
				agent.IsCutOff = true
			}
			if agents[0].IsCutOff = !hasOutage; hasOutage {
				crashAll(cluster.Replicas...)
				startAll(cluster.Replicas...)
			}
			require(t, cluster.RunFor(15*time.Second))
			agents[0].IsCutOff = false
			require(t, cluster.RunFor(time.Minute))
			for _, agent := range agents {
				agent.IsCutOff = false
			}
			require(t, cluster.RunFor(withdrawalTimeout))
			requireNeverMarked(t, cluster, agents...)
		})
	}
}

func TestCutOfAllHostsButTheRelayMarksNone(t *testing.T) {
	cluster, agents := bootAgents(t, 0)
	_, err := cluster.StartRelays(0)
	require(t, err)
	for number := range 6 {
		agents = append(agents, startAgent(t, cluster, fmt.Sprint("h", number)))
	}
	require(t, cluster.RunFor(10*time.Second))
	for _, agent := range agents {
		agent.IsCutOff = true
	}
	require(t, cluster.RunFor(time.Minute))
	requireNeverMarked(t, cluster, agents...)
}
