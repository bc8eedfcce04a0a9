package blocking

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/schema"
)

// versionScanInterval bounds how late an endpoint is registered again after a raise of the state version.
const versionScanInterval = 5 * time.Second

// An identityEndpoint is the address of an Identity, and what the log holds of it.
type identityEndpoint struct {
	mutex       sync.Mutex
	address     string
	isUnhealthy bool
	// isAddressManaged is false until an address is configured or set. Until then the endpoint is left alone.
	isAddressManaged bool
	// isAddressPending says that the log may not hold address. Revision counts the times that it was set.
	isAddressPending bool
	revision         uint64
	// limitingVersion, unless 0, is the state version of the latest request, which must be repeated under a later one.
	limitingVersion uint16
	// isDeregistered says that the latest request has removed the endpoint.
	isDeregistered bool
	// addressCommitTime is the boot time at which the latest request for address succeeded, and addressPosition covers that request.
	addressCommitTime time.Duration
	addressPosition   trust.Position
}

// An identitySet finds the identities whose endpoints must be registered again. Its members belong to the loop.
type identitySet struct {
	client   *Client
	liveness livenessState
	members  map[*Identity]struct{}
	// hasLimitingVersion is set once an identity has a limitingVersion.
	hasLimitingVersion atomic.Bool
}

func (s *identitySet) add(i *Identity) {
	if s.members == nil {
		s.members = map[*Identity]struct{}{}
		s.scanVersions()
	}
	s.members[i] = struct{}{}
	i.address, i.isAddressManaged, i.isAddressPending = i.config.Address, i.config.Address != "", i.config.Address != ""
}

func (s *identitySet) remove(i *Identity) { delete(s.members, i) }

func (s *identitySet) scanVersions() {
	s.client.core.Lifetime.After(versionScanInterval, s.scanVersions)
	if s.hasLimitingVersion.Load() {
		stateVersion := s.client.getStateVersion()
		s.repeatRequests(func(i *Identity) bool {
			isRaised := i.limitingVersion != 0 && stateVersion > i.limitingVersion
			if isRaised {
				i.limitingVersion = 0
			}
			return isRaised
		})
	}
}

// repeatRequests calls isDue with the mutex of each identity held.
func (s *identitySet) repeatRequests(isDue func(*Identity) bool) {
	for i := range s.members {
		i.markPendingIf(func() bool { return i.isAddressManaged && isDue(i) })
	}
}

// markPendingIf calls change with the mutex held. If that returns true, the address is sent again.
func (i *Identity) markPendingIf(change func() bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if change() {
		i.isAddressPending, i.revision = true, i.revision+1
		i.client.loop.Post(i.renewal.Interrupt)
	}
}

// getStateVersion runs on the loop. It also consults the resolver, whose head is recent even if the client makes no request.
func (c *Client) getStateVersion() uint16 {
	if resolver := c.core.Lookups.GetResolver(); resolver != nil {
		if status := resolver.Status(); status.TTL > 0 && status.Head.Seal.StateVersion > c.Head().Seal.StateVersion {
			c.core.Trust.ObserveHead(status.Head)
		}
	}
	return c.Head().Seal.StateVersion
}

// hasPendingWithdrawal ignores a withdrawal that the cluster has rejected.
func (s *identitySet) hasPendingWithdrawal() (isPending bool) {
	_ = s.client.RunOnLoop(func() { // A closed client withdraws nothing.
		for i := range s.members {
			i.mutex.Lock()
			isPending = isPending || i.needsWithdrawal() && submit.FindRejection(i.Err()) == nil
			i.mutex.Unlock()
		}
	})
	return isPending
}

// needsWithdrawal requires the mutex.
func (e *identityEndpoint) needsWithdrawal() bool {
	return e.isAddressPending && (e.address == "" || e.isUnhealthy)
}

// SetAddress makes the Identity register an IP:port, or withdraw the endpoint if address is empty.
func (i *Identity) SetAddress(address string) error { return i.setEndpoint(address, false) }

// SetUnhealthyAddress is SetAddress for an instance that must not be a member of its service.
func (i *Identity) SetUnhealthyAddress(address string) error { return i.setEndpoint(address, true) }

