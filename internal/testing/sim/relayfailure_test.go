package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/read"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// bootShortLivedAgent returns an agent behind three relays, whose certificates last a minute.
func bootShortLivedAgent(t *testing.T) (*Cluster, *Agent) {
	skipIfShortened(t)
	t.Parallel()
	cluster := New(Options{Seed: *seedFlag, Parameters: schema.DefaultParameters(time.Minute)})
	startAll(cluster.Replicas...)
	require(t, cluster.WaitUntilServing(time.Minute, cluster.Replicas...))
	_, err := cluster.StartRelays(0, 0, 0)
	require(t, err)
	return cluster, startAgent(t, cluster, "h0")
}

func requireValidCertificate(t *testing.T, cluster *Cluster, agent *Agent, duration time.Duration) {
	t.Helper()
	for range duration / time.Second {
		require(t, cluster.RunFor(time.Second))
		if usable, _ := agent.identities[agent.Name].GetUsableCredential(); usable == nil {
			t.Fatalf("the certificate has expired at %v", cluster.Now())
		}
	}
}

func TestLiarWithTheHostsAddressHoldsNoRenewal(t *testing.T) {
	for _, dropsDatagrams := range []bool{false, true} {
		t.Run(fmt.Sprint("without UDP ", dropsDatagrams), func(t *testing.T) {
			cluster, agent := bootShortLivedAgent(t)
			cluster.DropsDatagrams = dropsDatagrams
			keepBusy(t, cluster)
			withholdCertificates(cluster)
			floodDialRequests(t, cluster, agent.Client)
			requireValidCertificate(t, cluster, agent, 125*time.Second)
			requireNeverMarked(t, cluster, agent)
		})
	}
}

// The other hosts have taken every grant for calls that can wait.
func TestExpiringCertificateOvertakesTheOtherStalledCalls(t *testing.T) {
	cluster, agent := bootShortLivedAgent(t)
	withholdCertificates(cluster)
	for _, replica := range cluster.Replicas {
		replica.DeclinedPurposes = []protocol.DialPurpose{protocol.DialForCalls}
	}
	requireValidCertificate(t, cluster, agent, 125*time.Second)
}

// The relays serve no call of 600 hosts, each of which starts another at once, as in a backlog without end. They also withhold
// the certificates of one further host.
func TestBacklogBringsFewHostsToTheReplicasAndExpiresNoCertificate(t *testing.T) {
	const hostCount, duration = 600, 90 * time.Second
	for _, dropsDatagrams := range []bool{false, true} {
		t.Run(fmt.Sprint("without UDP ", dropsDatagrams), func(t *testing.T) {
			cluster, agent := bootShortLivedAgent(t)
			cluster.DropsDatagrams = dropsDatagrams
			keepBusy(t, cluster)
			withholdCertificates(cluster)
			handshakeCount := 0
			cluster.OnFallbackConnection = func() { handshakeCount++ }
			for range hostCount {
				client := cluster.NewClientIn("dc0")
				client.DropsReply = func(reply protocol.Message) bool {
					chain, isChain := reply.(*protocol.ChainReply)
					return isChain && chain.Head != nil
				}
				var fetchHead func()
				fetchHead = func() {
					client.Reader.GetRecentHead(client.Lifetime.WithTimeout(30*time.Second), func(*schema.Head, error) { client.After(0, fetchHead) })
				}
				fetchHead()
			}
			requireValidCertificate(t, cluster, agent, duration)
			// Each replica has at most 24 grants at first for these hosts, and about one in each second.
			if limit := len(cluster.Replicas) * (24 + int(duration/time.Second) + 10); handshakeCount == 0 || handshakeCount > limit {
				t.Errorf("the replicas have completed %d handshakes, expected 1 to %d", handshakeCount, limit)
			}
			requireNeverMarked(t, cluster, agent)
		})
	}
}

