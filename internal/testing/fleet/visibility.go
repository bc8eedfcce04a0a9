package fleet

import (
	"context"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/names"
)

// maxObservedChanges bounds the name changes of one shard whose delay is measured.
const maxObservedChanges = 1000

// A changeObserver measures how soon a storm's name changes are visible on other hosts. Writer and
// reader are in one shard, so they share a clock.
type changeObserver struct {
	observations []*observation
	stopWatches  context.CancelFunc
	watches      sync.WaitGroup
}

// An observation is one host's watch of an instance of another.
type observation struct {
	reader   *host
	instance int
	query    blocking.Query
	address  string
	// seenAt is zero until a fresh answer has had the address.
	seenAt time.Time
}

// newChangeObserver samples the shard's changes evenly over time, and gives each reader at most one.
func (s *storm) newChangeObserver(readers []*resolvingHost) *changeObserver {
	var changed []int
	for _, instance := range s.plan.order {
		if !s.Renew && s.findHostIndex(instance) >= 0 && (!s.Restart.isEnabled() || s.isMoved(instance)) {
			changed = append(changed, instance)
		}
	}
	observer := new(changeObserver)
	count := min(len(changed), len(readers), maxObservedChanges)
	for i, readerIndex := range s.plan.newRandom("readers").Perm(len(readers))[:count] {
		instance, reader := changed[i*len(changed)/count], readers[readerIndex].host
		if name := s.plan.getName(instance); reader != s.getHost(instance) {
			observer.observations = append(observer.observations, &observation{
				reader: reader, instance: instance, query: blocking.Query{Service: name.Service, Instance: name.Instance}, address: s.getRequestedAddress(instance),
			})
		}
	}
	return observer
}

// startWatches does nothing if the watches have started.
func (c *changeObserver) startWatches(ctx context.Context) {
	if c.stopWatches != nil {
		return
	}
	ctx, c.stopWatches = context.WithCancel(ctx)
	for _, o := range c.observations {
		c.watches.Go(func() { o.watchUntilSeen(ctx) })
	}
}

func (o *observation) watchUntilSeen(ctx context.Context) {
	ctx, stopWatch := context.WithCancel(ctx)
	defer stopWatch()
	for _, reader := range o.reader.listClients() {
		if ctx.Err() != nil {
			return
		}
		// The watch ends early if the reader restarts. After any other failure, the change counts as unseen.
		_ = reader.Watch(ctx, o.query, func(answer blocking.Answer, _ error) {
			if o.seenAt.IsZero() && len(answer.Endpoints) == 1 && answer.Endpoints[0].Address == o.address {
				o.seenAt = time.Now()
				stopWatch()
			}
		})
	}
}

// reportDelays waits for the last changes. An unseen one counts with the time for which it was awaited.
func (c *changeObserver) reportDelays(report *Report, registrations *registry, start time.Time) {
	timeout := time.AfterFunc(names.MaxStaleness, c.stopWatches)
	defer timeout.Stop()
	c.watches.Wait()
	for _, o := range c.observations {
		confirmed := registrations.registrations[o.instance].Load()
		if confirmed == nil || confirmed.Elapsed == 0 { // the timed request has failed
			continue
		}
		if o.seenAt.IsZero() {
			o.seenAt = time.Now()
			report.ChangesUnseen++
		}
		report.ChangesObserved++
		report.Histograms.Change.Record(o.seenAt.Sub(start) - confirmed.Elapsed)
	}
}
