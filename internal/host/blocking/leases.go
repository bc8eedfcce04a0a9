package blocking

import (
	"github.com/lomafreight/septet/internal/host/reconcile"
	"github.com/lomafreight/septet/schema"
)

// This file serves instances that have an endpoint and no Identity. The Reconciler extends their leases.

// HoldInstance is Reconciler.Hold in the background.
func (c *Client) HoldInstance(name schema.InstanceName, owner reconcile.Owner) {
	c.Post(func() { c.core.Endpoints.Hold(name, owner) })
}

// SetEndpoint is Reconciler.SetEndpoint in the background.
func (c *Client) SetEndpoint(name schema.InstanceName, endpoint *reconcile.Endpoint) {
	c.Post(func() { c.core.Endpoints.SetEndpoint(name, endpoint) })
}
