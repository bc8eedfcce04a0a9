package sim

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// The relays withhold each certificate. The first timeout of a renewal is shorter than the longest delay of the fallback.
func TestRenewalReachesTheReplicasWhileRelaysServeOtherRequests(t *testing.T) {
	for name, test := range map[string]struct {
		heavyCount     int
		dropsDatagrams bool
		timeout        time.Duration
	}{
		"light load":        {timeout: 5500 * time.Millisecond},
		"two replicas lie":  {heavyCount: 2, timeout: 10 * time.Second},
		"without datagrams": {dropsDatagrams: true, timeout: 130 * time.Second},
		"heavy load":        {heavyCount: 7, timeout: 545 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootWithRelays(t, make([]int, 16)...)
			cluster.DropsDatagrams = test.dropsDatagrams
			for _, replica := range cluster.Replicas[:test.heavyCount] {
				replica.ClaimedLoad = protocol.LoadHeavy
			}
			if elapsed := measureWithheldRenewal(t, cluster, workload); elapsed > test.timeout {
				t.Errorf("the renewal has taken %v, expected at most %v", elapsed, test.timeout)
			}
		})
	}
}

// Two liars claim a light load, and the other replicas have a heavy one or no quorum.
func TestStalledCallsDialNoReplicaDuringABacklogOrAnOutage(t *testing.T) {
	for name, isOutage := range map[string]bool{"backlog": false, "outage": true} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootWithRelays(t, make([]int, 8)...)
			for index, replica := range cluster.Replicas {
				if index < 2 {
					replica.ClaimedLoad = protocol.LoadLight
				} else if !isOutage {
					replica.ClaimedLoad = protocol.LoadHeavy
				}
			}
			client := cluster.StartClient(host.Config{HostKey: workload.Key, Datacenter: "dc0", Chain: workload.Trust.GetChain(), Head: workload.head})
			workload.Crash()
			if isOutage {
				crashAll(cluster.Replicas[4:]...)
			}
			for _, r := range cluster.Relays {
				r.Lie("drop-requests")
			}
			for number := range 20 {
				client.Submitter.Execute(client.Lifetime, submit.Request{Build: submit.Fixed(workload.buildIssue("billing", number))}, func(*submit.Result, error) {})
			}
			require(t, cluster.RunFor(30*time.Second))
			if client.ReplicaDialCount > 0 || client.DatagramCount == 0 || client.DatagramCount > 6*(1+7) {
				t.Errorf("%d dials of replicas and %d datagrams, expected no dial and at most six probes", client.ReplicaDialCount, client.DatagramCount)
			}
		})
	}
}

// The hosts of a long backlog must not reach the replicas together, however many calls each has.
func TestHostsLeaveTheirRelaysOneByOneUnderAHeavyLoad(t *testing.T) {
	const hostCount, relayCount = 24, 12
	cluster, workload := bootWithRelays(t, make([]int, relayCount)...)
	for _, replica := range cluster.Replicas {
		replica.ClaimedLoad = protocol.LoadHeavy
	}
	for _, r := range cluster.Relays {
		r.Lie("drop-requests")
	}
	var clients []*Client
	for number := range hostCount * 5 {
		if number < hostCount {
			clients = append(clients, cluster.StartClient(host.Config{HostKey: workload.Key, Datacenter: "dc0", Chain: workload.Trust.GetChain(), Head: workload.head}))
		}
		client := clients[number%hostCount]
		client.Submitter.Execute(client.Lifetime, submit.Request{Build: submit.Fixed(workload.buildIssue("billing", number))}, func(*submit.Result, error) {})
	}
	workload.Crash()
	require(t, cluster.RunFor(100*time.Second))
	if waiting := slices.DeleteFunc(clients, func(c *Client) bool { return c.ReplicaDialCount > 0 }); len(waiting) < hostCount*2/3 {
		t.Errorf("%d of %d hosts have dialled no replica, expected at least two thirds", len(waiting), hostCount)
	}
}

func withholdCertificates(cluster *Cluster) {
	for _, r := range cluster.Relays {
		r.FilterReply = func(call, reply protocol.Message) protocol.Message {
			_, isRequest := call.(*protocol.RelayedSubmit)
			if committed, isCommitted := reply.(*protocol.Committed); isCommitted && len(committed.Signed) > 0 && isRequest {
				return nil
			}
			return reply
		}
	}
}

func measureWithheldRenewal(t *testing.T, cluster *Cluster, workload *Workload) time.Duration {
	t.Helper()
	require(t, workload.Drain(time.Minute))
	agent := startBillingAgent(cluster, workload.Key)
	require(t, agent.WaitUntilRegistered())
	withholdCertificates(cluster)
	sched.Every(agent.Scheduler, 10*time.Second, func() {
		issue := workload.buildIssue("other", 1)
		agent.Submit(&schema.Register{Name: issue.Name, Address: issue.Address}, []ed25519.PrivateKey{agent.Key}, nil)
	})
	identity, start := agent.identities["b1"], cluster.Now()
	held := identity.GetCredential()
	identity.Renew()
	require(t, cluster.RunUntil(10*time.Minute, "the certificate is renewed", func() bool { return identity.GetCredential() != held }))
	return cluster.Now() - start
}

// All relays are silent for a moment, as if their machines were saturated. The replicas have no room for the fleet, or two of them say so.
func TestSyncsDialNoReplicaThatDeclines(t *testing.T) {
	for _, declinerCount := range []int{2, 7} {
		t.Run(fmt.Sprint(declinerCount), func(t *testing.T) {
			cluster, workload := bootWithRelays(t, 0, 0, 1)
			require(t, workload.Drain(time.Minute))
			for _, replica := range cluster.Replicas[:declinerCount] {
				replica.ClaimedLoad = protocol.LoadHeavy
			}
			isSilent := true
			for _, r := range cluster.Relays {
				r.FilterReply = func(call, reply protocol.Message) protocol.Message {
					if _, isSync := call.(*protocol.Sync); isSync && isSilent {
						return nil
					}
					return reply
				}
			}
			require(t, cluster.RunFor(20*time.Second))
			if isServed := declinerCount == 2; isServed != (workload.FailedLookups == 0) || isServed != (workload.ReplicaDialCount > 0) {
				t.Errorf("%d lookups have failed after %d dials of replicas, expected either only if all decline", workload.FailedLookups, workload.ReplicaDialCount)
			}
			isSilent = false
			require(t, cluster.RunUntil(names.MaxStaleness, "the resolver is fresh", func() bool { return workload.resolver.Status().TTL > 0 }))
		})
	}
}

func TestSyncsDialAReplicaOnlyOnceItHasStarted(t *testing.T) {
	cluster, workload := bootWithRelays(t, 0, 0, 1)
	require(t, workload.Drain(time.Minute))
	for _, replica := range cluster.Replicas {
		replica.ClaimsToStart = true
	}
	for _, r := range cluster.Relays {
		r.FilterReply = func(call, reply protocol.Message) protocol.Message {
			if isMessage[*protocol.Sync](call) {
				return nil
			}
			return reply
		}
	}
	if require(t, cluster.RunFor(20*time.Second)); workload.ReplicaDialCount > 0 {
		t.Errorf("the host has dialled starting replicas %d times, expected 0", workload.ReplicaDialCount)
	}
	for _, replica := range cluster.Replicas {
		replica.ClaimsToStart = false
	}
	require(t, cluster.RunUntil(time.Minute, "the resolver is fresh", func() bool { return workload.resolver.Status().TTL > 0 }))
}
