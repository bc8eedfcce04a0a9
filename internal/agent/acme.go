package agent

import (
	"context"
	"crypto"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"

	"golang.org/x/net/netutil"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/acme"
	"github.com/lomafreight/septet/internal/disk"
	"github.com/lomafreight/septet/schema"
)

const maxACMEConnections = 512

// serveACME issues certificates for the instances that have a binding key. The agent's own
// certificate for such an instance keeps its lease and endpoint between the client's renewals.
func (a *agent) serveACME(ctx context.Context) error {
	if a.host.Agent.ACMEListen == "" {
		return nil
	}
	settings := acme.Config{BindingKeys: map[schema.InstanceName][]byte{}, Issue: a.issueForKey, Logger: a.logger}
	var err error
	for _, service := range a.host.Services {
		if service.ACME != nil {
			if settings.BindingKeys[service.InstanceName()], err = service.ACME.LoadKey(); err != nil {
				return fmt.Errorf("instance %s: service.acme.key_file: %w", service.InstanceName(), err)
			}
		}
	}
	if settings.AccountDirectory, err = disk.MakeDirectory(filepath.Join(a.host.StateDirectory, "acme")); err != nil {
		return err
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
	settings.Domain = a.client.Chain().Genesis().Domain
	handler, err := acme.NewServer(ctx, settings)
	if err != nil {
		return err
	}
	listener = netutil.LimitListener(listener, maxACMEConnections)
	if index := a.host.FindACMEServerInstance(); index >= 0 {
		// An ACME client has no certificate yet. Its requests are signed instead.
		listener = tls.NewListener(listener, &tls.Config{GetCertificate: a.instances[index].identity.ServerTLSConfig().GetCertificate})
	}
	if err := a.serveHTTP(ctx, listener, handler); err != nil {
		return fmt.Errorf("agent.acme_listen: %w", err)
	}
	return nil
}

func (a *agent) issueForKey(ctx context.Context, name schema.InstanceName, publicKey crypto.PublicKey) (*client.Certificate, error) {
	return a.client.Issue(ctx, client.IssueRequest{Name: name, PublicKey: publicKey})
}

// serveHTTP serves handler until ctx is done.
func (a *agent) serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{
		Handler: handler, ReadTimeout: httpTimeout, WriteTimeout: httpTimeout, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(a.logger.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
