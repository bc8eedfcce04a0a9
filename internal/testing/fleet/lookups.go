package fleet

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/names"
)

const (
	// popularityExponent skews the services that hosts depend on, and each host's use of them.
	popularityExponent = 1.1
	// lookupsPerWorker is so low that a worker catches up within one time slice after the Go
	// scheduler has queued it behind a storm's requests.
	lookupsPerWorker = 5000
	// keepWarmInterval is well below the 30 s after which a resolver evicts an unused absent name.
	keepWarmInterval = 8 * time.Second
	// An overflowing host uses twice the services that its cache holds, uniformly, at overflowingLookupRate a second.
	overflowingServiceCount = 2 * names.MaxSelectors
	overflowingLookupRate   = 100
)

// A lookupLoad makes a storm's lookups, and checks their answers against its registrations.
type lookupLoad interface {
	begin(ctx context.Context, start time.Time)
	// confirm is safe for concurrent use.
	confirm(confirmation)
	// finish schedules no more lookups, and returns when all have ended.
	finish() (*Report, error)
	close()
}

// localLookups is the lookupLoad that runs in this process.
type localLookups struct {
	*registry
	workers     []*lookupWorker
	stopWarming context.CancelFunc
	stop        chan struct{}
	running     sync.WaitGroup
	// hosts excludes the overflowing ones.
	hosts      []*resolvingHost
	changes    *changeObserver
	start      time.Time
	addTraffic func(*Report)
}

// A resolvingHost is a host with the services that it depends on, most used first.
type resolvingHost struct {
	*host
	dependencies []dependency
	// hasRequests is set if its connections carry requests while timing.
	hasRequests bool
}

type dependency struct {
	service int
	checked checkedAnswer
}

// prepareLocalLookups starts the resolvers and has each cache its dependencies, as a running host has.
// For a cold start, a host's first lookup starts its resolver.
func (s *storm) prepareLocalLookups(ctx context.Context) (*localLookups, error) {
	resolverCount := min(s.ResolverCount, s.HostCount)
	hosts, overflowingHosts := s.listResolvingHosts()
	warmCtx, stopWarming := context.WithCancel(ctx)
	changes := s.newChangeObserver(hosts)
	if all := slices.Concat(hosts, overflowingHosts); len(all) > 0 && !s.ColdStart {
		fmt.Fprintf(s.Progress, "starting %d resolvers\n", len(all))
		go s.keepCachesWarm(warmCtx, all)
		if err := RunConcurrently(ctx, len(all), setupConcurrency, func(ctx context.Context, i int) error { return s.fillCache(ctx, all[i]) }); err != nil {
			stopWarming()
			return nil, fmt.Errorf("start a resolver: %w", err)
		}
		changes.startWatches(ctx)
	}
	l := &localLookups{registry: newRegistry(s.plan, s.getDatacenter), stopWarming: stopWarming, hosts: hosts, changes: changes}
	if s.Restart.isEnabled() {
		l.mayMove = s.mayMove
	}
	for _, confirmed := range s.running {
		l.confirm(confirmed)
	}
	ratePerHost := s.LookupRate / float64(resolverCount)
	l.workers = make([]*lookupWorker, min(len(hosts), int(math.Ceil(ratePerHost*float64(len(hosts))/lookupsPerWorker))))
	for i := range l.workers {
		l.workers[i] = newLookupWorker(l.registry)
	}
	for i, h := range hosts {
		l.workers[i%len(l.workers)].addHost(h, ratePerHost)
	}
	for _, h := range overflowingHosts {
		worker := newLookupWorker(l.registry)
		worker.isOverflowing = true
		worker.addHost(h, overflowingLookupRate)
		l.workers = append(l.workers, worker)
	}
	return l, nil
}

func (s *storm) listResolvingHosts() (ordinary, overflowing []*resolvingHost) {
	hasRequests := make(map[*host]bool)
	for _, position := range s.positions {
		hasRequests[s.getHost(s.plan.order[position])] = true
	}
	for _, h := range s.hosts {
		switch {
		case h.number < s.OverflowingHostCount:
			added := &resolvingHost{host: h}
			for _, service := range s.plan.newRandom("overflow/" + strconv.Itoa(h.number)).Perm(len(s.plan.serviceNames))[:overflowingServiceCount] {
				added.dependencies = append(added.dependencies, dependency{service: service})
			}
			overflowing = append(overflowing, added)
		case s.LookupRate > 0 && h.number < s.ResolverCount:
			ordinary = append(ordinary, &resolvingHost{h, s.plan.drawDependencies(h.number, s.ServicesPerResolver), hasRequests[h]})
		}
	}
	return ordinary, overflowing
}

func (l *localLookups) begin(ctx context.Context, start time.Time) {
	l.stopWarming()
	l.stop, l.start, l.addTraffic = make(chan struct{}), start, measureTraffic(l.hosts)
	l.changes.startWatches(ctx)
	for _, worker := range l.workers {
		worker.start = start
		l.running.Go(func() { worker.run(ctx, l.stop) })
	}
}

func (l *localLookups) finish() (*Report, error) {
	close(l.stop)
	report := newReport(l.plan.runID)
	l.addTraffic(report)
	l.changes.reportDelays(report, l.registry, l.start)
	l.running.Wait()
	for _, worker := range l.workers {
		report.add(worker.report)
	}
	return report, nil
}

func (l *localLookups) close() { l.stopWarming() }

// drawDependencies returns up to count distinct services, of which the large ones are the most likely.
func (p *plan) drawDependencies(host, count int) []dependency {
	serviceCount := len(p.serviceNames)
	popularity := rand.NewZipf(p.newRandom("dependencies/"+strconv.Itoa(host)), popularityExponent, 1, uint64(serviceCount-1))
	var dependencies []dependency
	isDrawn := make(map[int]bool)
	for len(dependencies) < min(count, serviceCount) {
		if service := int(popularity.Uint64()); !isDrawn[service] {
			isDrawn[service] = true
			dependencies = append(dependencies, dependency{service: service})
		}
	}
	return slices.Clip(dependencies)
}

func (s *storm) fillCache(ctx context.Context, h *resolvingHost) error {
	ctx, cancel := context.WithTimeout(ctx, contactTimeout)
	defer cancel()
	return RunConcurrently(ctx, min(len(h.dependencies), names.MaxSelectors), names.MaxChanges, func(ctx context.Context, i int) error {
		return cacheName(ctx, h.Client, blocking.Query{Service: s.plan.serviceNames[h.dependencies[i].service]})
	})
}

// cacheName uses a watch, which outlasts refusals and also caches an absence that the resolver can already prove.
func cacheName(ctx context.Context, reader *blocking.Client, query blocking.Query) error {
	ctx, stopWatch := context.WithCancel(ctx)
	defer stopWatch()
	isCached := false
	err := reader.Watch(ctx, query, func(_ blocking.Answer, err error) {
		if err == nil {
			isCached = true
			stopWatch()
		}
	})
	if isCached {
		return nil
	}
	return err
}

// keepCachesWarm uses every cached dependency periodically until ctx ends. The services are absent
// before the storm, so the resolvers would otherwise evict them and stop syncing.
func (s *storm) keepCachesWarm(ctx context.Context, hosts []*resolvingHost) {
	for ctx.Err() == nil {
		for _, h := range hosts {
			for i := range h.dependencies {
				_, _ = h.ResolveCached(blocking.Query{Service: s.plan.serviceNames[h.dependencies[i].service]})
			}
		}
		SleepUntil(ctx, time.Now().Add(keepWarmInterval))
	}
}
