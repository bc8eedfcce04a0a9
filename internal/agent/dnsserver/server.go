// Package dnsserver answers DNS queries for one domain, over UDP and TCP, from a names.Resolver.
//
// The general path parses a query with miekg/dns and prepares a response template. The fast path
// recognizes common UDP queries without a full parse and reuses their templates. Both render the
// template in the same way, so they give identical bytes.
//
// Invariants: every answer about a registrable name is checked against the freshness deadline when
// it is rendered; no TTL, negative ones included, exceeds the time left; data past the deadline is
// served only under the stale zone, or if the Resolver substitutes it, and always with an extended error;
// no packet makes the server send a query or block a socket.
package dnsserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

const (
	// maxUDPSockets bounds the sockets, each with its goroutine and its cache of templates.
	maxUDPSockets = 4
	// maxPendingMisses bounds the UDP queries that wait for a sync.
	maxPendingMisses = 2048
	// queryTimeout bounds all the lookups of one query. It is below the 5 s after which a stub resolver gives up.
	queryTimeout = 4500 * time.Millisecond
)

// A Resolver is the source of answers. *names.Blocking implements it.
type Resolver interface {
	Lookup(query names.Query) (names.Answer, error)
	Resolve(ctx context.Context, query names.Query) (names.Answer, error)
	Revalidate(record *names.Record) time.Duration
	Status() names.ResolverStatus
}

// A Config configures a Server.
type Config struct {
	// Resolver should be continuous, so that it is fresh when the first query arrives.
	Resolver Resolver
	// Domain is the genesis domain.
	Domain string
	// Datacenter, if not empty, is the one whose endpoints are preferred.
	Datacenter string
	// LocalServices holds the patterns of the services that resolve only to endpoints in Datacenter, while they have any.
	LocalServices []string
	// StaleZone also serves every name under stale.<domain>, where answers do not need a quorum.
	// It is off because such answers can be arbitrarily old; turn it on for clients that prefer an
	// old address to none. See journal/dns-fast-path.md.
	StaleZone bool
}

// Stats counts packets since the start.
type Stats struct {
	// Queries counts every packet received, and FastPath those answered from a cached template.
	Queries, FastPath uint64
	// Failures counts SERVFAIL responses, and Malformed the packets dropped or given FORMERR.
	Failures, Malformed uint64
}

// A Server serves one address.
type Server struct {
	config   Config
	listener *net.TCPListener
	sockets  []*net.UDPConn

	missSlots chan struct{}
	// handlers tracks the goroutines of misses and of TCP connections.
	handlers sync.WaitGroup

	queries, fastPath, failures, malformed atomic.Uint64
}

// Listen binds address, a host:port, for UDP and TCP. Port 0 chooses one that is free for both.
// The caller must call Serve or Close.
func Listen(address string, config Config) (*Server, error) {
	if err := schema.ValidateDomain(config.Domain); err != nil {
		return nil, err
	}
	local, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("DNS address: %w", err)
	}
	s := &Server{config: config, missSlots: make(chan struct{}, maxPendingMisses)}
	const maxPortAttempts = 16
	for attempt := 1; ; attempt++ {
		err = s.bindSockets(local)
		if err == nil {
			return s, nil
		}
		if local.Port != 0 || attempt == maxPortAttempts {
			return nil, fmt.Errorf("listen for DNS: %w", err)
		}
	}
}

// bindSockets binds TCP first and exclusively, so that two servers never share the UDP port.
func (s *Server) bindSockets(local *net.TCPAddr) (err error) {
	s.listener, err = net.ListenTCP("tcp", local)
	if err != nil {
		return err
	}
	s.sockets, err = listenUDP(s.Addr(), min(runtime.GOMAXPROCS(0), maxUDPSockets))
	if err != nil {
		return errors.Join(err, s.Close())
	}
	return nil
}

// Addr returns the bound address.
func (s *Server) Addr() netip.AddrPort {
	local, _ := s.listener.Addr().(*net.TCPAddr)
	return netip.AddrPortFrom(local.AddrPort().Addr().Unmap(), local.AddrPort().Port())
}

// Serve answers queries until ctx is done, Close is called or a socket fails. It closes the
// sockets, waits for its goroutines, and returns an error only in the last case.
func (s *Server) Serve(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = s.Close() })
	group.Go(func() error { return s.serveTCP(ctx) })
	for _, socket := range s.sockets {
		group.Go(func() error { return s.serveUDP(ctx, socket) })
	}
	err := group.Wait()
	s.handlers.Wait()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return fmt.Errorf("serve DNS: %w", err)
}

// newQueryLookup returns the lookup for one query, which waits for syncs until queryTimeout from now.
// The resolver still fetches the name afterwards, so a repeated query may find it cached.
func (s *Server) newQueryLookup(ctx context.Context) names.LookupFunc {
	deadline := time.Now().Add(queryTimeout)
	return func(query names.Query) (names.Answer, error) {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		answer, err := s.config.Resolver.Resolve(ctx, query)
		if !errors.Is(err, context.DeadlineExceeded) {
			return answer, err
		}
		status := s.config.Resolver.Status()
		if status.TTL > 0 {
			err = names.ErrOverloaded
		}
		return names.Answer{}, cmp.Or(status.Err, err)
	}
}

// Close closes the sockets.
func (s *Server) Close() error {
	err := s.listener.Close()
	for _, socket := range s.sockets {
		err = errors.Join(err, socket.Close())
	}
	return err
}

// Stats returns the counters. It may be called from any goroutine.
func (s *Server) Stats() Stats {
	return Stats{s.queries.Load(), s.fastPath.Load(), s.failures.Load(), s.malformed.Load()}
}