func (i *Identity) setEndpoint(address string, isUnhealthy bool) error {
	if err := validateEndpoint(i.config.Name, address); err != nil {
		return err
	}
	i.markPendingIf(func() bool {
		isChanged := address != i.address || isUnhealthy != i.isUnhealthy || !i.isAddressManaged
		i.address, i.isUnhealthy, i.isAddressManaged = address, isUnhealthy, true
		return isChanged
	})
	return nil
}

// startEndpointUpdate leaves a registration to the Issue of a renewal that is due. A withdrawal precedes that.
func (i *Identity) startEndpointUpdate(scope *sched.Scope, isRenewalDue bool, done func(error)) (isStarted bool) {
	i.mutex.Lock()
	isStarted = i.needsWithdrawal() || i.isAddressPending && !isRenewalDue
	i.mutex.Unlock()
	if isStarted {
		i.startIssue(scope, nil, func(_ *renewal.Certificate, err error) { done(err) })
	}
	return isStarted
}

// startIssue runs sendRequest on a goroutine.
func (i *Identity) startIssue(scope *sched.Scope, publicKeyInfo []byte, done func(*renewal.Certificate, error)) {
	remaining, _ := scope.GetRemainingTime()
	ctx, cancel := context.WithTimeout(i.client.lifetime, remaining)
	scope.OnCancel(func() {
		if !errors.Is(scope.Err(), context.DeadlineExceeded) {
			cancel()
		}
	})
	if !i.client.runInBackground(func() {
		defer cancel()
		certificate, err := i.sendRequest(ctx, publicKeyInfo)
		i.client.loop.Post(func() { done(certificate, err) })
	}) {
		done(nil, ErrClosed)
	}
}

// sendRequest sends the address, in an Issue unless publicKeyInfo is nil.
func (i *Identity) sendRequest(ctx context.Context, publicKeyInfo []byte) (certificate *renewal.Certificate, err error) {
	i.mutex.Lock()
	address, isUnhealthy, needsWithdrawal, revision := i.address, i.isUnhealthy, i.needsWithdrawal(), i.revision
	i.mutex.Unlock()
	// State version 1 has neither monitored nor unhealthy endpoints.
	limitingVersion, isDeregistered := uint16(0), false
	if address != "" && (isUnhealthy || i.client.config.SendHeartbeats) {
		limitingVersion, err = i.client.getLimitingVersion(ctx)
	}
	if isUnhealthy && limitingVersion == 1 {
		address, isDeregistered = "", true
	}
	switch {
	case err != nil:
	case needsWithdrawal:
		isDeregistered, err = i.withdrawEndpoint(ctx, address)
	case publicKeyInfo != nil:
		certificate, err = i.client.issueCertificate(ctx, i.config.Name, publicKeyInfo, address, i.getOptions(address, isUnhealthy), allowDuplicate)
	default:
		_, err = i.client.registerEndpoint(ctx, i.config.Name, address, i.getOptions(address, false), allowDuplicate)
	}
	if err != nil {
		return nil, err
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.addressCommitTime = sched.BootTime(); i.revision == revision {
		i.isAddressPending, i.limitingVersion, i.isDeregistered = false, limitingVersion, isDeregistered
		i.client.identities.hasLimitingVersion.CompareAndSwap(false, limitingVersion != 0)
		i.addressPosition = trust.GetPosition(i.client.Head())
	}
	if publicKeyInfo != nil && certificate == nil { // A withdrawal has overtaken the renewal.
		return nil, context.Canceled
	}
	return certificate, nil
}

func (i *Identity) getOptions(address string, isUnhealthy bool) schema.EndpointOptions {
	if address == "" {
		return schema.EndpointOptions{Aliases: i.config.Aliases}
	}
	return schema.EndpointOptions{IsUnhealthy: isUnhealthy, Ports: i.config.Ports, Aliases: i.config.Aliases}
}

// withdrawEndpoint registers address as unhealthy. It deregisters without one, and once the host has lost its grant.
func (i *Identity) withdrawEndpoint(ctx context.Context, address string) (isDeregistered bool, err error) {
	if address != "" {
		_, err = i.client.registerEndpoint(ctx, i.config.Name, address, i.getOptions(address, true), allowDuplicate)
		if rejected := submit.FindRejection(err); rejected == nil || rejected.Refusal.Code != schema.Unauthorized {
			return false, err
		}
	}
	_, err = i.client.Deregister(ctx, i.config.Name)
	return true, err
}
