package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// lagHeads runs the cluster for lag, and then makes relays answer each GetChain with the head of that long ago.
func lagHeads(t *testing.T, w *Workload, lag time.Duration, relays ...*Relay) {
	t.Helper()
	laggingHead := w.head
	w.Trust.HeadChanges.Subscribe(func(head *schema.Head) { w.cluster.After(lag, func() { laggingHead = head }) })
	require(t, w.cluster.RunFor(lag))
	for _, r := range relays {
		r.FilterReply = func(_, reply protocol.Message) protocol.Message {
			if chain, isChain := reply.(*protocol.ChainReply); isChain {
				return &protocol.ChainReply{Genesis: chain.Genesis, Links: chain.Links, Head: laggingHead}
			}
			return reply
		}
	}
}

func TestOldAdvancingHeadsOfRelaysFailNoRequest(t *testing.T) {
	const validity = 8 * time.Second
	for _, clockOffset := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint("clock offset ", clockOffset), func(t *testing.T) {
			cluster, workload := bootWithRelays(t, 0, 0)
			workload.Interval = 200 * time.Millisecond
			lagHeads(t, workload, 2*validity, cluster.Relays...)

			command := cluster.StartClient(host.Config{HostKey: workload.Key, Datacenter: "dc0", Validity: validity})
			command.ClockOffset = clockOffset
			var outcome []error
			request := submit.Request{Build: submit.Fixed(workload.buildIssue("billing", 1<<15))}
			command.Submitter.Execute(command.Lifetime.WithExpectedTimeout(30*time.Second), request, func(_ *submit.Result, err error) { outcome = append(outcome, err) })
			require(t, cluster.RunUntil(30*time.Second, "the request has ended", func() bool { return outcome != nil }))
			require(t, outcome[0])
		})
	}
}

// Relays that start have stored different heads, so those seem to advance.
func TestColdStartMakesNoHostDialAReplica(t *testing.T) {
	cluster, workload := bootWithRelays(t, 0, 0, 1)
	storedHeads := []*schema.Head{workload.head}
	require(t, cluster.RunFor(5*time.Second))
	require(t, workload.Drain(time.Minute))
	storedHeads = append(storedHeads, workload.head)
	workload.Crash()
	crashAll(cluster.Replicas...)
	cluster.ClockOffset += 7 * time.Hour
	startAll(cluster.Replicas[:4]...)
	const outage = 6 * time.Second
	start := cluster.Now()
	for _, r := range cluster.Relays {
		r.FilterReply = func(_, reply protocol.Message) protocol.Message {
			if chain, isChain := reply.(*protocol.ChainReply); isChain && cluster.Now() < start+outage+2*time.Second {
				return &protocol.ChainReply{Links: chain.Links, Head: storedHeads[min(1, (cluster.Now()-start)/time.Second)]}
			}
			return reply
		}
	}
	var hosts []*Client
	pendingCount := 16
	for range pendingCount {
		client := cluster.StartClient(host.Config{HostKey: workload.Key, Datacenter: "dc0"})
		client.Reader.GetRecentHead(client.Lifetime, func(*schema.Head, error) { pendingCount-- })
		hosts = append(hosts, client)
	}
	require(t, cluster.RunFor(outage))
	startAll(cluster.Replicas[4:]...)
	require(t, cluster.RunUntil(outage, "each host has a recent head", func() bool { return pendingCount == 0 }))
	for number, client := range hosts {
		if client.ReplicaDialCount > 0 {
			t.Errorf("host %d has dialled %d replicas, expected none", number, client.ReplicaDialCount)
		}
	}
}

// No host can sign a request before its relay has a recent head, and a large mirror takes seconds to supply one.
func TestRelayLearnsTheFirstHeadAfterAnOutagePromptly(t *testing.T) {
	const maxDelay = 500 * time.Millisecond
	cluster, workload := bootWithRelays(t, 0)
	require(t, workload.Drain(time.Minute))
	workload.Crash()
	relay := cluster.Relays[0]
	for outage := 5 * time.Second; outage < 6*time.Second; outage += 250 * time.Millisecond {
		crashAll(cluster.Replicas...)
		relay.Crash()
		cluster.ClockOffset += 7 * time.Hour
		restartTime := relay.Client.WallTime()
		startAll(cluster.Replicas[:4]...)
		relay.Start()
		relay.Client.DropsReply = isMessage[*protocol.SyncReply]
		require(t, cluster.RunFor(outage))
		startAll(cluster.Replicas[4:]...)
		isNew := func(head *schema.Head) bool { return head != nil && head.Seal.Time.Time().After(restartTime) }
		require(t, cluster.RunUntil(time.Minute, "a replica has a new head", func() bool {
			return isNew(cluster.Replicas[0].Node.BuildChainReply(new(protocol.GetChain)).Head)
		}))
		require(t, cluster.RunUntil(maxDelay, "the relay has a new head", func() bool { return isNew(relay.Client.Trust.GetHead()) }))
	}
}
