// Package grpcresolver resolves gRPC targets of the form septet:///<service> through a Septet client.
//
// Invariant: a channel has only endpoints that the client has verified as fresh. When they stop
// being fresh the channel gets an error, on which gRPC keeps using the connections that it has.
package grpcresolver

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/resolver"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/schema"
)

// Scheme is the scheme of the targets that the resolver handles.
const Scheme = "septet"

// restartDelay is the mean time after which a failed watch restarts, as when the client had too many.
const restartDelay = time.Second

// NewBuilder returns the builder to pass to grpc.WithResolvers. A channel gets the endpoints that
// Client.Watch gives, in the order of Client.OrderEndpoints. Each has the server name <service>.svc.<domain>.
func NewBuilder(c *client.Client) resolver.Builder { return builder{c} }

type builder struct{ client *client.Client }

func (builder) Scheme() string { return Scheme }

func (b builder) Build(target resolver.Target, channel resolver.ClientConn, _ resolver.BuildOptions) (resolver.Resolver, error) {
	service := target.Endpoint()
	if err := schema.ValidateService(service); err != nil {
		return nil, fmt.Errorf("target %s: %w", target, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	w := &watcher{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(w.done)
		for {
			err := b.watchService(ctx, service, channel)
			if ctx.Err() != nil {
				return
			}
			channel.ReportError(err)
			if errors.Is(err, client.ErrClosed) || errors.Is(err, client.ErrNoHostKey) {
				return
			}
			select {
			case <-time.After(restartDelay/2 + rand.N(restartDelay)):
			case <-ctx.Done():
			}
		}
	}()
	return w, nil
}

func (b builder) watchService(ctx context.Context, service string, channel resolver.ClientConn) error {
	return b.client.Watch(ctx, client.Query{Service: service}, func(answer client.Answer, err error) {
		if err != nil {
			channel.ReportError(err)
			return
		}
		var state resolver.State
		serverName := schema.ServiceDNSName(b.client.Chain().Genesis().Domain, service)
		for _, endpoint := range b.client.OrderEndpoints(answer.Endpoints) {
			state.Addresses = append(state.Addresses, resolver.Address{Addr: endpoint.Address, ServerName: serverName})
		}
		_ = channel.UpdateState(state) // An error asks for another resolution, which the watch supplies.
	})
}

type watcher struct {
	cancel context.CancelFunc
	done   chan struct{}
}

// ResolveNow does nothing, because the watch delivers every change.
func (*watcher) ResolveNow(resolver.ResolveNowOptions) {}

func (w *watcher) Close() {
	w.cancel()
	<-w.done
}
