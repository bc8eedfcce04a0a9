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
	ticker := time.NewTicker(restoreInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			a.observeRejections()
			return nil
		case <-ticker.C:
			a.observeRejections()
			if err := a.restoreCredentials(ctx); err != nil {
				return err
			}
			continue
		case <-a.configSource.ReloadSignals:
		}
		host, err := a.configSource.LoadHost()
		if err == nil {
			err = a.checkReloadable(*host)
		}
		if err != nil {
			a.logger.Error("cannot reload; keeping the previous configuration", "error", err)
			a.reloadErr.Store(&err)
			continue
		}
		if a.configSource.OnAccept != nil {
			a.configSource.OnAccept(host)
		}
		a.staleOverride.setEndTime(host.Agent.ServeStaleUntil, a.logger)
		a.markRetargetedInstances()
		if err := a.applyServices(ctx, host.Services); err != nil {
			return err
		}
		a.reloadErr.Store(nil)
		a.logger.Info("configuration reloaded", "instances", len(host.Services))
	}
}

// checkReloadable returns an error unless the agent can apply host without a restart.
func (a *agent) checkReloadable(host config.Host) error {
	var running []config.Service
	for _, i := range a.instanceSet.Load().indexByName() {
		running = append(running, *i.service)
	}
	services := host.Services
	host.Services, host.Agent.ServeStaleUntil = a.host.Services, a.host.Agent.ServeStaleUntil
	if !reflect.DeepEqual(&host, a.host) {
		return errors.New("a key outside [[service]] has changed, which needs a restart")
	}
	host.Services = services
	return CheckChangedServices(host, running)
}

// CheckChangedServices is CheckServices without those in accepted, so that one that is already unusable blocks no other change.
// It also compares each new directory with those of the unchanged services.
func CheckChangedServices(host config.Host, accepted []config.Service) error {
	services, acceptedByName := host.Services, indexServices(accepted)
	host.Services = slices.DeleteFunc(slices.Clone(host.Services), func(service config.Service) bool {
		return reflect.DeepEqual(acceptedByName[service.InstanceName()], service)
	})
	checkErr, timeoutErr := callWithTimeout(readTimeout, func() error { return CheckServices(&host) })
	if err := errors.Join(checkErr, timeoutErr); err != nil {
		return err
	}
	return errors.Join(checkNewDirectories(services, accepted)...)
}

func indexServices(services []config.Service) map[schema.InstanceName]config.Service {
	servicesByName := make(map[schema.InstanceName]config.Service, len(services))
	for _, service := range services {
		servicesByName[service.InstanceName()] = service
	}
	return servicesByName
}
