package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/crl"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// bootAgentsBehindRelays returns an idle cluster with three relays, and three agents that use them.
func bootAgentsBehindRelays(t *testing.T) (cluster *Cluster, agents []*Agent) {
	cluster, _ = bootAgents(t, 0)
	_, err := cluster.StartRelays(0, 0, 0)
	require(t, err)
	for number := range 3 {
		agents = append(agents, startAgent(t, cluster, fmt.Sprint("h", number)))
	}
	require(t, cluster.RunFor(10*time.Second))
	return cluster, agents
}

// revokeCertificate has a new certificate of the host of agent revoked, and returns its serial number.
func revokeCertificate(t *testing.T, admin *Client, agent *Agent, instance string) int64 {
	agent.SetAddress(instance, "", false)
	require(t, agent.WaitUntilRegistered())
	serial := agent.identities[instance].GetCredential().Receipt.Index
	require(t, admin.Administer(&schema.RevokeCertificate{Name: schema.InstanceName{Service: agent.Service, Instance: instance}, Index: serial, KeepInstance: true}))
	return serial
}

func waitUntilListed(t *testing.T, cluster *Cluster, timeout time.Duration, serial int64, agents ...*Agent) {
	t.Helper()
	start := cluster.Now()
	require(t, cluster.RunUntil(timeout, "each host has the revocation", func() bool {
		isListed := true
		for _, agent := range agents {
			list, isCurrent := agent.Revocations.GetCurrentList()
			if isListed = isListed && list.IsSerialRevoked(serial); isCurrent && !list.IsSerialRevoked(serial) && cluster.Now()-start > names.MaxStaleness {
				t.Fatalf("%s takes a CRL for current that lacks a revocation of %v ago", agent.Name, cluster.Now()-start)
			}
		}
		return isListed
	}))
	t.Logf("listed after %v", cluster.Now()-start)
}

func TestIdleHostsBehindRelaysSendTheReplicasNothing(t *testing.T) {
	cluster, agents := bootAgentsBehindRelays(t)
	admin, issuer := cluster.NewClient(), agents[0].StartProcess("", nil)
	crashAll(cluster.Replicas[4:6]...)
	require(t, cluster.RunFor(10*time.Second))
	callCounts := map[string]int{}
	cluster.OnClientCall = func(key schema.PublicKey, call protocol.Message) {
		_, isKeyCheck := call.(*protocol.GetKeyAccounts)
		if isKeyCheck || slices.ContainsFunc(agents[1:], func(a *Agent) bool { return key == schema.PublicKeyOf(a.Key) }) {
			callCounts[fmt.Sprintf("%T", call)]++
		}
	}
	require(t, cluster.RunFor(3*time.Minute))
	if len(callCounts) > 0 {
		t.Errorf("the replicas have received %v, expected no call and no datagram for an idle host", callCounts)
	}
	waitUntilListed(t, cluster, 2*time.Second, revokeCertificate(t, admin, issuer, "revoked"), agents...)
	if delete(callCounts, "*protocol.GetKeyAccounts"); len(callCounts) > 0 { // The issuer is new to the relays.
		t.Errorf("the replicas have received %v, expected no call for a CRL", callCounts)
	}
	requireNeverMarked(t, cluster, agents...)
}

func TestAllRelaysAndTwoLiarsNeitherRemoveALiveHostNorKeepADeadOne(t *testing.T) {
	t.Parallel()
	for _, plan := range []string{"crash", "silent", "drop-heartbeats", "withhold-rows replay-calls", "delay-calls delay-replies replay-calls", "corrupt-replies replay-replies", "claim-overload"} {
		for _, dropsDatagrams := range []bool{false, true} {
			t.Run(fmt.Sprint(plan, " without UDP ", dropsDatagrams), func(t *testing.T) {
				cluster, agents := bootAgentsBehindRelays(t)
				cluster.DropsDatagrams = dropsDatagrams
				cluster.Lie(cluster.Replicas[:2], "strip-heartbeats", "accuse-hosts")
				for _, relay := range cluster.Relays {
					if plan == "crash" {
						relay.Crash()
					} else {
						relay.Lie(strings.Fields(plan)...)
					}
				}
				require(t, cluster.RunFor(time.Minute))
				agents[0].IsCutOff = true
				waitForMembers(t, cluster, withdrawalTimeout, agents[1:]...)
				requireNeverMarked(t, cluster, agents[1:]...)
				if agents[1].DatagramCount == 0 {
					t.Error("the relays have failed no heartbeat")
				}
			})
		}
	}
}

// Members abstain while they hear nobody, so the mark of the dead host shows that they count the rows of the others.
func TestOverloadedMembersMarkOnlyTheDeadHostAfterTheirRestart(t *testing.T) {
	t.Parallel()
	for _, hasRelays := range []bool{true, false} {
		for _, delay := range []time.Duration{time.Second, 3 * time.Second} {
			t.Run(fmt.Sprint("relays ", hasRelays, " delay ", delay), func(t *testing.T) {
				var cluster *Cluster
				var agents []*Agent
				if hasRelays {
					cluster, agents = bootAgentsBehindRelays(t)
				} else {
					cluster, agents = bootAgents(t, 3)
				}
				cluster.DropsDatagrams, cluster.HeartbeatDelay = true, delay
				crashAll(cluster.Replicas...)
				startAll(cluster.Replicas...)
				require(t, cluster.RunFor(time.Minute))
				agents[0].IsCutOff = true
				waitForMembers(t, cluster, withdrawalTimeout, agents[1:]...)
				requireNeverMarked(t, cluster, agents[1:]...)
			})
		}
	}
}

