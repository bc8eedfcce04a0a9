package sim

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/schema"
)

func claimDialDecision(decision protocol.DialDecision, replicas ...*Replica) {
	for _, replica := range replicas {
		replica.ClaimedDialDecision = &decision
	}
}

// floodDialRequests precedes each request of a host with those of an attacker, for every purpose: from new addresses and from that
// of victim, both with their cookies, with the proven keys of all relays, and with forged tags for the key of victim.
func floodDialRequests(t *testing.T, cluster *Cluster, victim *Client) {
	for _, replica := range cluster.Replicas {
		ask := func(request protocol.DialRequest, source string) {
			var response protocol.DialResponse
			for range 2 {
				require(t, wire.Unmarshal(replica.Node.AnswerDialRequest(wire.Marshal(&request), source), &response))
				request.Cookie = response.Cookie
			}
		}
		var relayRequests []protocol.DialRequest
		for _, r := range cluster.Relays {
			key, err := heartbeat.NewKeyDeriver(cluster.Genesis.Hash(), r.Client.Key).DeriveKey(schema.PublicKeyOf(replica.process.directory.SigningKey))
			require(t, err)
			for purpose := range protocol.DialPurposeCount {
				relayRequests = append(relayRequests, protocol.DialRequest{Purpose: purpose, HostKey: schema.PublicKeyOf(r.Client.Key), Tag: key.ComputeDialTag(purpose)})
			}
		}
		replica.OnDialRequest = func() {
			for purpose := range protocol.DialPurposeCount {
				for number := range 150 {
					forged := protocol.DialRequest{Purpose: purpose, HostKey: schema.PublicKeyOf(victim.Key)}
					ask(forged, fmt.Sprint("attacker", cluster.Now(), number))
					ask(forged, victim.getSource())
				}
			}
			for _, request := range relayRequests {
				ask(request, victim.getSource())
			}
		}
	}
}

// The relays withhold each certificate. The first timeout of a renewal is shorter than the longest delay of the fallback.
func TestRenewalReachesTheReplicasWhileRelaysServeOtherRequests(t *testing.T) {
	for name, test := range map[string]struct {
		// The first declinerCount replicas decline every dial, and the last unreachableCount get no datagram.
		declinerCount, unreachableCount int
		// isFlooded has the relays take all grants that they can.
		isFlooded bool
		timeout   time.Duration
	}{
		"correct replicas":             {timeout: 5500 * time.Millisecond},
		"two replicas lie":             {declinerCount: 2, timeout: 10 * time.Second},
		"all grants are taken":         {isFlooded: true, timeout: 125 * time.Second},
		"without datagrams":            {unreachableCount: 7, timeout: 125 * time.Second},
		"datagrams reach two replicas": {unreachableCount: 5, timeout: 125 * time.Second},
		"datagrams reach only liars":   {declinerCount: 2, unreachableCount: 5, timeout: 125 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootWithRelays(t, make([]int, 16)...)
			claimDialDecision(protocol.DialDeclined, cluster.Replicas[:test.declinerCount]...)
			for _, replica := range cluster.Replicas[7-test.unreachableCount:] {
				replica.DropsDatagrams = true
			}
			if test.isFlooded {
				keepBusy(t, cluster)
				floodDialRequests(t, cluster, workload.Client)
			}
			if elapsed := measureWithheldRenewal(t, cluster, workload); elapsed > test.timeout {
				t.Errorf("the renewal has taken %v, expected at most %v", elapsed, test.timeout)
			}
		})
	}
}

