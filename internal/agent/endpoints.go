package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/schema"
)

// See journal/endpoint-conflicts.md for the cost of these values.
const (
	// endpointCheckInterval is the mean time between two batches of checks. Each batch costs one sync.
	endpointCheckInterval = 30 * time.Second
	endpointBatchSize     = 64
	// conflictMatchCount consecutive matches end a conflict. Intervals differ by less than a factor of
	// three, so a clone's agent repairs its own endpoint before that many.
	conflictMatchCount = 4
)

// declareEndpoint tells the client what no Identity can: an instance or an address that is given up, and an address whose
// health is not known yet. It runs after the previous instance of the name has stopped, and before the next one starts.
func (a *agent) declareEndpoint(change instanceChange) {
	if change.next == nil {
		a.client.RemoveInstance(change.name)
		return
	}
	switch service := change.next.service; {
	case service.Address != "" && service.Health != nil:
		a.client.AnnounceEndpoint(change.name, service.Address, schema.EndpointOptions{Ports: service.ListPorts(), Aliases: service.Aliases, Labels: service.GetLabels()})
	case service.Address == "" && change.previous != nil && change.previous.service.Address != "":
		a.client.RemoveEndpoint(change.name)
	}
}

// An endpointMonitor compares the instances' endpoints with what resolves. It reports one that a newer process of the
// host hides, such as a clone's agent, and repeats its registration.
type endpointMonitor struct {
	interval time.Duration

	mutex     sync.Mutex
	conflicts map[*instance]*endpointConflict
}

type endpointConflict struct {
	err error
	// matchCount counts the checks that have succeeded since err.
	matchCount int
}

func newEndpointMonitor() *endpointMonitor {
	return &endpointMonitor{interval: endpointCheckInterval, conflicts: map[*instance]*endpointConflict{}}
}

// monitorEndpoints is the component that checks each instance with an address in turn.
func (a *agent) monitorEndpoints(ctx context.Context) error {
	var unchecked []*instance
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(a.endpoints.interval/2 + rand.N(a.endpoints.interval)):
		}
		if len(unchecked) == 0 {
			unchecked = slices.DeleteFunc(a.instances.listInstances(), func(i *instance) bool { return i.service.Address == "" || !i.getLifecycle().isRunning() })
		}
		batchSize := min(len(unchecked), endpointBatchSize)
		var checks sync.WaitGroup
		for _, i := range unchecked[:batchSize] {
			checks.Go(func() { a.endpoints.checkInstance(ctx, i) })
		}
		checks.Wait()
		unchecked = unchecked[batchSize:]
	}
}

// forgetInstance drops the conflict of an instance that has stopped.
func (m *endpointMonitor) forgetInstance(i *instance) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.conflicts, i)
}

func (m *endpointMonitor) checkInstance(ctx context.Context, i *instance) {
	err := i.identity.CheckEndpoint(ctx)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if i.getLifecycle() == stopped {
		return
	}
	previous := m.conflicts[i]
	if conflict, isConflict := errors.AsType[*blocking.EndpointConflictError](err); isConflict {
		i.getLogger().Error("endpoint conflict; check for a clone of this host", "error", err)
		m.conflicts[i] = &endpointConflict{err: err}
		// A withdrawal is repeated only once, so that an unhealthy clone yields to a healthy one.
		if conflict.Expected != "" || previous == nil {
			i.identity.RestoreEndpoint()
		}
	} else if err == nil && previous != nil {
		previous.matchCount++
		if previous.matchCount == conflictMatchCount {
			delete(m.conflicts, i)
		}
	}
}

// getConflict returns the latest conflict of i, or nil if there is none or it has ended.
func (m *endpointMonitor) getConflict(i *instance) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if conflict := m.conflicts[i]; conflict != nil {
		return conflict.err
	}
	return nil
}
