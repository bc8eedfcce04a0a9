package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// withdrawalTimeout leaves 2 of the 30 s for the sync that takes the change to a resolver.
const withdrawalTimeout = 28 * time.Second

const agentAddress = "10.0.0.1:443"

// startAgent returns the agent of a new host that prefers the first two replicas. It has an instance of web with the host's name.
func startAgent(t *testing.T, cluster *Cluster, name string) *Agent {
	host, err := cluster.EnrolHost(name, "web", cluster.Replicas[:2]...)
	require(t, err)
	agent := host.StartProcess("agent", map[string]string{name: agentAddress})
	require(t, agent.WaitUntilRegistered())
	agent.OpenCount = 0
	return agent
}

// bootAgents returns an otherwise idle cluster with count agents.
func bootAgents(t *testing.T, count int) (*Cluster, []*Agent) {
	return bootAgentsAtVersion(t, schema.LatestStateVersion, count)
}

func bootAgentsAtVersion(t *testing.T, stateVersion uint16, count int) (cluster *Cluster, agents []*Agent) {
	cluster = newCluster(t)
	cluster.Genesis.Parameters.StateVersion = stateVersion
	startAll(cluster.Replicas...)
	require(t, cluster.WaitUntilServing(time.Minute, cluster.Replicas...))
	for number := range count {
		agents = append(agents, startAgent(t, cluster, fmt.Sprint("h", number)))
	}
	return cluster, agents
}

func waitForMembers(t *testing.T, cluster *Cluster, timeout time.Duration, expected ...*Agent) {
	t.Helper()
	start := cluster.Now()
	require(t, cluster.RunUntil(timeout, fmt.Sprintf("the service has the %d expected members", len(expected)), func() bool {
		endpoints := nametrie.ListEndpoints(cluster.Replicas[6].Node.CommittedView().Names(), "web")
		slices.SortFunc(endpoints, func(a, b schema.Endpoint) int { return strings.Compare(a.Instance, b.Instance) })
		return slices.EqualFunc(endpoints, expected, func(endpoint schema.Endpoint, agent *Agent) bool { return endpoint.Instance == agent.Name })
	}))
	t.Logf("%d members after %v", len(expected), cluster.Now()-start)
}

func requireNeverMarked(t *testing.T, cluster *Cluster, agents ...*Agent) {
	t.Helper()
	for _, agent := range agents {
		marks := nametrie.ListEndpoints(cluster.Replicas[6].Node.CommittedView().Names(), nametrie.DownHostService)
		if agent.OpenCount > 0 || slices.ContainsFunc(marks, func(mark schema.Endpoint) bool { return mark.Address == agent.Name }) {
			t.Errorf("the live host %s was marked down", agent.Name)
		}
	}
}

func TestTwoLiarsNeitherRemoveALiveHostNorKeepADeadOne(t *testing.T) {
	t.Parallel()
	for _, plan := range []string{
		"", "silent", "withhold-heartbeats accuse-hosts", "strip-heartbeats accuse-hosts", "replay-heartbeats withhold-heartbeats shield-hosts",
	} {
		t.Run(plan, func(t *testing.T) {
			cluster, agents := bootAgents(t, 3)
			cluster.Lie(cluster.Replicas[:2], strings.Fields(plan)...)
			require(t, cluster.RunFor(25*time.Second))
			agents[0].IsCutOff = true
			waitForMembers(t, cluster, withdrawalTimeout, agents[1:]...)
			agents[0].IsCutOff = false
			waitForMembers(t, cluster, 10*time.Second, agents...)
			requireNeverMarked(t, cluster, agents[1:]...)
			for _, behaviour := range strings.Fields(plan) {
				if cluster.Replicas[0].CountLies(behaviour)+cluster.Replicas[1].CountLies(behaviour) == 0 {
					t.Errorf("no liar has used %s", behaviour)
				}
			}
		})
	}
}

