package instances

import (
	"context"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/agent/grant"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/schema"
)

const (
	// GrantInterval is the time between two reads of the grant.
	GrantInterval = 2 * time.Second
	grantTimeout  = 30 * time.Second
)

// A Grant is the host's proven grant. It is immutable.
type Grant struct {
	schema.Grant
	// ReadAt precedes the read, so the Grant reflects every change that had committed by then.
	ReadAt   time.Time
	networks []netip.Prefix
}

// NewGrant parses grant.
func NewGrant(grant schema.Grant, readAt time.Time) *Grant {
	parsed := &Grant{Grant: grant, ReadAt: readAt}
	for _, network := range grant.Networks {
		if prefix, err := netip.ParsePrefix(network); err == nil {
			parsed.networks = append(parsed.networks, prefix)
		}
	}
	return parsed
}

// CheckService returns an error unless the grant covers service.
func (g *Grant) CheckService(service string) error {
	if !schema.MatchesService(g.Services, service) {
		return fmt.Errorf("service %s is outside the controller's grant", service)
	}
	return nil
}

// CheckIssuer returns an error unless the grant covers kind.
func (g *Grant) CheckIssuer(kind schema.IssuerKind) error {
	if !g.AllowsIssuer(kind) {
		return fmt.Errorf("issuer %s is outside the controller's grant", kind)
	}
	return nil
}

// CheckExtraNames returns an error unless the grant covers each of names, and none is in domain.
func (g *Grant) CheckExtraNames(names []string, domain string) error {
	for _, name := range names {
		if schema.IsUnderSuffix(name, domain) || !schema.JoinPermittedNames(g.ListExtraSubtrees()).Permits(name) {
			return fmt.Errorf("extra name %s is outside the controller's grant", name)
		}
	}
	return nil
}

// CheckAddress returns an error unless the grant covers address.
func (g *Grant) CheckAddress(address netip.Addr) error {
	if !slices.ContainsFunc(g.networks, func(network netip.Prefix) bool { return network.Contains(address) }) {
		return fmt.Errorf("address %s is outside the networks of the controller's grant", address)
	}
	return nil
}

// GetGrant returns the latest grant that was read. It is nil before WaitUntilReady has succeeded.
func (r *Registry) GetGrant() *Grant { return r.grant.Load() }

// GrantChanges receives a value after a Grant with other contents has replaced the first.
func (r *Registry) GrantChanges() <-chan struct{} { return r.grantChanges }

func (r *Registry) pollGrant(ctx context.Context) {
	if !r.config.HasQuorum() { // A lying replica could then choose the head.
		return
	}
	call, cancel := context.WithTimeout(ctx, grantTimeout)
	defer cancel()
	readAt := time.Now()
	granted, err := blocking.Await(call, r.client, r.readGrant)
	if err != nil {
		if ctx.Err() == nil {
			r.config.Logger.Error("cannot read the controller's grant", "error", err)
		}
		return
	}
	if previous := r.grant.Swap(NewGrant(*granted, readAt)); previous != nil && !reflect.DeepEqual(&previous.Grant, granted) {
		r.config.Logger.Info("the controller's grant has changed", "services", granted.Services, "networks", granted.Networks, "max_instances", granted.MaxInstances)
		select {
		case r.grantChanges <- struct{}{}:
		default:
		}
	}
}

func (r *Registry) readGrant(scope *sched.Scope, done func(*schema.Grant, error)) {
	grant.Read(r.client.Core(), scope, done)
}
