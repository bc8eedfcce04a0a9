package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// A modelProcess is a running process with the endpoints that it wants.
type modelProcess struct {
	*Agent
	isAgent     bool
	addresses   map[string]string
	isUnhealthy map[string]bool
}

// A processFleet changes the processes of some hosts at random, and knows what their names should show.
type processFleet struct {
	*Cluster
	t      *testing.T
	random *rand.Rand
	hosts  []*Agent
	// processes is in the order of their start.
	processes    []*modelProcess
	addressCount int
}

func (f *processFleet) makeAddress() string {
	f.addressCount++
	return fmt.Sprint("10.0.0.2:", f.addressCount)
}

func (f *processFleet) drawInstance(host *Agent) string {
	return fmt.Sprint(host.Name, "-", f.random.IntN(4))
}

// startProcess keeps some of the endpoints in inherited, and adds one.
func (f *processFleet) startProcess(host *Agent, isAgent bool, inherited map[string]string) *modelProcess {
	p := &modelProcess{isAgent: isAgent, addresses: map[string]string{}, isUnhealthy: map[string]bool{}}
	for _, instance := range slices.Sorted(maps.Keys(inherited)) {
		if f.random.IntN(4) > 0 {
			p.addresses[instance] = inherited[instance]
		}
	}
	p.addresses[f.drawInstance(host)] = f.makeAddress()
	p.Agent = host.StartProcess(map[bool]string{true: "agent"}[isAgent], p.addresses)
	f.processes = append(f.processes, p)
	return p
}

// waitForOpening makes the order of the starts that of the ranks, since a process opens its incarnation before its first request.
func (f *processFleet) waitForOpening(p *modelProcess) { require(f.t, p.WaitUntilRegistered()) }

func (f *processFleet) crashProcess(p *modelProcess) {
	p.Crash()
	f.processes = slices.DeleteFunc(f.processes, func(other *modelProcess) bool { return other == p })
}

func (f *processFleet) drawDuration(maxSeconds int) time.Duration {
	return time.Duration(f.random.IntN(1000*maxSeconds)) * time.Millisecond
}

// applyRandomEvent returns what it has done. A second agent of a host is a clone.
func (f *processFleet) applyRandomEvent() string {
	if len(f.processes) < 3 || len(f.processes) < 7 && f.random.IntN(6) == 0 {
		p := f.startProcess(f.hosts[f.random.IntN(len(f.hosts))], f.random.IntN(2) == 0, nil)
		f.waitForOpening(p)
		return fmt.Sprint("start on ", p.Name, ", agent: ", p.isAgent, ", ", p.addresses)
	}
	p := f.processes[f.random.IntN(len(f.processes))]
	instance := f.drawInstance(p.Agent)
	description := fmt.Sprint(" on ", p.Name, " with ", p.addresses, ", instance ", instance)
	switch f.random.IntN(10) {
	case 0:
		f.crashProcess(p)
		return "crash" + description
	case 1, 2:
		f.crashProcess(p)
		require(f.t, f.RunFor(time.Duration(f.random.IntN(2))*f.drawDuration(30)))
		f.waitForOpening(f.startProcess(p.Agent, p.isAgent, p.addresses))
		return "restart" + description
	case 3:
		p.IsCutOff = true
		f.After(f.drawDuration(45), func() { p.IsCutOff = false })
		return "cut" + description
	case 4:
		crashAll(f.Replicas[2:5]...)
		f.crashProcess(p)
		restarted := f.startProcess(p.Agent, p.isAgent, p.addresses)
		require(f.t, f.RunFor(f.drawDuration(30)))
		startAll(f.Replicas[2:5]...)
		f.waitForOpening(restarted)
		return "restart in an outage" + description
	case 5:
		p.RemoveInstance(instance)
		delete(p.addresses, instance)
		return "remove" + description
	case 6:
		// It is refused if no host holds the instance.
		_ = f.hosts[0].Administer(&schema.Deregister{Name: schema.InstanceName{Service: "web", Instance: instance}})
		return "deregister by the admins" + description
	default:
		p.addresses[instance], p.isUnhealthy[instance] = f.makeAddress(), f.random.IntN(3) == 0
		p.SetAddress(instance, p.addresses[instance], p.isUnhealthy[instance])
		return "change" + description
	}
}

// listExpectedMembers returns, by instance, the address of the newest process that has a healthy one.
func (f *processFleet) listExpectedMembers() map[string]string {
	expected := map[string]string{"anchor": agentAddress}
	for _, p := range f.processes {
		for instance, address := range p.addresses {
			if !p.isUnhealthy[instance] {
				expected[instance] = address
			}
		}
	}
	return expected
}

func listMembers(cluster *Cluster) map[string]string {
	members := map[string]string{}
	for _, endpoint := range nametrie.ListEndpoints(cluster.Replicas[6].Node.CommittedView().Names(), "web") {
		members[endpoint.Instance] = endpoint.Address
	}
	return members
}

// requireConvergence ends every cut, and requires that the service then has the expected members for longer than a timeout.
func (f *processFleet) requireConvergence() {
	for _, p := range f.processes {
		p.IsCutOff = false
	}
	require(f.t, f.RunFor(withdrawalTimeout+10*time.Second))
	for expected, end := f.listExpectedMembers(), f.Now()+25*time.Second; f.Now() < end; require(f.t, f.RunFor(250*time.Millisecond)) {
		if actual := listMembers(f.Cluster); !maps.Equal(actual, expected) {
			f.t.Fatalf("at %v the members are %v, expected %v", f.Now(), actual, expected)
		}
	}
}

