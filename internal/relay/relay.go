// Package relay runs a names.Relay as a process: on a real event loop and network, with its status
// listener.
//
// Invariants: it signs nothing that a resolver relies on, so it can delay an answer and cannot change
// one. It serves names only to a key that a replica has admitted within admissionLifetime. It stores
// nothing but the epoch chain, and source addresses take turns on its loop, its link and its key checks.
// When it admits a new key of a host, it checks the previous key again, so a rotation gains no further share.
package relay

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
)

// firstContactTimeout is how often a relay without an epoch chain logs why it has none.
const firstContactTimeout = 10 * time.Second

const stateFileCheckInterval = time.Second

// Config configures Run. Every field but Advertise, StatusListen and AlterReply is required.
type Config struct {
	// Client is that of an enrolled host.
	Client blocking.Config
	// Listen serves resolvers, and StatusListen the health endpoints and the metrics over HTTP.
	Listen, StatusListen string
	// Advertise is the address that a granted relay registers. The default is that of the listener.
	Advertise netip.AddrPort
	Logger    *slog.Logger
	// AlterReply lets a fault test modify the payload of each sync reply.
	AlterReply func(payload []byte)
}

// A process is one running relay.
type process struct {
	config       Config
	client       *blocking.Client
	loop         *sched.Loop
	registration *registration
	// service is nil until a replica or the state file has supplied the epoch chain.
	service atomic.Pointer[service]
}

// A service is the part of a process that needs the epoch chain.
type service struct {
	*process
	// ctx ends when the relay stops.
	ctx       context.Context
	names     *names.Relay
	admission *admission
	server    *transport.Server
}

// Run runs a relay until ctx is done. It fails only for a local cause, such as a port in use.
func Run(ctx context.Context, config Config) error {
	config.Client.Logger, config.Client.SendHeartbeats = config.Logger, true
	cluster, err := blocking.New(config.Client)
	if err != nil {
		return err
	}
	defer cluster.Close()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", config.Listen)
	if err != nil {
		return fmt.Errorf("listen for resolvers: %w", err)
	}
	defer listener.Close()

	p := &process{config: config, client: cluster, loop: cluster.GetLoop()}
	p.registration = &registration{
		client: cluster, logger: config.Logger, findAddress: p.findAddress,
		advertised: cmp.Or(config.Advertise, netip.MustParseAddrPort(listener.Addr().String())),
	}
	config.Logger.Info("relay started", "listen", config.Listen, "status", config.StatusListen)
	defer config.Logger.Info("relay stopped")
	group, ctx := errgroup.WithContext(ctx)
	// The relay serves until it has withdrawn its endpoint.
	servingCtx, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(servingCtx, cluster.Close) // stops the loop
	group.Go(func() error {
		defer stopServing()
		p.registration.maintainEndpoint(ctx)
		return nil
	})
	group.Go(func() error { return cluster.MaintainEnrolment(ctx) })
	go p.maintainStateFile(ctx) // outside the group, since a hung volume must not delay the exit
	group.Go(func() error { return p.serveStatus(ctx) })
	group.Go(func() error { return p.serveNames(servingCtx, listener) })
	return group.Wait()
}

// maintainStateFile writes the state file again whenever it is absent. A restart needs it once the configured replicas have moved.
func (p *process) maintainStateFile(ctx context.Context) {
	ticker := time.NewTicker(stateFileCheckInterval)
	defer ticker.Stop()
	for path := p.config.Client.StateFile; path != ""; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && p.client.Chain() != nil {
			_ = p.client.RewriteStateFile() // A relay works without the file.
		}
	}
}

func (p *process) findAddress(name schema.InstanceName) (string, error) {
	s := p.service.Load()
	if s == nil {
		return "", names.ErrNotFresh
	}
	return s.names.FindAddress(name)
}

func (p *process) serveNames(ctx context.Context, listener net.Listener) (err error) {
	p.awaitChain(ctx)
	if ctx.Err() != nil || p.client.RunOnLoop(func() { err = p.startService(ctx, listener) }) != nil || err != nil {
		return err
	}
	<-ctx.Done()
	return p.service.Load().server.Close()
}

// startService runs on the loop, so no session sees the service before it is complete.
func (p *process) startService(ctx context.Context, listener net.Listener) (err error) {
	upstream := p.client.Core().NewUpstream()
	s := &service{process: p, ctx: ctx}
	s.admission = newAdmission(p.loop, newKeyCheck(upstream, func() *schema.Head { return s.names.Status().Head }))
	s.names, err = names.NewRelay(p.loop, upstream, rand.Reader, func() bool { return s.server.IsCongested() }, func(names.Hedge) bool {
		return s.server.DeclinesHedge(transport.Hedge{IsSync: true})
	})
	if err != nil {
		return err
	}
	p.client.Core().Trust.Losses.Subscribe(func(loss trust.Loss) { s.names.DropHead(loss.ContainsHead) })
	// Resolvers do not authenticate a relay, so its TLS key is not the host key and is not stored.
	_, tlsKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return err
	}
	s.server, err = transport.Serve(listener, transport.Config{
		Genesis: p.config.Client.GenesisHash, Logger: p.config.Logger, AcceptClient: s.acceptClient,
	}, transport.Directory{SigningKey: tlsKey})
	if err != nil {
		return err
	}
	p.service.Store(s)
	return nil
}

// awaitChain returns once the client has an epoch chain, or ctx is done.
func (p *process) awaitChain(ctx context.Context) {
	for ctx.Err() == nil && p.client.Chain() == nil {
		attempt, cancel := context.WithTimeout(ctx, firstContactTimeout)
		if err := p.client.EnsureChain(attempt); err != nil {
			<-attempt.Done()
			if ctx.Err() == nil {
				p.config.Logger.Warn("cannot fetch the epoch chain", "error", err)
			}
		}
		cancel()
	}
}