// Two liars grant every dial, which costs only them. The other replicas have no grant left or no quorum.
func TestStalledCallsDialNoReplicaDuringABacklogOrAnOutage(t *testing.T) {
	for name, isOutage := range map[string]bool{"backlog": false, "outage": true} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootWithRelays(t, make([]int, 8)...)
			if claimDialDecision(protocol.DialGranted, cluster.Replicas[:2]...); !isOutage {
				claimDialDecision(protocol.DialDeclined, cluster.Replicas[2:]...)
			}
			client := cluster.StartClient(host.Config{HostKey: workload.Key, Datacenter: "dc0", Chain: workload.Trust.GetChain(), Head: workload.head})
			workload.Crash()
			var noticedAt time.Duration
			if isOutage { // A replica may grant a dial until it has missed its peers.
				crashAll(cluster.Replicas[4:]...)
				noticedAt = cluster.Now() + peers.SilenceTimeout + time.Second
			}
			for _, r := range cluster.Relays {
				r.Lie("drop-requests")
			}
			for number := range 20 {
				client.Submitter.Execute(client.Lifetime, submit.Request{Build: submit.Fixed(workload.buildIssue("billing", number))}, func(*submit.Result, error) {})
			}
			client.OnReplicaDial = func(address string) {
				if cluster.Now() >= noticedAt && address != cluster.Replicas[0].Address && address != cluster.Replicas[1].Address {
					t.Errorf("the host has dialled the correct replica at %s at %v, expected no dial", address, cluster.Now())
				}
			}
			if require(t, cluster.RunFor(30*time.Second)); client.DatagramCount == 0 || client.DatagramCount > 6*(1+7) {
				t.Errorf("the host has sent %d datagrams, expected 1 to 48", client.DatagramCount)
			}
			require(t, cluster.RunFor(5*time.Minute))
			if maxCount := 2 * 330 / 5; client.ReplicaDialCount > maxCount {
				t.Errorf("the host has dialled the liars %d times, expected at most %d: each once in 5 s", client.ReplicaDialCount, maxCount)
			}
		})
	}
}

// The silence of stopped replicas looks like blocked datagrams, so each call of a running fleet is overdue when they return.
func TestOverdueCallDialsNoReplicaThatHasReturnedAndRefuses(t *testing.T) {
	cluster, workload := bootWithRelays(t, 0, 0, 0)
	client := cluster.StartClient(host.Config{HostKey: workload.Key, Datacenter: "dc0", Chain: workload.Trust.GetChain(), Head: workload.head})
	workload.Crash()
	for _, r := range cluster.Relays {
		r.Lie("drop-requests")
	}
	var outcomes []error
	client.Submitter.Execute(client.Lifetime, submit.Request{Build: submit.Fixed(workload.buildIssue("billing", 0))}, func(_ *submit.Result, err error) { outcomes = append(outcomes, err) })
	require(t, cluster.RunFor(time.Second))
	crashAll(cluster.Replicas...)
	require(t, cluster.RunUntil(time.Minute, "the call is overdue", func() bool { return client.ReplicaDialCount > 3 }))
	require(t, cluster.RunFor(20*time.Second))
	dialCount := client.ReplicaDialCount // No probe is pending right after a dial.
	require(t, cluster.RunUntil(time.Minute, "the host dials again", func() bool { return client.ReplicaDialCount > dialCount }))
	require(t, cluster.RunFor(100*time.Millisecond))
	claimDialDecision(protocol.DialDeclined, cluster.Replicas...)
	startAll(cluster.Replicas...)
	client.ReplicaDialCount = 0
	if require(t, cluster.RunFor(20*time.Second)); client.ReplicaDialCount > 0 || len(outcomes) > 0 {
		t.Errorf("%d dials of replicas and the outcomes %v, expected none", client.ReplicaDialCount, outcomes)
	}
	for _, replica := range cluster.Replicas {
		replica.ClaimedDialDecision = nil
	}
	require(t, cluster.RunUntil(25*time.Second, "the call has ended", func() bool { return len(outcomes) > 0 }))
	require(t, outcomes[0])
}

