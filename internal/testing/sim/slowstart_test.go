package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/liveness"
	"github.com/lomafreight/septet/schema"
)

func isMessage[T protocol.Message](message protocol.Message) bool {
	_, hasType := message.(T)
	return hasType
}

// dropListingsAfter returns a Client.DropsReply that passes the first passedCount listings.
func dropListingsAfter(passedCount int) func(protocol.Message) bool {
	return func(reply protocol.Message) bool {
		if !isMessage[*protocol.RegistrationsReply](reply) {
			return false
		}
		passedCount--
		return passedCount < 0
	}
}

// runWithMembers fails as soon as the service has fewer than count members.
func runWithMembers(t *testing.T, cluster *Cluster, duration time.Duration, count int) {
	t.Helper()
	start := cluster.Now()
	require(t, cluster.RunUntil(2*duration, "the duration has passed", func() bool {
		if members := listMembers(cluster); len(members) < count {
			t.Fatalf("after %v the members are %v, expected %d", cluster.Now()-start, members, count)
		}
		return cluster.Now() >= start+duration
	}))
}

// In a cold restart, the replies that a process needs for its incarnation wait behind those of the whole fleet.
func TestRestartedAgentIsNotMarkedWhileItAwaitsAReply(t *testing.T) {
	t.Parallel()
	for name, dropsReply := range map[string]func(protocol.Message) bool{
		"a head":                         isMessage[*protocol.ChainReply],
		"the listing of its predecessor": dropListingsAfter(0),
		"the receipt of its incarnation": isMessage[*protocol.Committed],
		"its own listing":                dropListingsAfter(1),
	} {
		t.Run(name, func(t *testing.T) {
			cluster, agents := bootAgentsBehindRelays(t)
			agents[0].Crash()
			restarted := agents[0].StartProcess("agent", map[string]string{agents[0].Name: agentAddress})
			restarted.DropsReply = dropsReply
			runWithMembers(t, cluster, time.Minute, len(agents))
			restarted.DropsReply = nil
			require(t, restarted.WaitUntilRegistered())
			runWithMembers(t, cluster, liveness.MaxSuccession+withdrawalTimeout, len(agents))
			restarted.Crash()
			waitForMembers(t, cluster, withdrawalTimeout, agents[1:]...)
		})
	}
}

// The process registers its endpoints as soon as it has its listing, which may be just before the members' deadline.
func TestNewProgramIsNotMarkedAfterALateListing(t *testing.T) {
	cluster, agents := bootAgents(t, 1)
	var programs []*Agent
	for number := range 4 {
		program := agents[0].StartProcess("", map[string]string{fmt.Sprint("i", number): agentAddress})
		program.DropsReply, programs = dropListingsAfter(0), append(programs, program)
		cluster.After(time.Duration(18+3*number)*time.Second, func() { program.DropsReply = nil })
	}
	require(t, cluster.RunFor(2*time.Minute))
	if index := slices.IndexFunc(programs, func(program *Agent) bool { return program.OpenCount != 1 }); index >= 0 {
		t.Errorf("program %d has opened %d incarnations, expected 1", index, programs[index].OpenCount)
	}
}

func TestSuccessorsThatNeverAdoptKeepADeadProcessOnlyForMaxSuccession(t *testing.T) {
	cluster, agents := bootAgents(t, 3)
	agents[0].Crash()
	for delay := time.Duration(0); delay < 2*liveness.MaxSuccession; delay += 10 * time.Second {
		cluster.After(delay, func() {
			successor := agents[0].StartProcess("agent", nil)
			successor.DropsReply = dropListingsAfter(0)
			cluster.After(10*time.Second, successor.Crash)
		})
	}
	waitForMembers(t, cluster, liveness.MaxSuccession+withdrawalTimeout, agents[1:]...)
}

func TestPredecessorThatStillRunsKeepsNoDeadSuccessor(t *testing.T) {
	cluster, agents := bootAgents(t, 3)
	agents[0].DropsReply = func(reply protocol.Message) bool { return !isMessage[*protocol.HeartbeatReply](reply) }
	successor := agents[0].StartProcess("agent", map[string]string{agents[0].Name: agentAddress})
	require(t, successor.WaitUntilRegistered())
	successor.Crash()
	waitForMembers(t, cluster, withdrawalTimeout, agents[1:]...)
}

// A mirror of a million names takes seconds to fill, and no certificate of an agent precedes its listings.
func TestRelayServesListingsBeforeItsMirrorHasAHead(t *testing.T) {
	cluster, agents := bootAgentsBehindRelays(t)
	for _, r := range cluster.Relays {
		r.Crash()
		r.Start()
		r.Client.DropsReply = isMessage[*protocol.SyncReply]
	}
	agents[0].Crash()
	restarted := agents[0].StartProcess("agent", map[string]string{agents[0].Name: agentAddress})
	stranger, servedCount := cluster.NewClient(), 0
	for _, r := range cluster.Relays {
		r.FilterReply = func(call, reply protocol.Message) protocol.Message {
			if isMessage[*protocol.RegistrationsReply](reply) {
				servedCount++
				if call.(*protocol.GetRegistrations).HostKey == schema.PublicKeyOf(stranger.Key) {
					t.Error("a relay has served a key that is not enrolled")
				}
			}
			return reply
		}
	}
	cluster.StartClient(host.Config{HostKey: stranger.Key, Process: "agent"})
	require(t, restarted.WaitUntilRegistered())
	if servedCount < 2 {
		t.Errorf("the relays have served %d listings, expected 2", servedCount)
	}
}
