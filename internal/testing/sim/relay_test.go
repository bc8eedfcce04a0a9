package sim

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// bootWithRelays returns a cluster in three regions 70 ms apart with a relay in each of sites, and a host in
// site 0 that has closed its connections to the replicas.
func bootWithRelays(t *testing.T, sites ...int) (*Cluster, *Workload) {
	t.Helper()
	skipIfShortened(t)
	t.Parallel()
	options := Options{Seed: *seedFlag, Sites: []int{0, 0, 0, 1, 1, 2, 2}}
	if *logFlag {
		options.Log = os.Stderr
	}
	cluster := New(options)
	cluster.Network.MaxDelay, cluster.Network.SiteDelay = 2*time.Millisecond, 35*time.Millisecond
	startAll(cluster.Replicas...)
	require(t, cluster.WaitUntilServing(time.Minute, cluster.Replicas...))
	_, err := cluster.StartRelays(sites...)
	require(t, err)
	workload, err := cluster.StartWorkloadIn(0, time.Second)
	require(t, err)
	require(t, cluster.RunFor(8*time.Second))
	workload.ReplicaDialCount, workload.MaxLatency = 0, 0
	return cluster, workload
}

// requireUndisturbed requires that no lookup has failed, that every request succeeds within maxLatency, and that no replica was dialled.
func requireUndisturbed(t *testing.T, w *Workload, maxLatency time.Duration) {
	t.Helper()
	require(t, w.Drain(time.Minute))
	if w.FailedLookups > 0 || w.ReplicaDialCount > 0 || w.MaxLatency > maxLatency {
		t.Errorf("%d failed lookups, %d dials of replicas and a latency of %v, expected 0, 0 and at most %v", w.FailedLookups, w.ReplicaDialCount, w.MaxLatency, maxLatency)
	}
}

// startBillingAgent starts a process with one instance, and without stored state.
func startBillingAgent(cluster *Cluster, key ed25519.PrivateKey) *Agent {
	agent := &Agent{Service: "billing", identities: map[string]*host.Identity{}}
	agent.Client = cluster.StartClient(host.Config{HostKey: key, Datacenter: "dc0", Process: "agent", KeepNamesFresh: true})
	agent.SetAddress("b1", "10.0.0.1:443", false)
	agent.Endpoints.MarkComplete()
	return agent
}

func countRelayDials(cluster *Cluster) (count int) {
	for _, r := range cluster.Relays {
		count += r.DialCount
	}
	return count
}

func TestHostEnrolsAndRunsWithTwoRelayConnections(t *testing.T) {
	cluster, admin := bootWithRelays(t, 0, 0, 0, 0, 1, 2)
	token := cluster.GenerateKey()
	require(t, admin.Administer(&schema.CreateToken{TokenKey: schema.PublicKeyOf(token), Group: "fleet", Lifetime: time.Hour, MaxUses: 1}))
	pinned, earlierDialCount := admin.head.Tree, countRelayDials(cluster)
	require(t, cluster.RunFor(2*time.Second))

	joining := cluster.NewClientIn("dc0")
	isChecked := false
	joining.Reader.CheckPinnedTree(joining.Lifetime, pinned, func(err error) { isChecked = cluster.require(err) })
	require(t, cluster.RunUntil(time.Second, "the pinned tree is checked", func() bool { return isChecked }))
	require(t, joining.Commit(&schema.Enroll{Host: "joined", Datacenter: "dc0", HostKey: schema.PublicKeyOf(joining.Key)}, token, joining.Key))
	joining.Crash()
	agent := startBillingAgent(cluster, joining.Key)
	require(t, agent.WaitUntilRegistered())
	require(t, cluster.RunFor(40*time.Second))
	if dialCount := countRelayDials(cluster) - earlierDialCount; joining.ReplicaDialCount+agent.ReplicaDialCount != 0 || dialCount != 4 {
		t.Errorf("the two processes have dialled %d and %d replicas and %d relays, expected no replica and two relays each", joining.ReplicaDialCount, agent.ReplicaDialCount, dialCount)
	}
}

