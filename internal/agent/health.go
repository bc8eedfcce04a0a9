package agent

import (
	"context"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/names"
)

// followHealthCheck keeps the endpoint in its service while the check passes.
func (i *instance) followHealthCheck(ctx context.Context) {
	runHealthCheck(ctx, i.service.Health, i.getProbeCredential, func() bool { return i.mayBeMember(ctx) }, func(healthErr error) {
		if healthErr == nil {
			i.getLogger().Info("health check passed; registering the endpoint", "address", i.service.Address)
		} else {
			i.getLogger().Warn("health check failed; withdrawing the endpoint", "error", healthErr)
		}
		i.mutex.Lock()
		i.healthErr = healthErr
		i.mutex.Unlock()
		i.healthMutex.Lock()
		defer i.healthMutex.Unlock()
		i.setHealth(healthErr == nil)
	})
}

// getProbeCredential also reports whether waiting would yield no better credential: the cluster has rejected the request,
// or no renewal is due. In the second case only a wrong local clock can make the credential look expired.
func (i *instance) getProbeCredential() (_ *client.Credential, isFinal bool) {
	isRejected := client.FindRejection(i.identity.Err()) != nil
	credential := i.identity.Credential()
	return credential, isRejected || !i.identity.IsRenewalPending(credential)
}

// setHealth changes the endpoint. The caller holds healthMutex.
func (i *instance) setHealth(isHealthy bool) {
	setAddress := i.identity.SetUnhealthyAddress
	if isHealthy {
		setAddress = i.identity.SetAddress
	}
	i.hasHealthResult = true
	if err := setAddress(i.service.Address); err != nil {
		i.getLogger().Error("cannot change the endpoint", "error", err)
	}
}

// withdrawUncheckedEndpoints runs before the host's down mark is cleared, which would otherwise restore each
// endpoint with the health that it had before the agent started.
func (a *agent) withdrawUncheckedEndpoints(ctx context.Context) {
	select {
	case <-a.withdrawals.isComplete:
	case <-ctx.Done():
	}
	for _, i := range a.instances.listInstances() {
		i.healthMutex.Lock()
		if i.service.Health != nil && !i.hasHealthResult && i.getLifecycle().isRunning() {
			i.setHealth(false)
		}
		i.healthMutex.Unlock()
	}
}

// mayBeMember reports false if a fresh lookup of the service lacks the instance.
func (i *instance) mayBeMember(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, i.service.Health.Interval.Duration)
	defer cancel()
	select {
	case <-i.agent.resolverStarted:
	case <-ctx.Done():
		return true
	}
	answer, err := i.agent.resolver.Load().ResolveOnce(ctx, names.Query{Service: i.service.Name, Instance: i.service.Instance})
	return err != nil || len(answer.Endpoints) > 0
}
