package blocking

import (
	"context"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/reconcile"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

// NewSuccessor is New for a process that adopts the registrations of the last one with the label process on its host,
// so that they outlast a restart, a reboot or a move. It must call MarkInstancesComplete.
func NewSuccessor(config Config, process string) (*Client, error) {
	return newClient(config, options{process: process})
}

// MarkInstancesComplete says that each instance of the process has an Identity. Any other that its predecessor has held is released.
func (c *Client) MarkInstancesComplete() { c.Post(c.core.Endpoints.MarkComplete) }

// SetAwaitsClaims says whether instances of the predecessor may still be declared after MarkInstancesComplete.
func (c *Client) SetAwaitsClaims(awaitsClaims bool) {
	c.Post(func() { c.core.Endpoints.SetAwaitsClaims(awaitsClaims) })
}

// SetAwaitedInstances is SetAwaitsClaims for only the given names. The caller must not change them afterwards.
func (c *Client) SetAwaitedInstances(names map[schema.InstanceName]bool) {
	c.Post(func() { c.core.Endpoints.SetAwaitedInstances(names) })
}

// CheckInherited reports whether the predecessor has left name, and this process has not declared it. It waits for the listing.
func (c *Client) CheckInherited(ctx context.Context, name schema.InstanceName) (bool, error) {
	return Await(ctx, c, func(scope *sched.Scope, done func(bool, error)) { c.core.Endpoints.CheckInherited(scope, name, done) })
}

// AwaitRelease follows RemoveInstance, and calls done on the loop once that release is no longer pending.
func (c *Client) AwaitRelease(name schema.InstanceName, done func()) {
	c.Post(func() { c.core.Endpoints.AwaitRelease(name, done) })
}

// RemoveInstance withdraws the endpoint of an instance whose Identity is closed, and releases it, both in the background.
func (c *Client) RemoveInstance(name schema.InstanceName) {
	c.Post(func() { c.core.Endpoints.Release(name) })
}

// RemoveEndpoint is RemoveInstance without the release.
func (c *Client) RemoveEndpoint(name schema.InstanceName) {
	c.Post(func() { c.core.Endpoints.SetEndpoint(name, nil) })
}

// AnnounceEndpoint precedes the Identity of an instance whose health is not known yet. Its endpoint stays as the
// predecessor has left it until the Identity gets an address, unless that process is marked down.
func (c *Client) AnnounceEndpoint(name schema.InstanceName, address string, options schema.EndpointOptions) {
	c.Post(func() { c.core.Endpoints.SetUndecided(name, &reconcile.Endpoint{Address: address, Options: options}) })
}

// ChangeInstance commits a Register, a Deregister or a Release as the host, and does not validate it. Its errors are Submit's.
func (c *Client) ChangeInstance(ctx context.Context, operation schema.Operation) (*schema.Receipt, error) {
	return getReceipt(Await(ctx, c, func(scope *sched.Scope, done func(*submit.Result, error)) {
		c.core.ChangeInstance(scope, operation, done)
	}))
}
