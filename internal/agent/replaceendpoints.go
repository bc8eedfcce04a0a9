package agent

import (
	"reflect"
	"slices"
	"sync"

	"github.com/lomafreight/septet/internal/config"
)

// ReplaceEndpoints returns a copy of host in which each instance that services also lists has the endpoint and the health check from there,
// unless a changed setting of that instance fails CheckServices.
func ReplaceEndpoints(host config.Host, services []config.Service) *config.Host {
	sourcesByName := indexServices(selectUsableChanges(services, host.Services))
	host.Services = slices.Clone(host.Services)
	for index := range host.Services {
		target := &host.Services[index]
		if source, isListed := sourcesByName[target.InstanceName()]; isListed {
			target.Address, target.Ports, target.Aliases, target.Health = source.Address, source.Ports, source.Aliases, source.Health
			target.Tags, target.Metadata = source.Tags, source.Metadata
		}
	}
	return &host
}

// selectUsableChanges returns the services that differ from those in accepted, and whose change adds no problem.
// The checks are concurrent, so that their timeouts do not accumulate.
func selectUsableChanges(services, accepted []config.Service) (selected []config.Service) {
	acceptedByName := indexServices(accepted)
	isUsable := make([]bool, len(services))
	var checks sync.WaitGroup
	for index, service := range services {
		previous := acceptedByName[service.InstanceName()]
		if reflect.DeepEqual(service, previous) {
			continue
		}
		checks.Go(func() {
			isUsable[index], _ = callWithTimeout(readTimeout, func() bool { return !hasNewProblem(service, previous) })
		})
	}
	conflicts := checkNewDirectories(services, accepted)
	checks.Wait()
	for index, service := range services {
		if isUsable[index] && conflicts[index] == nil {
			selected = append(selected, service)
		}
	}
	return selected
}

// hasNewProblem reports whether checkService finds a problem in service that it does not find in previous.
// It does not check an unchanged table, whose file system may hang.
func hasNewProblem(service, previous config.Service) bool {
	if reflect.DeepEqual(service.Files, previous.Files) {
		service.Files, previous.Files = nil, nil
	}
	if reflect.DeepEqual(service.Workload, previous.Workload) {
		service.Workload, previous.Workload = nil, nil
	}
	if reflect.DeepEqual(service.ACME, previous.ACME) {
		service.ACME, previous.ACME = nil, nil
	}
	return slices.ContainsFunc(checkService(service), func(problem error) bool {
		return !slices.ContainsFunc(checkService(previous), func(known error) bool { return known.Error() == problem.Error() })
	})
}