// A command fetches a head, commits its requests and fetches their entries.
func TestFailedRelaysCostACommandOneWait(t *testing.T) {
	for name, test := range map[string]struct {
		isCrashed, dropsDatagrams bool
		timeout                   time.Duration
	}{
		"silent":              {timeout: 6 * time.Second},
		"silent without UDP":  {dropsDatagrams: true, timeout: 7500 * time.Millisecond},
		"crashed":             {isCrashed: true, timeout: 1500 * time.Millisecond},
		"crashed without UDP": {isCrashed: true, dropsDatagrams: true, timeout: 2500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootWithRelays(t, 0, 0, 0, 1, 1, 2)
			command := cluster.StartClient(host.Config{HostKey: workload.Key, Datacenter: "dc0"})
			workload.Crash()
			cluster.DropsDatagrams = test.dropsDatagrams
			for _, r := range cluster.Relays {
				if test.isCrashed {
					r.Crash()
				} else {
					r.FilterReply = func(_, _ protocol.Message) protocol.Message { return nil }
				}
			}
			pendingCount := 4
			for number := range pendingCount {
				request := submit.Request{Build: submit.Fixed(workload.buildIssue("billing", 1<<15+number))}
				command.Submitter.Execute(command.Lifetime, request, func(result *submit.Result, err error) {
					require(t, err)
					command.Reader.GetReceipt(command.Lifetime, result.Receipt.Index, func(_ read.Entry, err error) {
						require(t, err)
						pendingCount--
					})
				})
			}
			require(t, cluster.RunUntil(test.timeout, "the calls have ended", func() bool { return pendingCount == 0 }))
		})
	}
}

// The replicas of the commands' own site are down, so those are asked first.
func TestCommandsWithRelaysGetStaleAnswersWithoutAQuorum(t *testing.T) {
	const commandCount, commandTimeout = 8, 8 * time.Second
	for name, test := range map[string]struct{ isRead, dropsDatagrams bool }{
		"lookup": {}, "lookup without UDP": {dropsDatagrams: true}, "read without UDP": {isRead: true, dropsDatagrams: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootWithRelays(t, 0, 1, 2)
			workload.Crash()
			cluster.DropsDatagrams = test.dropsDatagrams
			crashAll(cluster.Replicas[:3]...)
			for _, r := range cluster.Relays {
				if test.isRead {
					r.Crash()
				}
			}
			require(t, cluster.RunFor(10*time.Second))
			for range commandCount {
				command := cluster.StartClient(host.Config{HostKey: workload.Key, Datacenter: "dc0"})
				scope, isAnswered := command.Lifetime.WithExpectedTimeout(commandTimeout), false
				var resolveName func()
				resolveName = func() {
					command.Lookups.Resolve(scope, names.Query{Service: "billing", AllowStale: true}, func(_ names.Answer, err error) {
						if isAnswered = err == nil; !isAnswered {
							scope.After(100*time.Millisecond, resolveName)
						}
					})
				}
				if test.isRead {
					command.Reader.GetReceipt(scope, 1, func(_ read.Entry, err error) { isAnswered = err == nil })
				} else {
					resolveName()
				}
				require(t, cluster.RunUntil(commandTimeout, "the command has its answer", func() bool { return isAnswered }))
				command.Crash()
			}
		})
	}
}

// Beside silent replicas, a command has no time for a refused handshake at each of the others.
func TestFirstTicketOfACommandsReadNeedsNoQuorum(t *testing.T) {
	cluster, workload := bootWithRelays(t, 0, 1, 2)
	workload.Crash()
	cluster.DropsDatagrams = true
	crashAll(cluster.Replicas[4:]...)
	for _, r := range cluster.Relays {
		r.Crash()
	}
	require(t, cluster.RunFor(10*time.Second))
	command, isAnswered := cluster.StartClient(host.Config{HostKey: workload.Key, Datacenter: "dc0"}), false
	command.Reader.GetReceipt(command.Lifetime.WithExpectedTimeout(8*time.Second), 1, func(_ read.Entry, err error) { isAnswered = err == nil })
	require(t, cluster.RunUntil(8*time.Second, "the command has its answer", func() bool { return isAnswered }))
	if command.ReplicaDialCount != 1 {
		t.Errorf("the command has dialled replicas %d times, expected once", command.ReplicaDialCount)
	}
}

