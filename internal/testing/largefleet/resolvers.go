package largefleet

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/names"
)

const (
	dependencyCount = 100
	// popularityExponent skews the services that hosts depend on, and each host's use of them. Large services are the most popular.
	popularityExponent = 1.1
	// lookupRate is that of one host: 2,000,000 a second in a fleet of 100,000.
	lookupRate = 20
	// cacheFillRate paces the set-up, in which each resolver downloads about 100 kB. A cold restart is not paced.
	cacheFillRate = 5000
	lookupTick    = 10 * time.Millisecond
	lookupTimeout = 5 * time.Second
	// A host watches an instance from observationLead before its start. Each has one watch in observationInterval.
	observationLead, observationInterval = 2 * time.Second, 10 * time.Second
	// observationTimeout follows the end of the last request of the shard.
	observationTimeout = 2 * names.MaxStaleness
)

// A resolverLoad is the lookups and the watches of a shard.
type resolverLoad struct {
	hosts []*simulatedHost
	// lookups lasts while lookups are scheduled, and stoppedAt is when it has ended.
	lookups   *sched.Scope
	stoppedAt time.Time
	// waitingCount lookups wait for a sync.
	waitingCount int
	observations []*observation
}

// An observation is one host's watch of the start of an instance on another.
type observation struct {
	event
	reader *simulatedHost
	scope  *sched.Scope
	// seenAt is zero until a fresh answer has had the endpoint.
	seenAt time.Time
}

// drawDependencies returns the services that a host looks up, most used first.
func (p *plan) drawDependencies(hostNumber int) (services []int) {
	popularity := rand.NewZipf(rand.New(rand.NewPCG(uint64(hostNumber), 0)), popularityExponent, 1, uint64(len(p.serviceNames)-1))
	for len(services) < min(dependencyCount, len(p.serviceNames)) {
		if service := int(popularity.Uint64()); !slices.Contains(services, service) {
			services = append(services, service)
		}
	}
	return services
}

func (s *shard) addResolver(h *simulatedHost) {
	h.dependencies = s.drawDependencies(int(h.number))
	if s.resolvers.hosts = append(s.resolvers.hosts, h); s.phase.Kind == restartPhase {
		s.fillCache(h)
	}
}

// fillCaches starts cacheFillRate resolvers a second in the whole fleet.
func (s *shard) fillCaches() {
	for _, h := range s.resolvers.hosts {
		finish := s.beginOperation()
		s.loop.After(time.Duration(h.number)*time.Second/cacheFillRate, func() {
			s.fillCache(h)
			finish()
		})
	}
}

// fillCache resolves each dependency of h, with retries, and records that as one request.
func (s *shard) fillCache(h *simulatedHost) {
	scope, finish := h.Lifetime.WithTimeout(requestTimeout), s.beginOperation()
	var resolve func(service *int, done func())
	resolve = func(service *int, done func()) {
		h.Lookups.Resolve(scope, names.Query{Service: s.serviceNames[*service]}, func(_ names.Answer, err error) {
			if err == nil || scope.Err() != nil {
				done()
			} else {
				scope.Sleep(env.MinRetryDelay, func() { resolve(service, done) })
			}
		})
	}
	env.ForEach(h.dependencies, resolve, func() {
		s.result.Caches = append(s.result.Caches, s.newOutcome(0, scope.Err()))
		scope.Close()
		finish()
	})
}

func (s *shard) startLookups() {
	r := &s.resolvers
	r.lookups = sched.NewScope(s.loop)
	if s.startAgentLookups(r.lookups); len(r.hosts) == 0 {
		return
	}
	scope, rank := r.lookups, rand.NewZipf(s.operator.Random, popularityExponent, 1, uint64(len(r.hosts[0].dependencies)-1))
	var count int
	var lookUpDue func()
	lookUpDue = func() {
		for dueCount := int(s.getElapsed().Seconds() * lookupRate * float64(len(r.hosts))); count < dueCount; count++ {
			h := r.hosts[count%len(r.hosts)]
			s.lookUpService(h, h.dependencies[rank.Uint64()])
		}
		scope.After(lookupTick, lookUpDue)
	}
	lookUpDue()
}

func (s *shard) stopLookups() {
	if r := &s.resolvers; r.lookups != nil {
		r.lookups.Close()
		r.lookups, r.stoppedAt = nil, time.Now()
	}
}

func (s *shard) lookUpService(h *simulatedHost, service int) {
	query, minSize := names.Query{Service: s.serviceNames[service]}, s.getMinSize(time.Now())
	answer, err := h.Lookups.Lookup(query)
	if !errors.Is(err, names.ErrNotCached) {
		s.recordLookup(service, minSize, answer, err)
		return
	}
	scope := h.Lifetime.WithTimeout(lookupTimeout)
	s.resolvers.waitingCount++
	h.Lookups.Resolve(scope, query, env.CloseBefore(scope, func(answer names.Answer, err error) {
		s.resolvers.waitingCount--
		s.recordLookup(service, minSize, answer, err)
	}))
}

func (s *shard) recordLookup(service int, minSize int64, answer names.Answer, err error) {
	if err != nil {
		s.result.Lookups.Refused.add(err)
		return
	}
	lostCount, err := s.checkAnswer(service, answer, minSize, s.getElapsed())
	s.result.Lookups.addAnswer(lostCount, s.getElapsed(), err)
}

// prepareObservations samples the starts among the events of the whole fleet, evenly over time.
func (s *shard) prepareObservations(events []event) {
	r := &s.resolvers
	if r.observations = nil; len(r.hosts) == 0 {
		return
	}
	interval := observationInterval / time.Duration(len(r.hosts))
	next := observationLead + interval*time.Duration(s.Index)/time.Duration(s.ShardCount)
	for _, e := range events {
		reader := r.hosts[len(r.observations)%len(r.hosts)]
		if e.kind == startEvent && e.at >= next && s.instances[e.instance].host != reader.number && !s.isLost(e.instance) {
			r.observations, next = append(r.observations, &observation{event: e, reader: reader}), next+interval
		}
	}
}

func (s *shard) startObservations() {
	for _, o := range s.resolvers.observations {
		o.scope = o.reader.Lifetime.NewChild()
		o.scope.After(o.at-observationLead-s.getElapsed(), func() { s.watchInstance(o) })
	}
}

func (s *shard) watchInstance(o *observation) {
	name := s.getName(o.instance)
	cancel, err := o.reader.Lookups.GetResolver().Watch(names.Query{Service: name.Service, Instance: name.Instance}, func(answer names.Answer, err error) {
		if err == nil && len(answer.Endpoints) == 1 && o.seenAt.IsZero() {
			o.seenAt = time.Now()
			s.loop.Post(o.scope.Close)
		}
	})
	if err == nil { // Otherwise the change counts as unseen.
		o.scope.OnCancel(cancel)
	}
}

// awaitsObservations reports whether a lookup or a watch may still get its answer.
func (s *shard) awaitsObservations() bool {
	r := &s.resolvers
	return r.waitingCount > 0 || time.Since(r.stoppedAt) < observationTimeout && slices.ContainsFunc(r.observations, func(o *observation) bool {
		return o.seenAt.IsZero() || s.rows[o.instance].StartedAt == 0
	})
}

// finishObservations counts an unseen change with the time for which it was awaited. It skips a start without a receipt.
func (s *shard) finishObservations() {
	for _, o := range s.resolvers.observations {
		o.scope.Close()
		if startedAt := s.rows[o.instance].StartedAt; startedAt != 0 {
			s.result.Changes.record(time.Unix(0, startedAt), o.seenAt)
		}
	}
}