func TestOutageMarksNoHostDown(t *testing.T) {
	t.Parallel()
	const outage = 70 * time.Second
	for name, startOutage := range map[string]func(*Cluster, []*Agent){
		"three replicas crash": func(cluster *Cluster, _ []*Agent) {
			crashAll(cluster.Replicas[:3]...)
			cluster.After(outage, func() { startAll(cluster.Replicas[:3]...) })
		},
		"all replicas pause": func(cluster *Cluster, _ []*Agent) {
			for _, replica := range cluster.Replicas {
				replica.Pause(outage)
			}
		},
		"no host reaches a replica": func(cluster *Cluster, agents []*Agent) {
			cluster.Lie(cluster.Replicas[:2], "accuse-hosts")
			for index, agent := range agents {
				agent.IsCutOff = true
				cluster.After(outage+time.Duration(index)*5*time.Second, func() { agent.IsCutOff = false })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, agents := bootAgents(t, 3)
			require(t, cluster.RunFor(2*time.Second))
			startOutage(cluster, agents)
			require(t, cluster.RunFor(outage+30*time.Second))
			requireNeverMarked(t, cluster, agents...)
			agents[0].IsCutOff = true
			waitForMembers(t, cluster, withdrawalTimeout, agents[1:]...)
		})
	}
}

func TestHeartbeatsFollowTheRotationOfEverySigningKey(t *testing.T) {
	cluster, agents := bootAgents(t, 2)
	for _, replica := range cluster.Replicas {
		require(t, agents[0].Administer(&schema.RequireRotation{Member: replica.Name}))
	}
	require(t, cluster.RunFor(30*time.Second))
	agents[0].IsCutOff = true
	waitForMembers(t, cluster, withdrawalTimeout, agents[1])
	requireNeverMarked(t, cluster, agents[1])
}

func TestBriefLossOfTheQuorumDelaysNoWithdrawal(t *testing.T) {
	cluster, agents := bootAgents(t, 2)
	crashAll(cluster.Replicas[:2]...)
	require(t, cluster.RunFor(5*time.Second))
	agents[0].IsCutOff = true
	for delay, unreachable := range map[time.Duration][]*Replica{5 * time.Second: cluster.Replicas[3:4], 6 * time.Second: nil} {
		cluster.After(delay, func() {
			cluster.Replicas[2].unreachable = unreachable
			cluster.Network.reconnect()
		})
	}
	waitForMembers(t, cluster, withdrawalTimeout, agents[1])
}

func TestMaintenanceOfEveryMemberDelaysNoWithdrawal(t *testing.T) {
	t.Parallel()
	restart := func(_ *testing.T, cluster *Cluster, _ *Agent, replica *Replica) {
		crashAll(replica)
		cluster.After(time.Second, func() { startAll(replica) })
	}
	rotate := func(t *testing.T, _ *Cluster, agent *Agent, replica *Replica) {
		require(t, agent.Administer(&schema.RequireRotation{Member: replica.Name}))
	}
	for name, test := range map[string]struct {
		maintain func(*testing.T, *Cluster, *Agent, *Replica)
		interval time.Duration
	}{"restarts": {restart, 3 * time.Second}, "key rotations": {rotate, time.Second}} {
		t.Run(name, func(t *testing.T) {
			cluster, agents := bootAgents(t, 3)
			require(t, cluster.RunFor(5*time.Second))
			agents[0].IsCutOff = true
			deadline := cluster.Now() + withdrawalTimeout
			for _, replica := range cluster.Replicas[:6] {
				require(t, cluster.RunFor(test.interval))
				test.maintain(t, cluster, agents[1], replica)
			}
			waitForMembers(t, cluster, deadline-cluster.Now(), agents[1:]...)
			require(t, cluster.RunFor(25*time.Second))
			requireNeverMarked(t, cluster, agents[1:]...)
		})
	}
}

func TestReplacementOfTwoMembersDelaysNoWithdrawal(t *testing.T) {
	cluster, agents := bootAgents(t, 3)
	require(t, cluster.RunFor(5*time.Second))
	agents[0].IsCutOff = true
	deadline := cluster.Now() + withdrawalTimeout
	replace(t, &Workload{Client: cluster.NewClient()}, cluster.Replicas[2:4], 2)
	waitForMembers(t, cluster, deadline-cluster.Now(), agents[1:]...)
	require(t, cluster.RunFor(25*time.Second))
	requireNeverMarked(t, cluster, agents[1:]...)
}

