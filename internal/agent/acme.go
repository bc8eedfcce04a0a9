package agent

import (
	"context"
	"crypto"
	"crypto/tls"
	"fmt"
	"net"
	"path/filepath"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/acme"
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/httpserver"
	"github.com/lomafreight/septet/schema"
)

// serveACME issues certificates for the instances that have a binding key. The agent's own
// certificate for such an instance keeps its lease and endpoint between the client's renewals.
func (a *agent) serveACME(ctx context.Context) error {
	if a.host.Agent.ACMEListen == "" {
		return nil
	}
	settings := acme.Config{BindingKeys: map[schema.InstanceName][]byte{}, Issue: a.issueForKey, Logger: a.logger}
	for _, i := range a.instances {
		if i.service.ACME == nil {
			continue
		}
		key, err := i.service.ACME.LoadKey()
		if err != nil {
			i.reportUnusableSetting("acme.key_file", err)
			continue
		}
		settings.BindingKeys[i.service.InstanceName()] = key
	}
	var err error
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
	settings.Genesis = a.client.Chain().Genesis()
	handler, err := acme.NewServer(ctx, settings)
	if err != nil {
		return err
	}
	if index := a.host.FindACMEServerInstance(); index >= 0 {
		// An ACME client has no certificate yet. Its requests are signed instead.
		listener = tls.NewListener(listener, &tls.Config{GetCertificate: a.instances[index].identity.ServerTLSConfig().GetCertificate})
	}
	if err := httpserver.Serve(ctx, listener, handler, a.logger); err != nil {
		return fmt.Errorf("agent.acme_listen: %w", err)
	}
	return nil
}

func (a *agent) issueForKey(ctx context.Context, name schema.InstanceName, publicKey crypto.PublicKey) (*client.Certificate, error) {
	return a.client.Issue(ctx, client.IssueRequest{Name: name, PublicKey: publicKey})
}
