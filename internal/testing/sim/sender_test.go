package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

func registerAsSender(agent *Agent, instance, address string) error {
	options := &schema.EndpointOptions{Sender: agent.Sender, IsMonitored: true}
	return agent.Commit(&schema.Register{Name: schema.InstanceName{Service: "web", Instance: instance}, Address: address, Options: options}, agent.Key)
}

func startRegisteredSender(t *testing.T, cluster *Cluster, host *Agent, sender schema.SenderID, instance, address string) *Agent {
	t.Helper()
	started, err := cluster.StartSender(host, sender)
	require(t, err)
	require(t, registerAsSender(started, instance, address))
	return started
}

func waitForAddresses(t *testing.T, cluster *Cluster, timeout time.Duration, expected ...string) {
	t.Helper()
	require(t, cluster.RunUntil(timeout, fmt.Sprint("the service has the addresses ", expected), func() bool {
		var addresses []string
		for _, endpoint := range nametrie.ListEndpoints(cluster.Replicas[6].Node.CommittedView().Names(), "web") {
			addresses = append(addresses, endpoint.Address)
		}
		slices.Sort(addresses)
		return slices.Equal(addresses, expected)
	}))
}

func TestProcessesWithOneHostKeyLeaveTheirServiceSeparately(t *testing.T) {
	cluster, hosts := bootAgents(t, 1)
	agent := startRegisteredSender(t, cluster, hosts[0], 0, "agent", "10.0.0.2:1")
	program := startRegisteredSender(t, cluster, hosts[0], 1, "program", "10.0.0.3:1")
	cluster.Lie(cluster.Replicas[:2], "replay-heartbeats", "accuse-hosts")
	// Silent senders are no sign of a network fault, however many they are.
	for sender := range schema.SenderID(12) {
		startRegisteredSender(t, cluster, hosts[0], 2+sender, sender.String(), "10.0.0.4:1").IsCutOff = true
	}
	waitForAddresses(t, cluster, withdrawalTimeout, "10.0.0.1:443", "10.0.0.2:1", "10.0.0.3:1")
	hosts[0].IsCutOff, agent.IsCutOff = true, true
	waitForAddresses(t, cluster, withdrawalTimeout, "10.0.0.3:1")
	agent.IsCutOff = false
	waitForAddresses(t, cluster, 10*time.Second, "10.0.0.1:443", "10.0.0.2:1", "10.0.0.3:1")
	if program.MarkCount > 0 {
		t.Error("the live program was marked down")
	}
}
