package agent

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/lomafreight/septet/internal/agent/consul"
	"github.com/lomafreight/septet/internal/agent/grant"
	"github.com/lomafreight/septet/internal/base/httpserver"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
)

// minConsulTokenLength admits a UUID, which is the form of Consul's own.
const minConsulTokenLength = 32

func loadConsulToken(settings *config.Agent) (string, error) {
	if settings.ConsulListen == "" {
		return "", nil
	}
	text, err := config.ReadText(settings.ConsulTokenFile)
	token := strings.TrimSpace(text)
	if err == nil && (len(token) < minConsulTokenLength || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' })) {
		err = fmt.Errorf("%s:1: expected one word of at least %d ASCII characters, such as the output of `openssl rand -hex 32`", settings.ConsulTokenFile, minConsulTokenLength)
	}
	if err != nil {
		return "", fmt.Errorf("agent.consul_token_file: %w", err)
	}
	return token, nil
}

// openConsulRegistry declares the stored registrations, so it precedes MarkInstancesComplete.
func (a *agent) openConsulRegistry(ctx context.Context) (err error) {
	if a.host.Agent.ConsulListen == "" {
		return nil
	}
	nodeName, _ := os.Hostname()
	a.consulRegistry, err = consul.OpenRegistry(ctx, consul.RegistryConfig{
		Cluster: a.client, Directory: filepath.Join(a.host.StateDirectory, "consul"), Datacenter: a.host.Datacenter,
		NodeName: cmp.Or(nodeName, "localhost"), FindAddress: a.findOwnAddress, HasAddress: transport.IsLocalAddress, Logger: a.logger,
		HostKey: schema.PublicKeyOf(a.hostKey).String(), ReadHostName: a.readHostName,
	})
	return err
}

func (a *agent) readHostName(ctx context.Context) (string, error) {
	return blocking.Await(ctx, a.client, func(scope *sched.Scope, done func(string, error)) { grant.ReadHostName(a.client.Core(), scope, done) })
}

// findOwnAddress returns the source address of the route to a replica.
func (a *agent) findOwnAddress(ctx context.Context) (netip.Addr, error) {
	replicaAddress := a.host.Replicas[0]
	if chain := a.client.Chain(); chain != nil {
		replicaAddress = chain.Latest().Members[0].Address
	}
	return transport.FindSourceAddress(ctx, replicaAddress)
}

// serveConsul is the component that serves Consul's HTTP API.
func (a *agent) serveConsul(ctx context.Context) error {
	token, err := loadConsulToken(&a.host.Agent)
	if err != nil || a.consulRegistry == nil {
		return err
	}
	listener, err := net.Listen("tcp", a.host.Agent.ConsulListen)
	if err != nil {
		return fmt.Errorf("agent.consul_listen: %w", err)
	}
	catalog := consul.NewCatalog(ctx, consul.CatalogConfig{Datacenter: a.host.Datacenter, GetResolver: a.resolver.Load, StartMirror: a.startMirror})
	go a.consulRegistry.Run() // A hung state directory must not delay the agent's exit.
	go catalog.Run()
	if err := httpserver.ServeLongPolls(ctx, listener, consul.NewHandler(token, a.consulRegistry, catalog), a.logger); err != nil {
		return fmt.Errorf("agent.consul_listen: %w", err)
	}
	return nil
}

// startMirror uses a second client unless the agent's own holds all names.
func (a *agent) startMirror(ctx context.Context) (_ *names.Blocking, stop func(), err error) {
	if a.host.Agent.MirrorNames {
		return a.resolver.Load(), func() {}, nil
	}
	settings := *a.client.GetConfig()
	settings.MirrorNames = true
	mirror, err := blocking.NewWithRelaysOf(settings, a.client)
	if err != nil {
		return nil, nil, err
	}
	resolver, err := mirror.StartResolver(ctx)
	if err != nil {
		mirror.Close()
	}
	return resolver, mirror.Close, err
}