func TestRejectionArrivesThroughRelays(t *testing.T) {
	cluster, workload := bootWithRelays(t, 0, 0)
	issue := workload.buildIssue("billing", 0)
	issue.Address = "192.168.0.1:443"
	var failure error
	workload.Submitter.Execute(workload.Lifetime, submit.Request{Build: submit.Fixed(issue)}, func(_ *submit.Result, err error) { failure = fmt.Errorf("outcome: %w", err) })
	require(t, cluster.RunUntil(time.Second, "the request has ended", func() bool { return failure != nil }))
	if !peers.IsRejected(failure, schema.Unauthorized) {
		t.Errorf("%v, expected a rejection as unauthorized", failure)
	}
	requireUndisturbed(t, workload, 400*time.Millisecond)
}

func TestOneLyingRelayDelaysNoRequest(t *testing.T) {
	cluster, workload := bootWithRelays(t, 0, 0, 0, 1)
	for _, behaviour := range ListRelayBehaviours() {
		primary := workload.Peers.ListRememberedRelays()[0]
		cluster.Relays[slices.IndexFunc(cluster.Relays, func(r *Relay) bool { return r.Relay == primary })].Lie(behaviour)
		require(t, cluster.RunFor(4*time.Second))
	}
	requireUndisturbed(t, workload, 400*time.Millisecond)
}

func TestHostsAreServedWhileAllRelaysLie(t *testing.T) {
	for _, behaviour := range ListRelayBehaviours() {
		t.Run(behaviour, func(t *testing.T) {
			cluster, workload := bootWithRelays(t, 0, 0, 1)
			for _, r := range cluster.Relays {
				r.Lie(behaviour)
			}
			require(t, cluster.RunFor(10*time.Second))
			require(t, workload.Drain(15*time.Second))
			if workload.FailedLookups > 0 {
				t.Errorf("%d lookups have failed, expected 0", workload.FailedLookups)
			}
		})
	}
}

// A host avoids a relay after its first forgery, which is one of several kinds. So each request comes from a new process.
func TestNoProcessBelievesAForgedRefusal(t *testing.T) {
	cluster, workload := bootWithRelays(t, 0, 0)
	for _, r := range cluster.Relays {
		r.Lie("forge-refusals")
	}
	for number := range 16 {
		process := cluster.StartClient(host.Config{HostKey: workload.Key, Datacenter: "dc0"})
		require(t, process.Commit(workload.buildIssue("shop", number)))
		process.Crash()
	}
}

func TestLossOfARegionsRelaysReachesNoReplica(t *testing.T) {
	faults := map[string]func(*Relay){"crash": (*Relay).Crash, "cut off": func(r *Relay) { r.Client.IsCutOff = true }}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootWithRelays(t, 0, 0, 0, 0, 1, 1, 2)
			for _, r := range cluster.Relays[:4] {
				inject(r)
			}
			require(t, cluster.RunFor(45*time.Second))
			requireUndisturbed(t, workload, 3*time.Second)
		})
	}
}

func TestRestartOfAllRelaysInTurnReachesNoReplica(t *testing.T) {
	cluster, workload := bootWithRelays(t, 0, 0, 0, 1)
	for _, r := range cluster.Relays {
		r.Stop()
		require(t, cluster.RunUntil(10*time.Second, "the relay has stopped", func() bool { return !r.IsRunning() }))
		require(t, cluster.RunFor(time.Second))
		r.Start()
		require(t, cluster.RunUntil(10*time.Second, "the relay is listed", r.IsListed))
		require(t, cluster.RunFor(time.Second))
	}
	requireUndisturbed(t, workload, 600*time.Millisecond)
}

// Each relay crashes as soon as the previous one is listed again, so the host has had no time to return to that.
func TestCrashOfAllRelaysInTurnRefusesNoLookup(t *testing.T) {
	cluster, workload := bootWithRelays(t, 0, 0, 0, 1, 2)
	for _, r := range slices.Concat(cluster.Relays, cluster.Relays) {
		r.Crash()
		require(t, cluster.RunFor(700*time.Millisecond))
		r.Start()
		require(t, cluster.RunUntil(10*time.Second, "the relay is listed", r.IsListed))
	}
	if require(t, workload.Drain(time.Minute)); workload.FailedLookups > 0 {
		t.Errorf("%d lookups have failed, expected 0", workload.FailedLookups)
	}
}

