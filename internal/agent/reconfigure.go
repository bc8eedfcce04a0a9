package agent

import (
	"context"
	"errors"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

// restoreInterval is how often the agent checks whether it can verify more of the stored credentials.
const restoreInterval = time.Second

// A ConfigSource supplies the configurations that follow the first. The zero value supplies none.
type ConfigSource struct {
	// LoadHost is called after each signal on ReloadSignals.
	ReloadSignals <-chan os.Signal
	LoadHost      func() (*config.Host, error)
	// OnAccept, unless nil, receives each configuration that replaces the previous one.
	OnAccept func(*config.Host)
}

// followConfigSource is the component that applies each new configuration entirely or not at all.
// See journal/agent-reload.md.
func (a *agent) followConfigSource(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-a.configSource.ReloadSignals:
		}
		err := a.reloadConfiguration(ctx)
		a.reloadProblem.err.Store(&err)
		instances := a.instances.listInstances()
		for _, i := range instances {
			i.scheduleFileCheck(true)
		}
		if err != nil {
			a.logger.Error("cannot reload; keeping the previous configuration", "error", err)
		} else {
			a.logger.Info("configuration reloaded", "instances", len(instances))
		}
	}
}

func (a *agent) reloadConfiguration(ctx context.Context) error {
	host, err := a.configSource.LoadHost()
	if err != nil {
		return err
	}
	if err := a.checkReloadable(*host); err != nil {
		return err
	}
	applyChanges, err := a.publishConfiguration(host)
	if err != nil {
		return err
	}
	applyChanges(ctx)
	a.staleOverride.setEndTime(host.Agent.ServeStaleUntil, a.logger)
	if a.configSource.OnAccept != nil {
		a.configSource.OnAccept(host)
	}
	return nil
}

// publishConfiguration publishes the settings that can be reloaded, apart from serve_stale_until. Its result stops and starts the instances.
func (a *agent) publishConfiguration(host *config.Host) (applyChanges func(context.Context), err error) {
	if len(host.Claims) > 0 { // The first claim must not wait for the CRL.
		a.instances.markHasInstances()
	}
	a.updateClaimRules(host.Claims)
	return a.buildServiceUpdate(host.Services).publish()
}

// buildServiceUpdate returns the update that makes services the instances of configurationSource.
func (a *agent) buildServiceUpdate(services []config.Service) *registryUpdate {
	update, isListed := a.instances.newUpdate(configurationSource), make(map[schema.InstanceName]bool, len(services))
	for index, service := range services {
		update.Upsert(service, uint32(index))
		isListed[service.InstanceName()] = true
	}
	for _, service := range a.listConfiguredServices() {
		if !isListed[service.InstanceName()] {
			update.Remove(service.InstanceName())
		}
	}
	return update
}

func (a *agent) listConfiguredServices() (services []config.Service) {
	for _, i := range a.instances.listInstances() {
		if i.source == configurationSource {
			services = append(services, *i.service)
		}
	}
	return services
}

// restoreCredentials is the component that adopts the stored credentials which a start could not use.
func (a *agent) restoreCredentials(ctx context.Context) error {
	repeatUntilDone(ctx, restoreInterval, func() { a.instances.restoreCredentials(ctx) })
	return nil
}

// checkReloadable returns an error unless the agent can apply host without a restart.
func (a *agent) checkReloadable(host config.Host) error {
	if err := checkNewClaimRules(host.Claims, a.claimRules.getRules()); err != nil {
		return err
	}
	services := host.Services
	host.Services, host.Claims, host.Agent.ServeStaleUntil = a.host.Services, a.host.Claims, a.host.Agent.ServeStaleUntil
	if !reflect.DeepEqual(&host, a.host) {
		return errors.New("a key outside [[service]] and [[claim]] has changed, which needs a restart")
	}
	host.Services = services
	return CheckChangedServices(host, a.listConfiguredServices())
}

// CheckChangedServices is CheckServices without those in accepted, so that one that is already unusable blocks no other change.
// It also compares each new directory with those of the unchanged services.
func CheckChangedServices(host config.Host, accepted []config.Service) error {
	acceptedByName := indexServices(accepted)
	changed := slices.DeleteFunc(slices.Clone(host.Services), func(service config.Service) bool {
		return reflect.DeepEqual(acceptedByName[service.InstanceName()], service)
	})
	return errors.Join(checkEachService(changed), errors.Join(checkNewDirectories(host.Services, accepted)...))
}

func indexServices(services []config.Service) map[schema.InstanceName]config.Service {
	servicesByName := make(map[schema.InstanceName]config.Service, len(services))
	for _, service := range services {
		servicesByName[service.InstanceName()] = service
	}
	return servicesByName
}
