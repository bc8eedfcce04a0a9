package client

import (
	"context"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/clienthook"
	"github.com/lomafreight/septet/internal/names"
)

func init() {
	clienthook.StartResolver = func(ctx context.Context, client any) (*names.Blocking, error) {
		return client.(*Client).startResolver(ctx)
	}
	clienthook.NewUpstream = func(ctx context.Context, client any, loop *sched.Loop) (clienthook.Upstream, error) {
		return client.(*Client).newUpstream(ctx, loop)
	}
}

// Upstream is the access of Septet's own relay to the replicas.
type Upstream = upstream

// NewUpstream returns an Upstream for loop.
func (c *Client) NewUpstream(ctx context.Context, loop *sched.Loop) (*Upstream, error) {
	created, err := c.newUpstream(ctx, loop)
	concrete, _ := created.(*upstream)
	return concrete, err
}
