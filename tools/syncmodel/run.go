package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
)

const (
	// All resolvers use one replica. Those that are not measured hold no names, and give its rounds and
	// its load the size that they have with 40,000 hosts.
	resolverCount, measuredCount = 40_000 / 7, 300
	servicesPerResolver          = 100
	lookupInterval               = 200 * time.Millisecond
	commitsPerSecond             = 15
	maxBatchSize                 = 4096
	runDuration                  = 20 * time.Second
)

type options struct {
	instanceIDLength int
	bandwidth        float64
}

type result struct {
	replyLength, requestLength, syncCount int
	lookupCount, missCount, refusalCount  int
	maxAge, maxWait, queueDelay           time.Duration
}

func (r result) String() string {
	getRate := func(length int) float64 { return float64(length) / measuredCount / runDuration.Seconds() / 1000 }
	return fmt.Sprintf("replies %.2f kB/s, requests %.2f kB/s, %.2f syncs/s, %.1f%% of lookups waited up to %d ms, %.2f%% refused, oldest answer %d ms, link p90 %d ms",
		getRate(r.replyLength), getRate(r.requestLength), 1000*getRate(r.syncCount), 100*float64(r.missCount)/float64(r.lookupCount), r.maxWait.Milliseconds(),
		100*float64(r.refusalCount)/float64(r.lookupCount), r.maxAge.Milliseconds(), r.queueDelay.Milliseconds())
}

type run struct {
	result
	cluster *namestest.Cluster
	// tries and supersededAt are indexed by the size of a head.
	tries        map[int64]trie.Trie
	supersededAt map[int64]time.Duration
	err          error
}

func newRun(cluster *namestest.Cluster) *run {
	return &run{cluster: cluster, tries: map[int64]trie.Trie{}, supersededAt: map[int64]time.Duration{}}
}

type host struct {
	resolver *names.Resolver
	client   *namestest.Client
	services []string
}

func runScenario(s scenario, options options) (result, error) {
	clock, f := new(sched.Virtual), newFleet(s.instanceCount, options.instanceIDLength)
	output := &link{clock: clock, bytesPerSecond: math.Inf(1)}
	r := newRun(namestest.NewCluster(clock, 10*time.Millisecond, output.attachServer))
	r.commitChanges(s.listInitialEndpoints(f))
	hosts := r.startHosts(clock, f, output)
	output.bytesPerSecond, output.delays = options.bandwidth*1e6*measuredCount/resolverCount, nil

	commitCount, changeCount := 0, 0
	sched.Every(clock, time.Second/commitsPerSecond, func() {
		var batch []schema.Endpoint
		for commitCount++; changeCount < commitCount*s.changeRate/commitsPerSecond; changeCount++ {
			batch = append(batch, s.getChange(f, changeCount))
		}
		r.commitChanges(batch)
	})
	popularity := rand.NewZipf(f.random, popularityExponent, 1, servicesPerResolver-1)
	for _, h := range hosts {
		h.client.ReplyLength, h.client.RequestLength, h.client.SyncCount = 0, 0, 0
		sched.Every(clock, lookupInterval, func() { r.lookUpService(h.resolver, h.services[popularity.Uint64()]) })
	}
	clock.RunFor(runDuration)
	for _, h := range hosts {
		r.replyLength += h.client.ReplyLength
		r.requestLength += h.client.RequestLength
		r.syncCount += h.client.SyncCount
	}
	slices.Sort(output.delays)
	r.queueDelay = output.delays[len(output.delays)*9/10]
	return r.result, r.err
}

// startHosts returns the measured hosts, with their services cached.
func (r *run) startHosts(clock *sched.Virtual, f *fleet, output *link) (hosts []host) {
	for index := range resolverCount {
		resolver, client := r.cluster.NewResolver(names.ResolverConfig{Continuous: true})
		if index*measuredCount/resolverCount == len(hosts) {
			client.Tier = names.NewTier(linkClient{client, output})
			h := host{resolver, client, f.drawDependencies(servicesPerResolver)}
			for _, service := range h.services {
				resolver.Resolve(names.Query{Service: service}, func(names.Answer, error) {})
			}
			hosts = append(hosts, h)
		}
		clock.RunFor(names.RefreshInterval / resolverCount)
	}
	clock.RunFor(3 * time.Second)
	return hosts
}

// commitChanges logs one entry for each change.
func (r *run) commitChanges(changes []schema.Endpoint) {
	log := r.cluster.Log
	r.supersededAt[log.Head.Size] = r.cluster.Scheduler.Now()
	for range min(len(changes), maxBatchSize) {
		log.Append(&log.Head.Seal)
	}
	r.cluster.Commit(changes...)
	r.tries[log.Head.Size] = r.cluster.Trie
}

func (r *run) lookUpService(resolver *names.Resolver, service string) {
	startedAt := r.cluster.Scheduler.Now()
	resolver.Resolve(names.Query{Service: service}, func(answer names.Answer, err error) {
		now := r.cluster.Scheduler.Now()
		r.lookupCount++
		if now > startedAt {
			r.missCount, r.maxWait = r.missCount+1, max(r.maxWait, now-startedAt)
		}
		if err != nil {
			r.refusalCount++
			return
		}
		if supersededAt, found := r.supersededAt[answer.Head.Size]; found {
			r.maxAge = max(r.maxAge, now-supersededAt)
		}
		if !matchesTrie(answer.Record, r.tries[answer.Head.Size].Subtree(nametrie.ServicePrefix(service))) {
			r.err = fmt.Errorf("answer for %s differs from the trie at size %d", service, answer.Head.Size)
		}
	})
}

func matchesTrie(record *names.Record, service trie.Trie) bool {
	for _, endpoint := range record.Endpoints {
		if value, _ := service.Get(nametrie.Key(endpoint.InstanceName)); string(value) != string(wire.Marshal(&endpoint)) {
			return false
		}
	}
	if service.Len() > nametrie.SampleSize {
		return !record.Complete && len(record.Endpoints) == 2*nametrie.SampleSize/3
	}
	return record.Complete && len(record.Endpoints) == service.Len()
}
