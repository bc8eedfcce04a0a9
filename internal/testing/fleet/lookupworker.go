package fleet

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/host/blocking"
)

const (
	// Lookups are scheduled in one burst per tick.
	lookupTick        = time.Millisecond
	maxWaitingLookups = 8192
	lookupTimeout     = 5 * time.Second
)

var errTooManyWaiting = fmt.Errorf("more than %d lookups are waiting", maxWaitingLookups)

// A lookup is one use of a dependency. Its times are relative to the start.
type lookup struct {
	host *host
	// client is the one that the host ran at the start.
	client *blocking.Client
	*dependency
	scheduled, started time.Duration
	// minSize is the size of the smallest head that is fresh at the lookup's start.
	minSize int64
}

// A lookupResult is a lookup with its outcome.
type lookupResult struct {
	lookup
	answer blocking.Answer
	err    error
	ended  time.Duration
}

// A lookupWorker makes and checks the lookups of some hosts on one goroutine.
type lookupWorker struct {
	registry *registry
	start    time.Time
	hosts    []*resolvingHost
	rate     float64
	report   *Report
	// isOverflowing is set for the worker of an overflowing host.
	isOverflowing bool
	// results has room for all waitingCount lookups that wait on goroutines of their own.
	results      chan *lookupResult
	waitingCount int
}

func newLookupWorker(r *registry) *lookupWorker {
	return &lookupWorker{registry: r, report: newReport(r.plan.runID), results: make(chan *lookupResult, maxWaitingLookups)}
}

func (w *lookupWorker) addHost(h *resolvingHost, rate float64) {
	w.report.Resolvers++
	w.hosts, w.rate = append(w.hosts, h), w.rate+rate
}

// run makes the lookups that are scheduled before stop is closed, and waits for their answers.
func (w *lookupWorker) run(ctx context.Context, stop <-chan struct{}) {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	drawDependency := rand.NewZipf(random, popularityExponent, 1, uint64(len(w.hosts[0].dependencies)-1)).Uint64
	if w.isOverflowing {
		drawDependency = func() uint64 { return random.Uint64N(overflowingServiceCount) }
	}
	end := time.Duration(math.MaxInt64)
	for scheduled, count := time.Duration(0), 0; scheduled < end && ctx.Err() == nil; scheduled += lookupTick {
		time.Sleep(time.Until(w.start.Add(scheduled)))
		select {
		case <-stop:
			end, stop = time.Since(w.start), nil
		default:
		}
		minSize := w.registry.getMinSize(time.Since(w.start))
		w.collectResults(len(w.results))
		for ; float64(count) < w.rate*(scheduled+lookupTick).Seconds(); count++ {
			h := w.hosts[count%len(w.hosts)]
			w.lookUp(ctx, lookup{host: h.host, client: h.getClient(), dependency: &h.dependencies[drawDependency()], scheduled: scheduled, minSize: minSize})
		}
	}
	w.collectResults(w.waitingCount)
}

// lookUp answers a cached name at once. A lookup that has to wait gets a goroutine, so that it does
// not delay the others.
func (w *lookupWorker) lookUp(ctx context.Context, l lookup) {
	l.started = time.Since(w.start)
	answer, err := l.client.ResolveCached(blocking.Query{Service: w.registry.plan.serviceNames[l.service]})
	if errors.Is(err, client.ErrNotCached) {
		if w.waitingCount < maxWaitingLookups {
			w.waitingCount++
			go w.lookUpAndWait(ctx, l)
			return
		}
		err = errTooManyWaiting
	}
	w.recordResult(&l, &answer, err, time.Since(w.start))
}

func (w *lookupWorker) lookUpAndWait(ctx context.Context, l lookup) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	answer, err := l.client.Lookup(ctx, w.registry.plan.serviceNames[l.service])
	w.results <- &lookupResult{l, answer, err, time.Since(w.start)}
}

func (w *lookupWorker) collectResults(count int) {
	for range count {
		result := <-w.results
		w.waitingCount--
		w.recordResult(&result.lookup, &result.answer, result.err, result.ended)
	}
}

// selectHostCounts returns the counts of the kind of host that has made l.
func (w *lookupWorker) selectHostCounts(l *lookup) *LookupCounts {
	switch {
	case w.isOverflowing:
		return &w.report.Overflowing
	case l.client == l.host.successor:
		return &w.report.Restarted
	default:
		return &w.report.StayedUp
	}
}

func (w *lookupWorker) recordResult(l *lookup, answer *blocking.Answer, err error, ended time.Duration) {
	if err != nil && l.client != l.host.getClient() {
		return // the restart has ended the caller too
	}
	report, second := w.report, w.report.getSecond(ended)
	report.LookupSeconds = max(report.LookupSeconds, ended.Seconds())
	if err != nil {
		report.LookupsRefused++
		w.selectHostCounts(l).Refused++
		second.LookupsRefused++
	} else if err = w.registry.checkAnswer(l.service, answer, l.minSize, &l.checked); err != nil {
		report.LookupsWrong++
		if report.LookupsWrong == 1 {
			report.LookupErrors = nil // so that refusals cannot hide a wrong answer
		}
	} else {
		report.Lookups++
		w.selectHostCounts(l).Correct++
		second.Lookups++
		report.Histograms.Lookup.Record(ended - l.scheduled)
		report.Histograms.LookupCall.Record(ended - l.started)
		return
	}
	if len(report.LookupErrors) < maxErrorSamples {
		report.LookupErrors = AppendSamples(report.LookupErrors, err.Error())
	}
}
