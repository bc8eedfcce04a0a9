package agent

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/agent/workloadapi"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

// maxConcurrentStarts bounds the instances whose stored credentials are read at once. It is above
// maxConcurrentDeliveries: on a cold cache every read waits behind the writes of the instances that
// have started, and an instance requests no certificate until then. See journal/cold-restart-tail.md.
const maxConcurrentStarts = 32

// stopTimeout bounds how long an update waits for the writes of the instances that it stops.
const stopTimeout = 2 * time.Second

// A sourceID identifies what supplies instances to the registry. The instances of a lower ID come first, and replace those of a higher one.
type sourceID uint8

const (
	configurationSource sourceID = iota
	claimSource
)

// An instanceRegistry holds the instances of all sources. An update costs time in proportion to the instances
// that it names, and does not touch the others. See journal/instance-registry.md.
type instanceRegistry struct {
	agent *agent
	// hasInstances is closed when the first instance is added.
	hasInstances     chan struct{}
	markHasInstances func()

	mutex     sync.Mutex
	instances map[schema.InstanceName]*instance
	// pendingUpdates has, for each name whose instance is stopping or starting, a channel that the end of that update closes.
	pendingUpdates map[schema.InstanceName]chan struct{}
	// restorable has the instances whose files may hold a credential that their start could not use.
	restorable map[*instance]struct{}
}

func newInstanceRegistry(a *agent) *instanceRegistry {
	r := &instanceRegistry{
		agent: a, hasInstances: make(chan struct{}), instances: map[schema.InstanceName]*instance{},
		pendingUpdates: map[schema.InstanceName]chan struct{}{}, restorable: map[*instance]struct{}{},
	}
	r.markHasInstances = sync.OnceFunc(func() { close(r.hasInstances) })
	return r
}

// getInstance returns nil if no source has name.
func (r *instanceRegistry) getInstance(name schema.InstanceName) *instance {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.instances[name]
}

// listInstances returns all instances in the order of their sources, and of their indexes there.
func (r *instanceRegistry) listInstances() []*instance {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.SortedFunc(maps.Values(r.instances), func(a, b *instance) int { return cmp.Compare(a.getOrder(), b.getOrder()) })
}

// A registryUpdate is a set of changes by one source. They become visible together, so that no caller of the
// Workload API gets the default SVID of a mixture of two configurations. It names each instance at most once.
type registryUpdate struct {
	registry *instanceRegistry
	source   sourceID
	upserts  []upsert
	removals []schema.InstanceName
}

type upsert struct {
	service   *config.Service
	index     uint32
	listeners *listenerSettings
}

// An instanceChange replaces previous with next. Either may be nil.
type instanceChange struct {
	name           schema.InstanceName
	previous, next *instance
}

func (r *instanceRegistry) newUpdate(source sourceID) *registryUpdate {
	return &registryUpdate{registry: r, source: source}
}

// Upsert adds the instance of service, or restarts it if its settings differ. Index orders it among those of the source.
// Its Workload API user and group and its ACME key are read in either case.
func (u *registryUpdate) Upsert(service config.Service, index uint32) {
	u.upserts = append(u.upserts, upsert{service: &service, index: index})
}

// Remove stops and releases the instance, if the source has it. Its files stay.
func (u *registryUpdate) Remove(name schema.InstanceName) { u.removals = append(u.removals, name) }

// Commit returns once the changed instances have started. They run until ctx is done. It fails, and
// changes nothing, only if a source with a lower ID has one of its upserts. Updates may commit concurrently.
func (u *registryUpdate) Commit(ctx context.Context) error {
	applyChanges, err := u.publish()
	if err == nil {
		applyChanges(ctx)
	}
	return err
}

// publish is the part of Commit that makes the instances visible. Its result stops and starts them.
func (u *registryUpdate) publish() (applyChanges func(context.Context), err error) {
	r, reads := u.registry, readListenerSettings(u.upserts)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := u.checkSource(); err != nil {
		return nil, err
	}
	for index := range u.upserts {
		service := u.upserts[index].service
		u.upserts[index].listeners = reads.buildSettings(service, r.instances[service.InstanceName()])
	}
	r.followLateReads(reads)
	return r.publishChanges(u.replaceInstances()), nil
}

// checkSource is called with the mutex of the registry.
func (u *registryUpdate) checkSource() error {
	for _, upsert := range u.upserts {
		if existing := u.registry.instances[upsert.service.InstanceName()]; existing != nil && existing.source < u.source {
			return fmt.Errorf("instance %s is in the agent's configuration", upsert.service.InstanceName())
		}
	}
	return nil
}

// replaceInstances returns the instances to stop and start, and those running ones that the listeners must read again.
// It is called with the mutex of the registry.
func (u *registryUpdate) replaceInstances() (changes []instanceChange, updated []*instance) {
	r := u.registry
	for _, name := range u.removals {
		if previous := r.instances[name]; previous != nil && previous.source == u.source {
			changes = append(changes, instanceChange{name: name, previous: previous})
		}
	}
	for _, upsert := range u.upserts {
		name := upsert.service.InstanceName()
		switch previous := r.instances[name]; {
		case previous == nil || previous.source != u.source || !reflect.DeepEqual(previous.service, upsert.service):
			changes = append(changes, instanceChange{name, previous, newInstance(r.agent, u.source, upsert)})
		case previous.index != upsert.index || !previous.listeners.Load().isEqual(upsert.listeners):
			previous.index = upsert.index
			previous.listeners.Store(upsert.listeners)
			updated = append(updated, previous)
		}
	}
	return changes, updated
}