func TestHostsLeaveARelayThatWithholdsTheirRows(t *testing.T) {
	for _, behaviour := range []string{"withhold-rows", "drop-heartbeats"} {
		t.Run(behaviour, func(t *testing.T) {
			cluster, agents := bootAgentsBehindRelays(t)
			cluster.Relays[0].Lie(behaviour)
			cluster.Relays[1].Lie(behaviour)
			require(t, cluster.RunFor(3*time.Minute))
			requireNeverMarked(t, cluster, agents...)
			for _, agent := range agents {
				if agent.DatagramCount > 45*7/4 { // It tries each liar again whenever a penalty ends.
					t.Errorf("%s has sent %d datagrams, expected those of at most a quarter of its 45 rounds", agent.Name, agent.DatagramCount)
				}
			}
		})
	}
}

// In a large fleet a host waits for its relays for longer than one fetch lasts, so the waits must add up.
func TestInvalidPatchesDoNotRestartTheWaitForTheReplicas(t *testing.T) {
	const relayCount = 14
	cluster, _ := bootAgents(t, 0)
	_, err := cluster.StartRelays(make([]int, relayCount)...)
	require(t, err)
	agent, admin := startAgent(t, cluster, "h0"), cluster.StartClient(host.Config{})
	waitUntilListed(t, cluster, time.Minute, revokeCertificate(t, admin, agent, "first"), agent)
	for _, relay := range cluster.Relays {
		relay.FilterReply = func(call, reply protocol.Message) protocol.Message {
			query, isQuery := call.(*protocol.GetRevocationList)
			if committed, isList := reply.(*protocol.Committed); isQuery && isList && query.Query.BaseIndex == 0 {
				return nil
			} else if isQuery && isList {
				return &protocol.Committed{Receipt: committed.Receipt, Signed: crl.EncodePatch(crl.Parts{}, crl.Changes{})}
			}
			return reply
		}
	}
	waitUntilListed(t, cluster, 30*time.Second, revokeCertificate(t, admin, agent, "last"), agent)
}

func TestLyingRelaysKeepNoHostOnAnOldRevocationList(t *testing.T) {
	t.Parallel()
	for _, behaviour := range []string{"freeze-revocations", "withhold-revocations", "corrupt-patches"} {
		for liarCount, timeout := range map[int]time.Duration{1: names.MaxStaleness, 3: 15 * time.Second} {
			t.Run(fmt.Sprint(behaviour, " at ", liarCount), func(t *testing.T) {
				cluster, agents := bootAgentsBehindRelays(t)
				admin := cluster.StartClient(host.Config{})
				for number := range 10 { // A patch to a shorter list saves nothing.
					revokeCertificate(t, admin, agents[0], fmt.Sprint("early", number))
				}
				cluster.Lie(cluster.Replicas[:2], "silent")
				require(t, cluster.RunFor(10*time.Second))
				for number := range cluster.Relays {
					for position, relay := range cluster.Relays {
						if relay.Lie(); (position+number)%3 < liarCount {
							relay.Lie(behaviour)
						}
					}
					waitUntilListed(t, cluster, timeout, revokeCertificate(t, admin, agents[0], fmt.Sprint("i", number)), agents...)
				}
				if !slices.ContainsFunc(cluster.Relays, func(r *Relay) bool { return r.liar.GetLieCounts()[behaviour] > 0 }) {
					t.Errorf("no relay has used %s", behaviour)
				}
			})
		}
	}
}

func TestRegionLeavesInTimeAndReturnsWithOneRequestPerProcess(t *testing.T) {
	const hostCount, lostSite = 18, 2
	cluster, _ := bootAgents(t, 0)
	cluster.Network.SiteDelay = 35 * time.Millisecond
	for position, replica := range cluster.Replicas {
		replica.Site = []int{2, 2, 1, 1, 0, 0, 0}[position]
	}
	_, err := cluster.StartRelays(0, 1, 2)
	require(t, err)
	var agents, survivors []*Agent
	for number := range hostCount {
		agent := startAgent(t, cluster, fmt.Sprintf("h%02d", number))
		if agent.Site, agents = number%3, append(agents, agent); agent.Site != lostSite {
			survivors = append(survivors, agent)
		}
	}
	require(t, cluster.RunFor(10*time.Second))
	requestCounts := map[string]int{}
	for _, agent := range agents {
		agent.Submitter.Commits.Subscribe(func(*submit.Result) { requestCounts[agent.Name]++ })
	}
	setRegionCut := func(isCut bool) {
		for site := range lostSite {
			cluster.Network.cutLinks[[2]int{site, lostSite}], cluster.Network.cutLinks[[2]int{lostSite, site}] = isCut, isCut
		}
	}
	setRegionCut(true)
	waitForMembers(t, cluster, withdrawalTimeout, survivors...)
	require(t, cluster.RunFor(time.Minute))
	setRegionCut(false)
	waitForMembers(t, cluster, 15*time.Second, agents...)
	require(t, cluster.RunFor(time.Minute))
	for _, agent := range agents {
		if expected := agent.Site / lostSite; requestCounts[agent.Name] != expected {
			t.Errorf("%s of site %d has committed %d requests, expected %d", agent.Name, agent.Site, requestCounts[agent.Name], expected)
		}
	}
	requireNeverMarked(t, cluster, survivors...)
}