// Every certificate and lease has expired, the replicas return last, and nobody has stored anything but keys and a token's relays.
func TestColdStartGoesThroughRelays(t *testing.T) {
	cluster, workload := bootWithRelays(t, 0, 0, 1)
	require(t, workload.Drain(time.Minute))
	workload.Crash()
	crashAll(cluster.Replicas...)
	for _, r := range cluster.Relays {
		r.Crash()
	}
	cluster.ClockOffset += 7 * time.Hour
	for _, r := range cluster.Relays {
		r.Start()
	}
	agent := startBillingAgent(cluster, workload.Key)
	require(t, cluster.RunFor(5*time.Second))
	startAll(cluster.Replicas...)
	require(t, cluster.RunUntil(15*time.Second, "the host has a certificate and fresh names, and the relays are listed", func() bool {
		return agent.identities["b1"].GetCredential() != nil && agent.Lookups.GetResolver().Status().TTL > 0 && cluster.Relays[0].IsListed()
	}))
	var committedCount uint64
	for _, r := range cluster.Relays {
		committedCount += r.Core.GetStats().Requests.Committed
	}
	if committedCount == 0 {
		t.Error("no relay has served a request")
	}
}

func TestResolverSeldomDialsReplicasDuringAnOutage(t *testing.T) {
	cluster, workload := bootWithRelays(t, 0, 0, 1)
	require(t, workload.Drain(time.Minute))
	crashAll(cluster.Replicas...)
	require(t, cluster.RunFor(3*time.Minute))
	if workload.ReplicaDialCount > 60 {
		t.Errorf("the host has dialled replicas %d times in three minutes, expected at most 60", workload.ReplicaDialCount)
	}
	startAll(cluster.Replicas...)
	answeredCount := workload.AnsweredLookups
	require(t, cluster.RunUntil(10*time.Second, "a lookup is answered", func() bool { return workload.AnsweredLookups > answeredCount }))
}

// Each relay accepts the request and withholds its outcome.
func TestCallNearItsDeadlineLeavesTheRelaysUnlessTheReplicasDecline(t *testing.T) {
	for name, test := range map[string]struct{ floodCount, declinerCount int }{
		"idle": {}, "busy": {floodCount: 1500}, "five decline": {declinerCount: 5}, "all decline": {declinerCount: 7},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootWithRelays(t, 0, 0)
			require(t, workload.Drain(time.Minute))
			for _, r := range cluster.Relays {
				r.Lie("drop-outcomes")
			}
			for _, replica := range cluster.Replicas[:3] {
				workload.FloodRegistrations(replica, test.floodCount)
			}
			decliners := cluster.Replicas[:test.declinerCount]
			claimDialDecision(protocol.DialDeclined, decliners...)
			workload.OnReplicaDial = func(address string) {
				if slices.ContainsFunc(decliners, func(r *Replica) bool { return r.Address == address }) {
					t.Errorf("the host has dialled %s, which has declined", address)
				}
			}
			isGranted := len(decliners) < len(cluster.Replicas)
			scope := workload.Lifetime.WithExpectedTimeout(3 * time.Second)
			if !isGranted {
				scope = scope.WithTimeout(3 * time.Second)
			}
			var outcomes []error
			request := submit.Request{Build: submit.Fixed(workload.buildIssue("billing", 0))}
			workload.Submitter.Execute(scope, request, func(_ *submit.Result, err error) { outcomes = append(outcomes, err) })
			require(t, cluster.RunFor(3*time.Second+time.Millisecond))
			if len(outcomes) != 1 || (outcomes[0] == nil) != isGranted || (workload.ReplicaDialCount > 0) != isGranted {
				t.Errorf("outcomes are %v after %d dials of replicas, expected one, by a fallback unless all replicas decline", outcomes, workload.ReplicaDialCount)
			}
		})
	}
}

