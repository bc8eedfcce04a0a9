package main

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
)

const (
	largeServiceCount, costBatchesPerSecond = 40_000, 40
	costLookupsPerSecond                    = 20
)

type costOptions struct {
	instanceCount, hostCount, changeRate int
	duration                             time.Duration
	hasRelay, isBurst                    bool
}

// A meter is a Scheduler that adds up the real time that its callbacks take.
type meter struct {
	sched.Scheduler
	elapsed time.Duration
}

func (m *meter) wrap(callback func()) func() {
	return func() {
		start := time.Now()
		callback()
		m.elapsed += time.Since(start)
	}
}

func (m *meter) After(delay time.Duration, callback func()) {
	m.Scheduler.After(delay, m.wrap(callback))
}
func (m *meter) Go(class sched.Class, work, done func()) {
	m.Scheduler.Go(class, m.wrap(work), m.wrap(done))
}

// A churningFleet starts and stops instances of services in proportion to their sizes.
type churningFleet struct {
	*fleet
	sizes             map[string]int
	liveCount, nextID int
}

// listLeaves returns the endpoints that set or remove name. A copy in another service stands for the datacenter's section of a large one.
func (f *churningFleet) listLeaves(name schema.InstanceName, isLive bool) []schema.Endpoint {
	endpoint := schema.Endpoint{InstanceName: name}
	if isLive {
		endpoint = f.drawEndpoint(name)
	}
	if f.sizes[name.Service] <= nametrie.SampleSize {
		return []schema.Endpoint{endpoint}
	}
	local := endpoint
	local.Service += fmt.Sprint("-dc", name.Instance[len(name.Instance)-1]%3)
	return []schema.Endpoint{endpoint, local}
}

// startInstances starts the next count instances, or fewer if no more are left.
func (f *churningFleet) startInstances(count int) (batch []schema.Endpoint) {
	for end := min(f.liveCount+count, len(f.order)); f.liveCount < end; f.liveCount++ {
		batch = append(batch, f.listLeaves(f.instances[f.order[f.liveCount]], true)...)
	}
	return batch
}

// replaceInstances stops count instances, and starts as many of other services.
func (f *churningFleet) replaceInstances(count int) (batch []schema.Endpoint) {
	for range count {
		name, service := &f.instances[f.random.IntN(len(f.instances))], f.instances[f.random.IntN(len(f.instances))].Service
		batch, f.nextID = append(batch, f.listLeaves(*name, false)...), f.nextID+1
		*name = schema.InstanceName{Service: service, Instance: f.makeName(0, len(f.instances)+f.nextID).Instance}
		batch = append(batch, f.listLeaves(*name, true)...)
	}
	return batch
}

func readHeap() (stats runtime.MemStats) {
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats
}

// measureCost prints the processor time and the memory that resolvers of the large fleet take, and that of their server.
// The resolvers share their checks of signatures.
func measureCost(options costOptions) error {
	clock := new(sched.Virtual)
	replicas, relayMeter, resolvers := &meter{Scheduler: clock}, &meter{Scheduler: clock}, &meter{Scheduler: clock}
	f := &churningFleet{fleet: newSkewedFleet(options.instanceCount, largeServiceCount, 16), sizes: map[string]int{}}
	for _, name := range f.instances {
		f.sizes[name.Service]++
	}
	cluster := namestest.NewCluster(clock, 10*time.Millisecond, func(config *names.ServerConfig) { config.Scheduler = replicas })
	r := newRun(cluster)
	if r.commitChanges(f.startInstances(len(f.order) / 20)); !options.isBurst {
		r.commitChanges(f.startInstances(len(f.order)))
	}
	var relays []*namestest.Relay
	if options.hasRelay {
		cluster.Scheduler = relayMeter
		relays, cluster.Scheduler = append(relays, cluster.NewRelay()), clock
		if !clock.RunUntil(time.Minute, func() bool { return relays[0].Status().TTL > 0 }) {
			return fmt.Errorf("relay has no mirror after a minute: %w", relays[0].Status().Err)
		}
		fmt.Printf("fill of %d leaves: %.1f MB, replica %.2f s, relay %.2f s\n", cluster.Trie.Len(), float64(relays[0].Upstream.ReplyLength)/1e6, replicas.elapsed.Seconds(), relayMeter.elapsed.Seconds())
	}
	initialHeap := readHeap()
	replicas.elapsed, relayMeter.elapsed = 0, 0
	hosts := make([]host, options.hostCount)
	for index := range hosts {
		h := &hosts[index]
		cluster.Scheduler = resolvers
		h.resolver, h.client = cluster.NewResolver(names.ResolverConfig{}, relays...)
		cluster.Scheduler, h.services = clock, f.drawDependencies(servicesPerResolver)
		for _, service := range h.services {
			h.resolver.Resolve(names.Query{Service: service}, func(names.Answer, error) {})
		}
		clock.RunFor(names.RefreshInterval / time.Duration(len(hosts)))
	}
	clock.RunFor(time.Second)
	warmHeap, hostCount := readHeap(), float64(len(hosts))
	fmt.Printf("first sync: server %.0f µs, resolver %.0f µs and %.0f kB\n", float64((replicas.elapsed+relayMeter.elapsed).Microseconds())/hostCount,
		float64(resolvers.elapsed.Microseconds())/hostCount, float64(warmHeap.HeapAlloc-initialHeap.HeapAlloc)/1e3/hostCount)

	var delays []time.Duration
	sched.Every(clock, time.Second/costBatchesPerSecond, func() {
		if options.isBurst {
			r.commitChanges(f.startInstances(options.changeRate / costBatchesPerSecond))
		} else {
			r.commitChanges(f.replaceInstances(options.changeRate / 2 / costBatchesPerSecond))
		}
		delays = append(delays, clock.Now()-r.supersededAt[hosts[f.random.IntN(len(hosts))].resolver.Status().Head.Size])
	})
	popularity, lookups := rand.NewZipf(f.random, popularityExponent, 1, servicesPerResolver-1), &meter{Scheduler: clock}
	sched.Every(clock, time.Second/costLookupsPerSecond, func() {
		for _, h := range hosts {
			service := h.services[popularity.Uint64()]
			if lookups.wrap(func() { _, _ = h.resolver.Lookup(names.Query{Service: service}) })(); f.random.IntN(100) == 0 {
				r.lookUpService(h.resolver, service)
			}
		}
	})
	clock.RunFor(2 * time.Second)
	replicas.elapsed, relayMeter.elapsed, resolvers.elapsed, lookups.elapsed, delays = 0, 0, 0, 0, nil
	for _, h := range hosts {
		h.client.ReplyLength = 0
	}
	clock.RunFor(options.duration)
	for _, h := range hosts {
		r.replyLength += h.client.ReplyLength
	}
	getRate := func(m *meter) float64 {
		return float64(m.elapsed.Microseconds()) / hostCount / options.duration.Seconds()
	}
	fmt.Printf("per host and second: replicas %.0f µs, relay %.0f µs, resolver %.0f µs, lookups %.0f µs, %.1f kB; oldest head %v, %d refused\n", getRate(replicas), getRate(relayMeter),
		getRate(resolvers), getRate(lookups), float64(r.replyLength)/1e3/hostCount/options.duration.Seconds(), slices.Max(delays).Round(time.Millisecond), r.refusalCount)
	return r.err
}
