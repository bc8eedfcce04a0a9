package fleet

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/names"
)

const (
	// popularityExponent skews the services that hosts depend on, and each host's use of them.
	popularityExponent = 1.1
	// Lookups are scheduled in one burst per tick.
	lookupTick = time.Millisecond
	// lookupsPerWorker is so low that a worker catches up within one time slice after the Go
	// scheduler has queued it behind a storm's requests.
	lookupsPerWorker  = 5000
	maxWaitingLookups = 8192
	lookupTimeout     = 5 * time.Second
	// keepWarmInterval is well below the 30 s after which a resolver evicts an unused absent name.
	keepWarmInterval = 8 * time.Second
)

var errTooManyWaiting = fmt.Errorf("more than %d lookups are waiting", maxWaitingLookups)

// A resolvingHost is a host with the services that it depends on, most used first.
type resolvingHost struct {
	*host
	dependencies []dependency
}

type dependency struct {
	service int
	checked checkedAnswer
}

// A lookup is one use of a dependency. Its times are relative to the start.
type lookup struct {
	host *host
	*dependency
	scheduled, started time.Duration
	// minSize is the size of the smallest head that is fresh at the lookup's start.
	minSize int64
}

// A lookupResult is a lookup with its outcome.
type lookupResult struct {
	lookup
	answer client.Answer
	err    error
	ended  time.Duration
}

// A lookupWorker makes and checks the lookups of some hosts on one goroutine.
type lookupWorker struct {
	storm  *storm
	hosts  []*resolvingHost
	rate   float64
	report *Report
	// results has room for all waitingCount lookups that wait on goroutines of their own.
	results      chan *lookupResult
	waitingCount int
}

// prepareLookups starts the resolvers and has each cache its dependencies, as a running host has.
// They stay cached until ctx ends. For a cold start, a host's first lookup starts its resolver.
func (s *storm) prepareLookups(ctx context.Context) ([]*lookupWorker, error) {
	resolverCount := min(s.ResolverCount, s.HostCount)
	var hosts []*resolvingHost
	for _, h := range s.hosts {
		if s.LookupRate > 0 && h.number < resolverCount {
			hosts = append(hosts, &resolvingHost{host: h, dependencies: s.plan.drawDependencies(h.number, s.ServicesPerResolver)})
		}
	}
	if len(hosts) == 0 {
		return nil, nil
	}
	if !s.ColdStart {
		fmt.Fprintf(s.Progress, "starting %d resolvers\n", len(hosts))
		go s.keepCachesWarm(ctx, hosts)
		if err := runConcurrently(ctx, len(hosts), setupConcurrency, func(ctx context.Context, i int) error { return s.fillCache(ctx, hosts[i]) }); err != nil {
			return nil, fmt.Errorf("start a resolver: %w", err)
		}
	}
	ratePerHost := s.LookupRate / float64(resolverCount)
	workers := make([]*lookupWorker, min(len(hosts), int(math.Ceil(ratePerHost*float64(len(hosts))/lookupsPerWorker))))
	for i := range workers {
		workers[i] = &lookupWorker{storm: s, report: newReport(s.RunID), results: make(chan *lookupResult, maxWaitingLookups)}
	}
	for i, h := range hosts {
		worker := workers[i%len(workers)]
		worker.report.Resolvers++
		worker.hosts, worker.rate = append(worker.hosts, h), worker.rate+ratePerHost
	}
	return workers, nil
}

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
	return runConcurrently(ctx, len(h.dependencies), names.MaxChanges, func(ctx context.Context, i int) error {
		// A lookup would not do: an absence that the resolver can already prove is not cached.
		watchCtx, stopWatch := context.WithCancel(ctx)
		defer stopWatch()
		isCached := false
		err := h.Watch(watchCtx, client.Query{Service: s.plan.serviceNames[h.dependencies[i].service]}, func(_ client.Answer, err error) {
			if err == nil {
				isCached = true
				stopWatch()
			}
		})
		if isCached {
			return nil
		}
		return err
	})
}