func TestLiarsRemoveNoLiveHostDuringARollingRestart(t *testing.T) {
	cluster, agents := bootAgents(t, 2)
	cluster.Lie(cluster.Replicas[:2], "withhold-heartbeats", "accuse-hosts")
	for _, replica := range cluster.Replicas[2:] {
		require(t, cluster.RunFor(8*time.Second))
		crashAll(replica)
		startAll(replica)
	}
	require(t, cluster.RunFor(25*time.Second))
	requireNeverMarked(t, cluster, agents...)
}

func TestRollingRestartWithoutPausesDelaysNoWithdrawal(t *testing.T) {
	cluster, agents := bootAgents(t, 3)
	require(t, cluster.RunFor(5*time.Second))
	agents[0].IsCutOff = true
	deadline := cluster.Now() + withdrawalTimeout
	require(t, cluster.RunFor(10*time.Second))
	for _, replica := range cluster.Replicas[:4] {
		require(t, cluster.RunUntil(time.Minute, "the member is safe to stop", func() bool {
			return (&randomRun{Cluster: cluster}).observeCluster().CheckStop([]string{replica.Name}, 1).Safe
		}))
		crashAll(replica)
		startAll(replica)
	}
	waitForMembers(t, cluster, deadline-cluster.Now(), agents[1:]...)
	requireNeverMarked(t, cluster, agents[1:]...)
}

func TestHostThatDiesInAnOutageIsWithdrawnInTimeAfterIt(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		crashCount int
		duration   time.Duration
	}{{3, 5 * time.Second}, {3, 70 * time.Second}, {7, 70 * time.Second}} {
		t.Run(fmt.Sprint(test.crashCount, " crash for ", test.duration), func(t *testing.T) {
			cluster, agents := bootAgents(t, 3)
			require(t, cluster.RunFor(5*time.Second))
			agents[0].IsCutOff = true
			crashAll(cluster.Replicas[:test.crashCount]...)
			require(t, cluster.RunFor(test.duration))
			startAll(cluster.Replicas[:test.crashCount]...)
			require(t, cluster.WaitUntilServing(time.Minute, cluster.Replicas...))
			waitForMembers(t, cluster, withdrawalTimeout, agents[1:]...)
			requireNeverMarked(t, cluster, agents[1:]...)
		})
	}
}

func TestDeadHostIsWithdrawnInTimeAfterAChangeFromNineMembersToSeven(t *testing.T) {
	cluster, workload := bootNineReplicas(t)
	agents := []*Agent{startAgent(t, cluster, "h0"), startAgent(t, cluster, "h1")}
	require(t, cluster.RunFor(2*time.Second))
	agents[0].IsCutOff = true
	replace(t, workload, cluster.Replicas[7:], 0)
	waitForMembers(t, cluster, withdrawalTimeout, agents[1])
	requireNeverMarked(t, cluster, agents[1])
}

func TestProcessesWithOneHostKeyLeaveTheirServiceSeparately(t *testing.T) {
	cluster, agents := bootAgents(t, 1)
	startProgram := func(instance, address string) *Agent {
		program := agents[0].StartProcess("", map[string]string{instance: address})
		require(t, program.WaitUntilRegistered())
		program.OpenCount = 0
		return program
	}
	waitForAddresses := func(timeout time.Duration, expected ...string) {
		t.Helper()
		require(t, cluster.RunUntil(timeout, fmt.Sprint("the service has the addresses ", expected), func() bool {
			return slices.Equal(slices.Sorted(maps.Values(listMembers(cluster))), expected)
		}))
	}
	program := startProgram("program", "10.0.0.3:1")
	cluster.Lie(cluster.Replicas[:2], "replay-heartbeats", "accuse-hosts")
	// Silent processes are no sign of a network fault, however many they are.
	for number := range 12 {
		startProgram(fmt.Sprint("i", number), "10.0.0.4:1").Crash()
	}
	waitForAddresses(withdrawalTimeout, agentAddress, "10.0.0.3:1")
	agents[0].IsCutOff = true
	waitForAddresses(withdrawalTimeout, "10.0.0.3:1")
	agents[0].IsCutOff = false
	waitForAddresses(10*time.Second, agentAddress, "10.0.0.3:1")
	if program.OpenCount > 0 {
		t.Error("the live program was marked down")
	}
}

