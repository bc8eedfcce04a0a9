package agent

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/agent/workloadapi"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

// maxConcurrentStarts bounds the instances whose stored credentials are read at once. It is above
// maxConcurrentDeliveries: on a cold cache every read waits behind the writes of the instances that
// have started, and an instance requests no certificate until then. See journal/cold-restart-tail.md.
const maxConcurrentStarts = 32

// stopTimeout bounds how long a reload waits for the writes of the instances that it stops.
const stopTimeout = 2 * time.Second

// An instanceSet holds the instances of one configuration, and what the listeners need of them. It is immutable.
type instanceSet struct {
	instances   []*instance
	workloads   []workloadapi.Instance
	bindingKeys map[schema.InstanceName][]byte
	// callers has the index of instances. An element is nil if the Workload API does not serve that instance.
	callers []*ownership
	// acmeServer, unless nil, has the certificate of the ACME listener.
	acmeServer *instance
	// replaced is closed when a reload has published the next set.
	replaced chan struct{}
}

// newInstanceSet reads users, groups and binding keys. An instance is unready if one of its own is unusable.
func newInstanceSet(instances []*instance) *instanceSet {
	s := &instanceSet{instances: instances, bindingKeys: map[schema.InstanceName][]byte{}, replaced: make(chan struct{})}
	s.callers = make([]*ownership, len(instances))
	for index, i := range instances {
		if i.isACMEServer() {
			s.acmeServer = i
		}
		err := errors.Join(s.addWorkload(index), s.addBindingKey(i.service))
		if err != nil {
			i.getLogger().Error("cannot apply a setting; correct it and reload the agent", "error", err)
		}
		i.mutex.Lock()
		i.settingsErr = err
		i.mutex.Unlock()
	}
	return s
}

func (s *instanceSet) addWorkload(index int) error {
	i := s.instances[index]
	if i.service.Workload == nil {
		return nil
	}
	caller, err := lookupCaller(i.service.Workload)
	if err != nil {
		return fmt.Errorf("service.workload: %w", err)
	}
	s.callers[index] = &caller
	s.workloads = append(s.workloads, workloadapi.Instance{Name: i.service.InstanceName(), UserID: caller.userID, GroupID: caller.groupID, GetState: i.getWorkloadState})
	return nil
}

// hasCommonCaller reports whether one caller of the Workload API can match the instances at both indexes.
func (s *instanceSet) hasCommonCaller(firstIndex, secondIndex int) bool {
	isOverlapping := func(firstID, secondID int) bool {
		return firstID == secondID || firstID == workloadapi.AnyID || secondID == workloadapi.AnyID
	}
	first, second := s.callers[firstIndex], s.callers[secondIndex]
	return first != nil && second != nil && isOverlapping(first.userID, second.userID) && isOverlapping(first.groupID, second.groupID)
}

func (s *instanceSet) addBindingKey(service *config.Service) error {
	if service.ACME == nil {
		return nil
	}
	key, err := service.ACME.LoadKey()
	if err != nil {
		return fmt.Errorf("service.acme.key_file: %w", err)
	}
	s.bindingKeys[service.InstanceName()] = key
	return nil
}

func (s *instanceSet) indexByName() map[schema.InstanceName]*instance {
	index := make(map[schema.InstanceName]*instance, len(s.instances))
	for _, i := range s.instances {
		index[i.service.InstanceName()] = i
	}
	return index
}

// hasSettings reports whether i, which may be nil, runs with exactly the settings of service.
func (i *instance) hasSettings(service *config.Service) bool {
	return i != nil && reflect.DeepEqual(i.service, service)
}

// needsRestart reports whether i must restart although its settings are unchanged.
func (i *instance) needsRestart(trust trustVersion) bool {
	return i.mayRestoreCredential(trust) || i.isRetargeted.Load()
}

// stopInstances waits at most stopTimeout for running writes. A directory stays reserved until its write
// returns, so a successor there is unready meanwhile.
func (a *agent) stopInstances(instances map[schema.InstanceName]*instance) {
	var closes sync.WaitGroup
	for _, i := range instances {
		i.stop()
		if i.delivery != nil {
			closes.Go(i.delivery.close)
		}
	}
	if _, err := callWithTimeout(stopTimeout, func() any { closes.Wait(); return nil }); err != nil {
		a.logger.Warn("a write of a stopped instance is still running", "error", err)
	}
}

// restoreCredentials restarts the instances whose files the client could not verify, once it has
// a longer epoch chain or a later bundle. Its state file may have been absent, damaged or old.
// It also restarts those whose files have been read only after readTimeout, or whose link check has ended after its reload.
func (a *agent) restoreCredentials(ctx context.Context) error {
	instances, trust := a.instanceSet.Load().instances, a.getTrustVersion()
	if !slices.ContainsFunc(instances, func(i *instance) bool { return i.needsRestart(trust) }) {
		return nil
	}
	services := make([]config.Service, len(instances))
	for index, i := range instances {
		services[index] = *i.service
	}
	return a.applyServices(ctx, services)
}

// applyServices publishes the set for services. An instance whose settings are unchanged keeps running, unless it needs a restart.
func (a *agent) applyServices(ctx context.Context, services []config.Service) error {
	previous, trust := a.instanceSet.Load(), a.getTrustVersion()
	outdated, instances := previous.indexByName(), make([]*instance, len(services))
	for index := range services {
		if name := services[index].InstanceName(); outdated[name].hasSettings(&services[index]) && !outdated[name].needsRestart(trust) {
			instances[index] = outdated[name]
			delete(outdated, name)
		}
	}
	a.directories.setServices(services)
	// All stop before any starts, since a directory may pass from one instance to another.
	a.stopInstances(outdated)
	// For the same reason, all read their former directories before any writes.
	var added []*instance
	var reads, starts errgroup.Group
	reads.SetLimit(maxConcurrentStarts)
	for index, service := range services {
		if instances[index] != nil {
			continue
		}
		// The instance has a copy of its settings, so that it retains no earlier configuration.
		i := &instance{agent: a, service: &service}
		i.inheritWorkloadState(outdated[service.InstanceName()], len(previous.instances) > 0)
		instances[index], added = i, append(added, i)
		if predecessor := outdated[service.InstanceName()]; predecessor != nil {
			reads.Go(func() error { i.inheritCredential(predecessor); return nil })
		}
	}
	_ = reads.Wait()
	starts.SetLimit(maxConcurrentStarts)
	for _, i := range added {
		service := i.service
		wasPending := a.withdrawals.cancelWithdrawal(service.InstanceName())
		if wasPending && service.Address == "" {
			a.withdrawals.startWithdrawal(ctx, service.InstanceName(), false)
		}
		starts.Go(func() error {
			if err := i.start(ctx, outdated[service.InstanceName()]); err != nil {
				return fmt.Errorf("instance %s: %w", service.InstanceName(), err)
			}
			return nil
		})
	}
	if err := starts.Wait(); err != nil {
		return err
	}
	a.instanceSet.Store(newInstanceSet(instances))
	close(previous.replaced)
	for _, i := range instances {
		i.scheduleDelivery() // A CRL may have arrived before the instance was in the set.
		name := i.service.InstanceName()
		if earlier := outdated[name]; earlier != nil && earlier.service.Address != "" && i.service.Address == "" {
			a.withdrawals.startWithdrawal(ctx, name, false)
		}
		delete(outdated, name)
	}
	for name := range outdated {
		a.withdrawals.startWithdrawal(ctx, name, true)
	}
	a.withdrawals.waitForSave()
	return nil
}
