package blocking

import (
	"time"

	"github.com/lomafreight/septet/internal/host/reconcile"
	"github.com/lomafreight/septet/schema"
)

// This file serves instances that have an endpoint and no Identity. Their owner extends their leases.

// HoldInstance is Reconciler.Hold in the background.
func (c *Client) HoldInstance(name schema.InstanceName, owner reconcile.Owner) {
	c.Post(func() { c.core.Endpoints.Hold(name, owner) })
}

// SetEndpoint is Reconciler.SetEndpoint in the background.
func (c *Client) SetEndpoint(name schema.InstanceName, endpoint *reconcile.Endpoint) {
	c.Post(func() { c.core.Endpoints.SetEndpoint(name, endpoint) })
}

// RepeatEndpoint is SetEndpoint with a request in any case, which extends the lease.
func (c *Client) RepeatEndpoint(name schema.InstanceName, endpoint *reconcile.Endpoint) {
	c.Post(func() { c.core.Endpoints.RepeatEndpoint(name, endpoint) })
}

// GetLeaseLifetime returns the lifetime of the client's CRL, or 0 without one. Each change of certificate_lifetime logs a CRL that lasts so long.
func (c *Client) GetLeaseLifetime() time.Duration {
	if list := c.GetHeldRevocationList(); list != nil {
		return list.NextUpdate.Sub(list.ThisUpdate)
	}
	return 0
}
