package sim

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/reconcile"
	"github.com/lomafreight/septet/schema"
)

// A RegionLoss is a Storm beside the withdrawal of the endpoints of dead hosts.
type RegionLoss struct {
	Storm
	// DeadHostCount hosts have EndpointCount endpoints together.
	DeadHostCount, EndpointCount int
	// CoreCount is that of each replica, and Slowdown that of the third.
	CoreCount, Slowdown float64
}

// Run writes how long the withdrawal has taken, and the latencies of the Storm, which starts shortly before it.
func (l RegionLoss) Run(output io.Writer) error {
	c, hosts, err := l.startCluster()
	if err != nil {
		return err
	}
	c.CoreCount = 0
	if err := l.registerAndCrash(c); err != nil {
		return err
	}
	if err := c.RunFor(16 * time.Second); err != nil {
		return err
	}
	observer, crashedAt := c.Replicas[2], c.Now()-16*time.Second
	c.CoreCount, observer.Slowdown = l.CoreCount, l.Slowdown
	var firstQueuedAt, lastQueuedAt time.Duration
	sched.Every(c.clock, checkInterval, func() {
		if observer.Node.CommittedView().HasQueuedEndpoints() {
			firstQueuedAt, lastQueuedAt = cmp.Or(firstQueuedAt, c.Now()), c.Now()
		}
	})
	previousView := observer.Node.Status().View
	result, err := l.measureRequests(c, hosts)
	if err != nil {
		return err
	}
	var latencies []time.Duration
	for _, sample := range result.Samples {
		latencies = append(latencies, sample.Latency)
	}
	slices.Sort(latencies)
	getPercentile := func(percent int) int64 { return latencies[(len(latencies)-1)*percent/100].Milliseconds() }
	fmt.Fprintf(output, "endpoints were queued from %.1f to %.1f s after the loss; p50 %d, p90 %d, p99 %d, slowest %d ms; %d view changes\n", (firstQueuedAt - crashedAt).Seconds(),
		(lastQueuedAt - crashedAt).Seconds(), getPercentile(50), getPercentile(90), getPercentile(99), getPercentile(100), observer.Node.Status().View-previousView)
	return nil
}

// registerAndCrash keeps as many live hosts, so that the members do not abstain.
func (l RegionLoss) registerAndCrash(c *Cluster) error {
	enrolled, err := c.enrollHosts("region", 2*l.DeadHostCount, 1)
	if err != nil {
		return err
	}
	observer, processes := c.Replicas[2].Node, make([]*Client, len(enrolled))
	expectedCount := observer.CommittedView().CountEndpoints() + l.EndpointCount
	for index, enrolledHost := range enrolled {
		processes[index] = c.StartClient(host.Config{HostKey: enrolledHost.Key, Chain: enrolledHost.chain, Process: "agent"})
	}
	for number := range l.EndpointCount {
		name := schema.InstanceName{Service: fmt.Sprint("lost-", number/10), Instance: fmt.Sprint("i", number)}
		processes[number%l.DeadHostCount].Endpoints.SetEndpoint(name, &reconcile.Endpoint{Address: "10.0.0.1:443"})
	}
	for index, process := range processes[l.DeadHostCount:] {
		process.Endpoints.SetEndpoint(schema.InstanceName{Service: "live", Instance: fmt.Sprint("i", index)}, &reconcile.Endpoint{Address: "10.0.0.1:443"})
	}
	for _, process := range processes {
		process.Endpoints.MarkComplete()
	}
	err = c.RunUntil(10*time.Minute, "every endpoint is registered", func() bool { return observer.CommittedView().CountEndpoints() >= expectedCount+l.DeadHostCount })
	for _, process := range processes[:l.DeadHostCount] {
		process.Crash()
	}
	return err
}