// In a cold restart a host may start before its relays listen.
func TestHostWithoutRunningRelaysDialsOnlyReplicasThatGrantIt(t *testing.T) {
	cluster, workload := bootWithRelays(t, 0, 0, 1)
	client := cluster.StartClient(host.Config{HostKey: workload.Key, Datacenter: "dc0", Chain: workload.Trust.GetChain(), Head: workload.head})
	workload.Crash()
	for _, r := range cluster.Relays {
		r.Crash()
	}
	claimDialDecision(protocol.DialUnavailable, cluster.Replicas...)
	var outcomes []error
	client.Submitter.Execute(client.Lifetime, submit.Request{Build: submit.Fixed(workload.buildIssue("billing", 0))}, func(_ *submit.Result, err error) { outcomes = append(outcomes, err) })
	if require(t, cluster.RunFor(10*time.Second)); client.ReplicaDialCount > 0 {
		t.Errorf("the host has dialled starting replicas %d times, expected 0", client.ReplicaDialCount)
	}
	for _, replica := range cluster.Replicas {
		replica.ClaimedDialDecision = nil
	}
	require(t, cluster.RunUntil(15*time.Second, "the call has ended", func() bool { return len(outcomes) > 0 }))
	require(t, outcomes[0])
}

// A replica's rate of grants bounds its connections, however many calls each host has and however long they wait.
func TestHostDialsOnlyTheReplicaThatGrantsIt(t *testing.T) {
	cluster, workload := bootWithRelays(t, 0, 0, 0)
	for _, r := range cluster.Relays {
		r.Lie("drop-requests")
	}
	client := cluster.StartClient(host.Config{HostKey: workload.Key, Datacenter: "dc0", Chain: workload.Trust.GetChain(), Head: workload.head})
	workload.Crash()
	committedCount := 0
	for number := range 5 {
		client.Submitter.Execute(client.Lifetime, submit.Request{Build: submit.Fixed(workload.buildIssue("billing", number))}, func(_ *submit.Result, err error) {
			require(t, err)
			committedCount++
		})
	}
	claimDialDecision(protocol.DialDeclined, cluster.Replicas...)
	if require(t, cluster.RunFor(70*time.Second)); client.ReplicaDialCount > 0 {
		t.Fatalf("the host has dialled %d replicas without a grant, expected none", client.ReplicaDialCount)
	}
	cluster.Replicas[6].ClaimedDialDecision = nil
	require(t, cluster.RunUntil(70*time.Second, "the requests have committed", func() bool { return committedCount == 5 }))
	if client.ReplicaDialCount != 1 {
		t.Errorf("the host has dialled %d replicas with one grant, expected 1", client.ReplicaDialCount)
	}
}

// A flood of sessions, and of probes from forged addresses and from those of the relays, precedes each probe of the host.
func TestShortCertificateIsRenewedInTimeDespiteLyingRelaysAndAFlood(t *testing.T) {
	cluster, agent := bootShortLivedAgent(t)
	require(t, cluster.RunFor(10*time.Second))
	withholdCertificates(cluster)
	for _, replica := range cluster.Replicas {
		sched.Every(agent.Scheduler, 100*time.Millisecond, func() {
			for range 60 {
				replica.Node.NewSession(schema.PublicKey{}, func(protocol.Frame) {}).Close()
			}
		})
		var answers [3]protocol.DialAnswer
		replica.OnDialRequest = func() {
			for number := range 300 {
				answer := &answers[number%len(answers)]
				probe := wire.Marshal(&protocol.DialProbe{Cookie: answer.Cookie})
				replica.Node.AnswerDialRequest(probe, fmt.Sprint("forged", cluster.Now(), number))
				require(t, wire.Unmarshal(replica.Node.AnswerDialRequest(probe, fmt.Sprint("relay", number%len(answers))), answer))
			}
		}
	}
	requireValidCertificate(t, cluster, agent, 100*time.Second)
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
			claimDialDecision(protocol.DialDeclined, cluster.Replicas[:declinerCount]...)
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
	claimDialDecision(protocol.DialUnavailable, cluster.Replicas...)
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
		replica.ClaimedDialDecision = nil
	}
	require(t, cluster.RunUntil(time.Minute, "the resolver is fresh", func() bool { return workload.resolver.Status().TTL > 0 }))
}