func TestNamesConvergeToWhatLiveProcessesWant(t *testing.T) {
	t.Parallel()
	for number, plan := range [][]string{
		nil, {"withhold-heartbeats", "accuse-hosts"}, {"replay-heartbeats", "shield-hosts"}, {"strip-heartbeats", "accuse-hosts"},
	} {
		t.Run(fmt.Sprint(plan), func(t *testing.T) {
			cluster := newCluster(t)
			startAll(cluster.Replicas...)
			require(t, cluster.WaitUntilServing(time.Minute, cluster.Replicas...))
			anchor := startAgent(t, cluster, "anchor")
			f := &processFleet{Cluster: cluster, t: t, random: rand.New(rand.NewPCG(*seedFlag, uint64(number)))}
			for _, name := range []string{"h0", "h1"} {
				host, err := cluster.EnrolHost(name, "web", cluster.Replicas[:2]...)
				require(t, err)
				f.hosts = append(f.hosts, host)
			}
			cluster.Lie(cluster.Replicas[:2], plan...)
			for range 2 {
				for range 20 {
					t.Log(f.Now(), f.applyRandomEvent())
					require(t, f.RunFor(time.Duration(f.random.IntN(2))*f.drawDuration(6)))
				}
				f.requireConvergence()
			}
			requireNeverMarked(t, cluster, anchor)
		})
	}
}

func TestRestartOrReturnWithUnchangedInstancesCostsOneEntry(t *testing.T) {
	cluster, agents := bootAgents(t, 2)
	addresses := map[string]string{"a": "10.0.0.2:1", "b": "10.0.0.2:2", "c": "10.0.0.2:3"}
	agent := agents[0].StartProcess("agent", addresses)
	agents[0].Crash()
	require(t, agent.WaitUntilRegistered())
	require(t, cluster.RunFor(10*time.Second))
	expected, requestCount := listMembers(cluster), 0
	agent.Submitter.Commits.Subscribe(func(*submit.Result) { requestCount++ })
	agent.IsCutOff = true
	waitForMembers(t, cluster, withdrawalTimeout, agents[1])
	agent.IsCutOff = false
	require(t, cluster.RunFor(20*time.Second))
	if actual := listMembers(cluster); !maps.Equal(actual, expected) || requestCount != 1 {
		t.Errorf("%d requests have restored %v, expected 1 that restores %v", requestCount, actual, expected)
	}
}

func TestInstanceOfADeadHostMovesAndStaysMoved(t *testing.T) {
	cluster, agents := bootAgents(t, 2)
	holder, taker := agents[0], agents[1]
	holder.IsCutOff = true
	taker.SetAddress(holder.Name, "10.0.0.2:1", false)
	expected := map[string]string{holder.Name: "10.0.0.2:1", taker.Name: agentAddress}
	require(t, cluster.RunUntil(time.Minute, "the instance has moved", func() bool { return maps.Equal(listMembers(cluster), expected) }))
	holder.IsCutOff = false
	require(t, cluster.RunFor(time.Minute))
	if actual := listMembers(cluster); !maps.Equal(actual, expected) || holder.identities[holder.Name].Err() == nil {
		t.Errorf("the members are %v, expected %v and an error of the former holder", actual, expected)
	}
}

func TestNamesConvergeAfterARecoveryHasLostIncarnations(t *testing.T) {
	t.Parallel()
	for _, keptVersion := range []uint16{4, schema.LatestStateVersion} {
		t.Run(fmt.Sprint("version ", keptVersion), func(t *testing.T) {
			cluster, agents := bootAgentsAtVersion(t, keptVersion, 4)
			changed, restarted, dead, taker := agents[0], agents[1], agents[2], agents[3]
			changed.SetAddress("removed", "10.0.0.2:1", false)
			require(t, changed.WaitUntilRegistered())
			require(t, cluster.RunFor(3*time.Second))
			restoreBackup := createLogBackup(t, cluster.Replicas[0])

			parameters := cluster.Genesis.Parameters
			parameters.StateVersion = schema.LatestStateVersion
			require(t, taker.Administer(&schema.SetParameters{Parameters: parameters}))
			changed.RemoveInstance("removed")
			changed.SetAddress(changed.Name, "10.0.0.2:2", false)
			changed.StartProcess("", map[string]string{"program": "10.0.0.2:3"})
			restarted.Crash()
			restarted.StartProcess("agent", map[string]string{restarted.Name: "10.0.0.2:4"})
			dead.Crash()
			taker.SetAddress(dead.Name, "10.0.0.2:5", false)
			expected := map[string]string{changed.Name: "10.0.0.2:2", "program": "10.0.0.2:3", restarted.Name: "10.0.0.2:4", dead.Name: "10.0.0.2:5", taker.Name: agentAddress}
			isConverged := func() bool { return maps.Equal(listMembers(cluster), expected) }
			require(t, cluster.RunUntil(2*time.Minute, "the names have converged", isConverged))

			restoreBackup(cluster.Replicas...)
			recoverCluster(t, cluster, acceptLoss())
			require(t, cluster.WaitUntilServing(time.Minute, cluster.Replicas...))
			if err := cluster.RunUntil(2*time.Minute, "the names have converged again", isConverged); err != nil {
				t.Fatalf("the members are %v, expected %v: %v", listMembers(cluster), expected, err)
			}
			for end := cluster.Now() + withdrawalTimeout; cluster.Now() < end; require(t, cluster.RunFor(250*time.Millisecond)) {
				if !isConverged() {
					t.Fatalf("at %v the members are %v, expected %v", cluster.Now(), listMembers(cluster), expected)
				}
			}
		})
	}
}