func TestHostReturnsToItsRelaysAsSoonAsTheyWork(t *testing.T) {
	cluster, workload := bootWithRelays(t, 0, 0, 1)
	for _, r := range cluster.Relays {
		r.FilterReply = func(_, _ protocol.Message) protocol.Message { return nil }
	}
	require(t, cluster.RunFor(3*time.Minute))
	for _, r := range cluster.Relays {
		r.FilterReply = nil
	}
	require(t, cluster.RunFor(5*time.Second))
	cluster.OnClientCall = func(key schema.PublicKey, call protocol.Message) {
		if key == schema.PublicKeyOf(workload.Key) {
			t.Errorf("the host has sent a replica a %T at %v, expected no call", call, cluster.Now())
		}
	}
	require(t, cluster.RunFor(30*time.Second))
	if workload.FailedLookups > 0 {
		t.Errorf("%d lookups have failed, expected 0", workload.FailedLookups)
	}
}

func TestRelaysThatAreCutOffProlongNoOutageOfLookups(t *testing.T) {
	cluster, workload := bootWithRelays(t, 0, 0, 1)
	require(t, workload.Drain(time.Minute))
	for _, r := range cluster.Relays {
		r.FilterReply = func(_, _ protocol.Message) protocol.Message {
			return &protocol.Refused{Refusal: *protocol.RefuseFor(time.Second, schema.Unavailable, "no quorum")}
		}
	}
	for outage := time.Minute; outage < 70*time.Second; outage += 3300 * time.Millisecond {
		crashAll(cluster.Replicas[4:]...)
		require(t, cluster.RunFor(outage))
		startAll(cluster.Replicas[4:]...)
		require(t, cluster.WaitUntilServing(time.Minute, cluster.Replicas...))
		require(t, cluster.RunUntil(7*time.Second, "the resolver is fresh", func() bool { return workload.resolver.Status().TTL > 0 }))
	}
}

// The relays drop heartbeats, and the replicas' loops answer no datagram in time.
func TestHeartbeatsDialNoReplicaThatDeclines(t *testing.T) {
	cluster, agents := bootAgentsBehindRelays(t)
	claimDialDecision(protocol.DialDeclined, cluster.Replicas...)
	for _, r := range cluster.Relays {
		r.Lie("drop-heartbeats")
	}
	for _, replica := range cluster.Replicas {
		replica.DropsHeartbeatAnswers = true
	}
	agent := agents[0]
	agent.ReplicaDialCount = 0
	sched.Every(agent.Scheduler, time.Second, func() {
		if agent.ReplicaDialCount > 0 {
			t.Fatalf("the host has dialled a replica at %v, expected no dial", cluster.Now())
		}
	})
	require(t, cluster.RunFor(time.Minute))
	requireNeverMarked(t, cluster, agents...)
}

// Such replicas ignore a ticket too, so only the answers to probes keep a host from dialling them.
func TestHostAsksReplicasOfStateVersion4WithProbes(t *testing.T) {
	cluster, _ := bootAgentsAtVersion(t, 4, 0)
	_, err := cluster.StartRelays(0, 0, 0)
	require(t, err)
	agent := startAgent(t, cluster, "h0")
	require(t, cluster.RunFor(10*time.Second))
	for _, replica := range cluster.Replicas {
		replica.IgnoresDialRequests = true
	}
	claimDialDecision(protocol.DialDeclined, cluster.Replicas...)
	withholdCertificates(cluster)
	identity := agent.identities[agent.Name]
	held := identity.GetCredential()
	identity.Renew()
	agent.ReplicaDialCount = 0
	if require(t, cluster.RunFor(20*time.Second)); agent.ReplicaDialCount > 0 {
		t.Errorf("the host has dialled %d replicas that decline, expected none", agent.ReplicaDialCount)
	}
	for _, replica := range cluster.Replicas {
		replica.ClaimedDialDecision = nil
	}
	require(t, cluster.RunUntil(20*time.Second, "the certificate is renewed", func() bool { return identity.GetCredential() != held }))
}
