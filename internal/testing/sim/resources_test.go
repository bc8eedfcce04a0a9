package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/workcount"
)

func TestConnectionsOfAMachineShareItsBandwidth(t *testing.T) {
	network := &New(Options{}).Network
	network.MinDelay, network.MaxDelay, network.SiteDelay = 0, 0, 10*time.Millisecond
	sender, local, remote := &Machine{BytesPerSecond: 1000}, &Machine{}, &Machine{Site: 1}
	network.CutLink(1, 0)
	for _, step := range []struct {
		from, to    *Machine
		expected    time.Duration
		isDelivered bool
	}{{sender, local, time.Second, true}, {sender, remote, 2010 * time.Millisecond, true}, {local, sender, 0, true}, {remote, sender, 0, false}} {
		delay, isDelivered := network.transmit(step.from, step.to, 1000-packetOverhead)
		if delay != step.expected || isDelivered != step.isDelivered {
			t.Errorf("delay is %v and isDelivered is %v, expected %v and %v", delay, isDelivered, step.expected, step.isDelivered)
		}
	}
}

func TestWorkTakesProcessorTime(t *testing.T) {
	const cost = 100 * time.Millisecond
	work := func() { workcount.Add(workcount.LogEntry, int(cost/operationCosts[workcount.LogEntry])) }
	for name, test := range map[string]struct {
		start func(p *process, done func())
		// expected holds the completion times of six starts on three cores, in thirds of cost.
		expected []int
	}{
		"event loop": {func(p *process, done func()) { p.After(0, work); p.After(0, done) }, []int{3, 6, 9, 12, 15, 18}},
		"bulk":       {func(p *process, done func()) { p.Go(sched.Bulk, work, done) }, []int{3, 3, 6, 6, 9, 9}},
		"urgent":     {func(p *process, done func()) { p.Go(sched.Urgent, work, done) }, []int{3, 3, 3, 4, 5, 6}},
	} {
		cluster := New(Options{})
		cluster.CoreCount = 3
		replica := &Replica{cluster: cluster}
		replica.process = &process{replica: replica}
		var times []int
		for range test.expected {
			test.start(replica.process, func() { times = append(times, int(3*cluster.Now()/cost)) })
		}
		require(t, cluster.RunFor(time.Second))
		if !slices.Equal(times, test.expected) {
			t.Errorf("%s: completion times are %v, expected %v", name, times, test.expected)
		}
	}
}

func TestIssuanceContinuesWhileALinkBetweenSitesIsCut(t *testing.T) {
	cluster, workload := bootCluster(t)
	for i, replica := range cluster.Replicas {
		replica.Site = max(0, (i-1)/2)
	}
	for _, links := range [][][2]int{{{0, 1}}, {{1, 0}}, {{0, 1}, {1, 0}}} {
		cluster.Network.RestoreLinks()
		for _, link := range links {
			cluster.Network.CutLink(link[0], link[1])
		}
		requireProgress(t, workload, 10*time.Second)
	}
	cluster.Network.RestoreLinks()
	require(t, workload.Drain(20*time.Second, cluster.Replicas...))
}