func TestShortCertificateIsRenewedInTimeWhileAllRelaysWithholdResults(t *testing.T) {
	skipIfShortened(t)
	t.Parallel()
	cluster := New(Options{Seed: *seedFlag, Parameters: schema.DefaultParameters(20 * time.Second)})
	workload, err := cluster.Boot(0)
	require(t, err)
	_, err = cluster.StartRelays(0, 0, 0, 0)
	require(t, err)
	agent := startBillingAgent(cluster, workload.Key)
	require(t, agent.WaitUntilRegistered())
	for _, r := range cluster.Relays {
		r.Lie("drop-outcomes")
	}
	for range 40 {
		require(t, cluster.RunFor(time.Second))
		if expiry := agent.identities["b1"].GetCredential().Leaf.NotAfter; agent.WallTime().After(expiry) {
			t.Fatalf("the certificate has expired at %v", expiry)
		}
	}
}

func TestRelayServesAQuietHostDuringAnothersBacklog(t *testing.T) {
	cluster, quiet := bootWithRelays(t, 0)
	busy, err := cluster.StartWorkloadIn(0, 0)
	require(t, err)
	require(t, cluster.RunFor(time.Second))
	pendingCount := submit.MaxRequestsInFlight
	busy.ReplicaDialCount = 0
	for number := range submit.MaxRequestsInFlight {
		issue := busy.buildIssue("flood", number)
		busy.Submit(&schema.Register{Name: issue.Name, Address: issue.Address}, []ed25519.PrivateKey{busy.Key}, func(*Submission) { pendingCount-- })
	}
	require(t, cluster.RunUntil(5*time.Second, "the relay has a backlog", func() bool { return cluster.Relays[0].Core.GetStats().Requests.Queued >= 256 }))
	quiet.Issue()
	requireUndisturbed(t, quiet, time.Second)
	require(t, cluster.RunUntil(time.Minute, "the backlog has ended", func() bool { return pendingCount == 0 }))
	if busy.ReplicaDialCount > 0 {
		t.Errorf("the busy host has dialled %d replicas, expected none", busy.ReplicaDialCount)
	}
}

func TestRandomHistoriesWithRelays(t *testing.T) {
	skipIfShortened(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed+*seedFlag), func(t *testing.T) {
			t.Parallel()
			require(t, RunRandomWithRelays(seed+*seedFlag, 3, nil))
			require(t, RunRecoveryWithRelays(seed+*seedFlag, 2, nil))
		})
	}
}

// floodRelay keeps count requests pending at a relay, past the host's logic.
func (c *Client) floodRelay(to *Relay, count int, build func(number int) []byte) {
	connection, number := c.Peers.NewRelay(to.Address).Connect(), 0
	var sendRequest func(protocol.Message, error)
	sendRequest = func(protocol.Message, error) {
		number++
		request := &protocol.RelayedSubmit{Request: build(number)}
		c.Lifetime.After(time.Millisecond, func() { connection.Call(c.Lifetime, request, sendRequest) })
	}
	for range count {
		sendRequest(nil, nil)
	}
}

func TestHostileHostsDelayNoOtherHostOfTheirRelays(t *testing.T) {
	for name, isEnrolled := range map[string]bool{"enrolled": true, "unenrolled": false} {
		t.Run(name, func(t *testing.T) {
			cluster, quiet := bootWithRelays(t, 0, 0)
			quiet.Interval = 100 * time.Millisecond
			for range 10 {
				hostile := cluster.NewClientIn("dc0")
				if isEnrolled {
					workload, err := cluster.StartWorkloadIn(0, 0)
					require(t, err)
					hostile = workload.Client
				}
				for _, r := range cluster.Relays {
					hostile.floodRelay(r, 600, func(number int) []byte { return fmt.Append(nil, r.Name, hostile.Key, number) })
				}
			}
			require(t, cluster.RunFor(4*time.Second))
			requireUndisturbed(t, quiet, 250*time.Millisecond)
		})
	}
}