// restartInstances replaces each of instances that is still in the registry with one of the same settings.
func (r *instanceRegistry) restartInstances(ctx context.Context, instances []*instance) {
	var changes []instanceChange
	r.mutex.Lock()
	for _, i := range instances {
		if name := i.service.InstanceName(); r.instances[name] == i {
			changes = append(changes, instanceChange{name, i, newInstance(r.agent, i.source, upsert{i.service, i.index, i.listeners.Load()})})
		}
	}
	applyChanges := r.publishChanges(changes, nil)
	r.mutex.Unlock()
	applyChanges(ctx)
}

// publishChanges makes changes visible, without a system call. The caller holds the mutex, and calls the result after releasing it.
func (r *instanceRegistry) publishChanges(changes []instanceChange, updated []*instance) (applyChanges func(context.Context)) {
	done, earlierUpdates := make(chan struct{}), map[chan struct{}]bool{}
	var workloads []workloadapi.Instance
	var formerWorkloads []schema.InstanceName
	publishListeners := func(name schema.InstanceName, i *instance) {
		if workload, isServed := i.describeWorkload(); isServed {
			workloads = append(workloads, workload)
		} else {
			formerWorkloads = append(formerWorkloads, name)
		}
		r.agent.acmeBindings.markChanged(name)
	}
	for _, change := range changes {
		if earlier := r.pendingUpdates[change.name]; earlier != nil {
			earlierUpdates[earlier] = true
		}
		r.pendingUpdates[change.name] = done
		if change.next == nil {
			delete(r.instances, change.name)
		} else {
			r.instances[change.name] = change.next
			r.markHasInstances()
		}
		if change.previous.hasListeners() || change.next.hasListeners() {
			publishListeners(change.name, change.next)
		}
	}
	for _, i := range updated {
		if i.hasListeners() {
			publishListeners(i.service.InstanceName(), i)
		}
	}
	r.agent.workloads.Update(workloads, formerWorkloads)
	return func(ctx context.Context) {
		for earlier := range earlierUpdates {
			<-earlier
		}
		// All stop before any starts, since a directory may pass from one instance to another.
		r.stopInstances(changes)
		r.startInstances(ctx, changes)
		r.finishChanges(changes, done)
	}
}

// stopInstances waits at most stopTimeout for running writes. A directory stays claimed until its write
// returns, so a successor there is unready meanwhile.
func (r *instanceRegistry) stopInstances(changes []instanceChange) {
	var closes sync.WaitGroup
	for _, change := range changes {
		if i := change.previous; i != nil {
			i.stop()
			if i.delivery != nil {
				closes.Go(i.delivery.close)
			}
		}
		r.agent.declareEndpoint(change)
	}
	if err := runWithTimeout(stopTimeout, closes.Wait); err != nil {
		r.agent.logger.Warn("a write of a stopped instance is still running", "error", err)
	}
}

// startInstances lets no instance write before all have read their former directories and claimed their new ones.
func (r *instanceRegistry) startInstances(ctx context.Context, changes []instanceChange) {
	var stores []*fileStore
	var reads sync.WaitGroup
	changes = slices.DeleteFunc(slices.Clone(changes), func(change instanceChange) bool { return change.next == nil })
	replacements := slices.DeleteFunc(slices.Clone(changes), func(change instanceChange) bool { return change.previous == nil })
	reads.Go(func() {
		runForEach(replacements, func(_ int, change instanceChange) { change.next.inheritCredential(change.previous) })
	})
	for _, change := range changes {
		if change.next.delivery != nil {
			stores = append(stores, change.next.delivery.store)
		}
	}
	claimDirectories(stores)
	reads.Wait()
	runForEach(changes, func(_ int, change instanceChange) { change.next.start(ctx, change.previous) })
}

func (r *instanceRegistry) finishChanges(changes []instanceChange, done chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, change := range changes {
		if r.pendingUpdates[change.name] == done {
			delete(r.pendingUpdates, change.name)
		}
		if i := change.next; i != nil && i.delivery != nil && i.getLifecycle() == awaitingCertificate {
			r.restorable[i] = struct{}{}
		}
	}
	if len(r.pendingUpdates) == 0 { // A map does not shrink.
		r.pendingUpdates = map[schema.InstanceName]chan struct{}{}
	}
	close(done)
}

// restoreCredentials restarts the instances whose files the client could not verify, once it has a longer epoch chain or a later
// bundle. Its state file may have been absent, damaged or old. It also restarts those whose files were read only after readTimeout.
func (r *instanceRegistry) restoreCredentials(ctx context.Context) {
	trust := r.agent.getTrustVersion()
	var outdated []*instance
	r.mutex.Lock()
	for i := range r.restorable {
		if i.getLifecycle() != awaitingCertificate {
			delete(r.restorable, i)
		} else if i.mayRestoreCredential(trust) {
			outdated = append(outdated, i)
		}
	}
	r.mutex.Unlock()
	if len(outdated) > 0 {
		r.restartInstances(ctx, outdated)
	}
}
