package agent

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"github.com/lomafreight/septet/internal/agent/acme"
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/httpserver"
	"github.com/lomafreight/septet/schema"
)

// accountRetryDelay separates the attempts to load an instance's ACME accounts.
const accountRetryDelay = 2 * time.Second

// serveACME issues certificates for the instances that have a binding key. The agent's own
// certificate for such an instance keeps its lease and endpoint between the client's renewals.
func (a *agent) serveACME(ctx context.Context) error {
	if a.host.Agent.ACMEListen == "" {
		return nil
	}
	listener, err := net.Listen("tcp", a.host.Agent.ACMEListen)
	if err != nil {
		return fmt.Errorf("agent.acme_listen: %w", err)
	}
	defer listener.Close()
	// The domain is in the genesis, so on the very first start connections wait for a replica's answer.
	select {
	case <-a.resolverStarted:
	case <-ctx.Done():
		return nil
	}
	set := a.instanceSet.Load()
	handler := acme.NewServer(ctx, acme.Config{
		Genesis: a.client.Chain().Genesis(), Issue: a.client.Issue, ListAliases: a.listAliases, Logger: a.logger,
		OpenAccountDirectory: func() (disk.FS, error) { return disk.MakeDirectory(filepath.Join(a.host.StateDirectory, "acme")) },
	})
	a.applyBindingKeys(handler, set)
	go a.updateBindingKeys(ctx, handler, set)
	if set.acmeServer != nil {
		// An ACME client has no certificate yet. Its requests are signed instead.
		listener = tls.NewListener(listener, &tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			return a.instanceSet.Load().acmeServer.identity.ServerTLSConfig().GetCertificate(hello)
		}})
	}
	if err := httpserver.Serve(ctx, listener, handler, a.logger); err != nil {
		return fmt.Errorf("agent.acme_listen: %w", err)
	}
	return nil
}

// updateBindingKeys gives server the keys of each successor of set, and repeats a failure, until ctx is done.
func (a *agent) updateBindingKeys(ctx context.Context, server *acme.Server, set *instanceSet) {
	for {
		var retry <-chan time.Time
		if len(*a.acmeErrors.Load()) > 0 {
			retry = time.After(accountRetryDelay)
		}
		select {
		case <-ctx.Done():
			return
		case <-set.replaced:
		case <-retry:
		}
		set = a.instanceSet.Load()
		a.applyBindingKeys(server, set)
	}
}

func (a *agent) applyBindingKeys(server *acme.Server, set *instanceSet) {
	problems := server.SetBindingKeys(set.bindingKeys)
	previous := a.acmeErrors.Swap(&problems)
	for name, err := range problems {
		if previous == nil || (*previous)[name] == nil {
			a.logger.Error("cannot serve an instance over ACME", "instance", name.String(), "error", err)
		}
	}
}

func (a *agent) listAliases(name schema.InstanceName) []string {
	for _, i := range a.instanceSet.Load().instances {
		if i.service.InstanceName() == name {
			return i.service.Aliases
		}
	}
	return nil
}
