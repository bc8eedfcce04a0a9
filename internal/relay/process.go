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
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
)

// firstContactTimeout is how often a relay without an epoch chain logs why it has none.
const firstContactTimeout = 10 * time.Second

const stateFileCheckInterval = time.Second

// Config configures Run. Every field but Advertise, StatusListen and NewFaults is required.
type Config struct {
	// Client is that of an enrolled host.
	Client blocking.Config
	// Listen serves hosts, and StatusListen the health endpoints and the metrics over HTTP.
	Listen, StatusListen string
	// Advertise is the address that a granted relay registers. The default is that of the listener.
	Advertise netip.AddrPort
	Logger    *slog.Logger
	// NewFaults runs once, on the loop of the relay's host.
	NewFaults func(*host.Host) Faults
}

// A process is one running relay.
type process struct {
	config Config
	client *blocking.Client
	loop   *sched.Loop
	// service is nil until a replica or the state file has supplied the epoch chain.
	service atomic.Pointer[service]
}

// A service is the part of a process that needs the epoch chain.
type service struct {
	// ctx ends when the relay stops.
	ctx context.Context
	*Core
	loop   *sched.Loop
	server *transport.Server
}

// Run runs a relay until ctx is done. It fails only for a local cause, such as a port in use.
func Run(ctx context.Context, config Config) error {
	config.Client.Logger, config.Client.SendHeartbeats = config.Logger, true
	cluster, err := blocking.NewForRelay(config.Client)
	if err != nil {
		return err
	}
	defer cluster.Close()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", config.Listen)
	if err != nil {
		return fmt.Errorf("listen for hosts: %w", err)
	}
	defer listener.Close()

	p := &process{config: config, client: cluster, loop: cluster.GetLoop()}
	config.Logger.Info("relay started", "listen", config.Listen, "status", config.StatusListen)
	defer config.Logger.Info("relay stopped")
	group, ctx := errgroup.WithContext(ctx)
	go p.maintainStateFile(ctx) // outside the group, since a hung volume must not delay the exit
	group.Go(func() error { return p.serveStatus(ctx) })
	group.Go(func() error { return p.serveHosts(ctx, listener) })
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

// serveHosts serves until ctx is done and the relay has withdrawn its endpoint.
func (p *process) serveHosts(ctx context.Context, listener net.Listener) (err error) {
	p.awaitChain(ctx)
	if ctx.Err() != nil || p.client.RunOnLoop(func() { err = p.startService(ctx, listener) }) != nil || err != nil {
		return err
	}
	<-ctx.Done()
	s := p.service.Load()
	_ = blocking.AwaitError(context.WithoutCancel(ctx), p.client, func(_ *sched.Scope, done func(error)) { s.Withdraw(func() { done(nil) }) }) // The client is still open.
	return s.server.Close()
}

// startService runs on the loop, so no session sees the service before it is complete.
func (p *process) startService(ctx context.Context, listener net.Listener) (err error) {
	s, advertised := &service{ctx: ctx, loop: p.loop}, cmp.Or(p.config.Advertise, netip.MustParseAddrPort(listener.Addr().String()))
	var faults Faults
	if p.config.NewFaults != nil {
		faults = p.config.NewFaults(p.client.Core())
	}
	s.Core, err = NewCore(CoreConfig{
		Host: p.client.Core(), Entropy: rand.Reader, Faults: faults,
		GetAddress: func(replicaAddress string) (netip.AddrPort, error) {
			return completeAddress(ctx, advertised, replicaAddress)
		},
		IsCongested: func() bool { return s.server.IsCongested() },
		WorkerCount: runtime.GOMAXPROCS(0),
	})
	if err != nil {
		return err
	}
	// Hosts do not authenticate a relay, so its TLS key is not the host key and is not stored.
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

// acceptClient decodes the frames of conn off the loop, and passes them to its Session.
func (s *service) acceptClient(conn *transport.Conn) transport.Handlers {
	var session *Session
	getSession := func() *Session {
		if session == nil {
			session = s.NewSession(conn)
		}
		return session
	}
	return transport.Handlers{
		OnFrame: func(payload []byte) {
			var frame protocol.Frame
			if err := wire.Unmarshal(payload, &frame); err != nil {
				refused := &protocol.Refused{Refusal: *protocol.RefuseUndecodable(err)}
				_ = conn.Send(protocol.EncodeReply(protocol.Frame{CallID: frame.CallID, Message: refused})) // A failure closes conn.
				return
			}
			length := len(payload)
			conn.RetainFrame(length)
			s.loop.PostForClient(GetPriority(frame.Message), conn.GetAccount(), func() {
				getSession().Handle(frame)
				conn.ReleaseFrame(length)
			})
		},
		OnClose: func(error) {
			s.loop.PostForClient(fairshare.PriorityConnection, conn.GetAccount(), func() { getSession().Close() })
		},
	}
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

// completeAddress replaces an unspecified IP address with the source address of the route to a replica. It sends no packet there.
func completeAddress(ctx context.Context, address netip.AddrPort, replicaAddress string) (netip.AddrPort, error) {
	ip := address.Addr().Unmap()
	if ip.IsUnspecified() {
		var err error
		if ip, err = transport.FindSourceAddress(ctx, replicaAddress); err != nil {
			return address, fmt.Errorf("find the host's IP address, which --advertise can set: %w", err)
		}
	}
	return netip.AddrPortFrom(ip, address.Port()), nil
}