func TestCutOf12SecondsMarksNoProcess(t *testing.T) {
	cluster, agents := bootAgents(t, 4)
	require(t, cluster.RunFor(10*time.Second))
	for range 8 { // each at another phase of the heartbeats
		agents[0].IsCutOff = true
		require(t, cluster.RunFor(12*time.Second))
		agents[0].IsCutOff = false
		require(t, cluster.RunFor(12500*time.Millisecond))
	}
	requireNeverMarked(t, cluster, agents...)
}

func TestLiarsThatWithholdHeartbeatsFromEachMemberInTurnKeepNoDeadHost(t *testing.T) {
	cluster, agents := bootAgents(t, 2)
	cluster.Lie(cluster.Replicas[:2], "rotate-heartbeats", "shield-hosts")
	for range 3 { // each at another phase of the rotation
		require(t, cluster.RunFor(25*time.Second))
		agents[0].IsCutOff = true
		waitForMembers(t, cluster, withdrawalTimeout, agents[1])
		agents[0].IsCutOff = false
		waitForMembers(t, cluster, 10*time.Second, agents...)
	}
	requireNeverMarked(t, cluster, agents[1])
	if cluster.Replicas[0].CountLies("rotate-heartbeats")+cluster.Replicas[1].CountLies("rotate-heartbeats") == 0 {
		t.Error("no liar has used rotate-heartbeats")
	}
}

// The members hear no host between two runs. Without marks, the host would reach its limit of processes and stay there.
func TestShortLivedProgramsOfTheOnlyHostAreMarked(t *testing.T) {
	cluster, _ := bootAgents(t, 0)
	host, err := cluster.EnrolHost("h0", "web", cluster.Replicas[:2]...)
	require(t, err)
	for range 12 {
		program := host.StartProcess("", map[string]string{"job": ""})
		require(t, program.WaitUntilRegistered())
		program.Crash()
		require(t, cluster.RunFor(time.Minute))
	}
	liveCount := 0
	for _, change := range cluster.Replicas[6].Node.CommittedView().ListIncarnationChanges(nil) {
		if change.ID != 0 {
			liveCount++
		}
	}
	if liveCount != 10 {
		t.Errorf("%d incarnations are live, expected those of the last 10 minutes", liveCount)
	}
}

// A tracker that waited behind those jobs would count its lag as an outage, for as long as they last.
func TestSlowBulkJobsDelayNoMark(t *testing.T) {
	cluster, agents := bootAgents(t, 3)
	require(t, cluster.RunFor(10*time.Second))
	cluster.BulkWorkDuration = 3 * time.Second
	agents[0].Crash()
	waitForMembers(t, cluster, withdrawalTimeout, agents[1:]...)
}

func TestLiarsDelayNoMarkByTheirPartInPolls(t *testing.T) {
	t.Parallel()
	for behaviour, crashInterval := range map[string]time.Duration{"expiring-votes": 6 * time.Second, "replay-nonces": 2 * time.Second} {
		t.Run(behaviour, func(t *testing.T) {
			cluster, agents := bootAgents(t, 3)
			cluster.Lie(cluster.Replicas[:2], behaviour)
			require(t, cluster.RunFor(10*time.Second))
			agents[0].Crash() // The members create nonces for this host, before the deadline of the next.
			require(t, cluster.RunFor(crashInterval))
			agents[1].Crash()
			waitForMembers(t, cluster, withdrawalTimeout, agents[2])
			if cluster.Replicas[0].CountLies(behaviour) == 0 {
				t.Errorf("the liar has not used %s", behaviour)
			}
		})
	}
}
