package agent

import (
	"context"

	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/host/submit"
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
		i.setHealth(healthErr == nil)
	})
}

// getProbeCredential also reports whether waiting would yield no better credential: the cluster has rejected the request,
// or no renewal is due. In the second case only a wrong local clock can make the credential look expired.
func (i *instance) getProbeCredential() (_ *renewal.Credential, isFinal bool) {
	isRejected := submit.FindRejection(i.identity.Err()) != nil
	credential := i.identity.Credential()
	return credential, isRejected || !i.identity.IsRenewalPending(credential)
}

func (i *instance) setHealth(isHealthy bool) {
	setAddress := i.identity.SetUnhealthyAddress
	if isHealthy {
		setAddress = i.identity.SetAddress
	}
	if err := setAddress(i.service.Address); err != nil {
		i.getLogger().Error("cannot change the endpoint", "error", err)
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