// keepCachesWarm uses every cached dependency periodically until ctx ends. The services are absent
// before the storm, so the resolvers would otherwise evict them and stop syncing.
func (s *storm) keepCachesWarm(ctx context.Context, hosts []*resolvingHost) {
	for ctx.Err() == nil {
		for _, h := range hosts {
			for i := range h.dependencies {
				_, _ = h.ResolveCached(client.Query{Service: s.plan.serviceNames[h.dependencies[i].service]})
			}
		}
		sleepUntil(ctx, time.Now().Add(keepWarmInterval))
	}
}

// run makes the lookups that are scheduled before stop is closed, and waits for their answers.
func (w *lookupWorker) run(ctx context.Context, stop <-chan struct{}) {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	popularity := rand.NewZipf(random, popularityExponent, 1, uint64(len(w.hosts[0].dependencies)-1))
	end := time.Duration(math.MaxInt64)
	for scheduled, count := time.Duration(0), 0; scheduled < end && ctx.Err() == nil; scheduled += lookupTick {
		time.Sleep(time.Until(w.storm.start.Add(scheduled)))
		minSize := w.storm.registry.getMinSize(time.Since(w.storm.start))
		w.collectResults(len(w.results))
		for ; float64(count) < w.rate*(scheduled+lookupTick).Seconds(); count++ {
			h := w.hosts[count%len(w.hosts)]
			w.lookUp(ctx, lookup{host: h.host, dependency: &h.dependencies[popularity.Uint64()], scheduled: scheduled, minSize: minSize})
		}
		select {
		case <-stop:
			end, stop = time.Since(w.storm.start), nil
		default:
		}
	}
	w.collectResults(w.waitingCount)
}

// lookUp answers a cached name at once. A lookup that has to wait gets a goroutine, so that it does
// not delay the others.
func (w *lookupWorker) lookUp(ctx context.Context, l lookup) {
	l.started = time.Since(w.storm.start)
	answer, err := l.host.ResolveCached(client.Query{Service: w.storm.plan.serviceNames[l.service]})
	if errors.Is(err, client.ErrNotCached) {
		if w.waitingCount < maxWaitingLookups {
			w.waitingCount++
			go w.lookUpAndWait(ctx, l)
			return
		}
		err = errTooManyWaiting
	}
	w.recordResult(&l, &answer, err, time.Since(w.storm.start))
}

func (w *lookupWorker) lookUpAndWait(ctx context.Context, l lookup) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	answer, err := l.host.Lookup(ctx, w.storm.plan.serviceNames[l.service])
	w.results <- &lookupResult{l, answer, err, time.Since(w.storm.start)}
}

func (w *lookupWorker) collectResults(count int) {
	for range count {
		result := <-w.results
		w.waitingCount--
		w.recordResult(&result.lookup, &result.answer, result.err, result.ended)
	}
}

func (w *lookupWorker) recordResult(l *lookup, answer *client.Answer, err error, ended time.Duration) {
	report, second := w.report, w.report.getSecond(ended)
	report.LookupSeconds = max(report.LookupSeconds, ended.Seconds())
	if err != nil {
		report.LookupsRefused++
		second.LookupsRefused++
	} else if err = w.storm.registry.checkAnswer(l.service, answer, l.minSize, &l.checked); err != nil {
		if report.LookupsWrong++; report.LookupsWrong == 1 {
			report.LookupErrors = nil // so that refusals cannot hide a wrong answer
		}
	} else {
		report.Lookups++
		second.Lookups++
		report.Histograms.Lookup.Record(ended - l.scheduled)
		report.Histograms.LookupCall.Record(ended - l.started)
		return
	}
	if len(report.LookupErrors) < maxErrorSamples {
		report.LookupErrors = appendSamples(report.LookupErrors, err.Error())
	}
}
