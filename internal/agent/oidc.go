package agent

import (
	"context"
	"fmt"
	"net"

	"github.com/lomafreight/septet/internal/agent/jwt"
	"github.com/lomafreight/septet/internal/base/httpserver"
	"github.com/lomafreight/septet/verify"
)

// serveOIDC publishes the JWT keys of the latest bundle that a replica has supplied. That of the state file may have a retired key.
func (a *agent) serveOIDC(ctx context.Context) error {
	if a.host.Agent.OIDCListen == "" {
		return nil
	}
	listener, err := net.Listen("tcp", a.host.Agent.OIDCListen)
	if err != nil {
		return fmt.Errorf("agent.oidc_listen: %w", err)
	}
	go a.client.WatchListState(ctx, func() {}) // An agent without instances would fetch no bundle.
	handler := jwt.NewDiscoveryHandler(func() *verify.Bundle {
		if list := a.client.GetHeldRevocationList(); list != nil && list.Receipt != nil && !a.client.IsConfirmingList() {
			return list.Bundle
		}
		return nil
	})
	if err := httpserver.Serve(ctx, listener, handler, a.logger); err != nil {
		return fmt.Errorf("agent.oidc_listen: %w", err)
	}
	return nil
}
