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
	clienthook.CopyRelays = func(client, source any) {
		client.(*Client).relays.remembered.Store(source.(*Client).relays.remembered.Load())
	}
	clienthook.NewUpstream = func(ctx context.Context, client any, loop *sched.Loop) (clienthook.Upstream, error) {
		return client.(*Client).newUpstream(ctx, loop)
	}
}
