// Package lookup starts a host's names.Resolver when it is first needed, and connects it to the host's peers and trust.
//
// Invariant: a host has at most one resolver, which lives as long as the host. A lookup of a cached name does not touch the loop.
package lookup

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/read"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/names"
)

// Config configures a Service.
type Config struct {
	Trust      *trust.Store
	Peers      *peers.Set
	Reader     *read.Reader
	GetHostKey func() ed25519.PrivateKey
	// Resolver holds Random, Continuous, Mirror and Heartbeats.
	Resolver names.ResolverConfig
}

// A Service owns a host's resolver.
type Service struct {
	env      *env.Env
	config   Config
	resolver atomic.Pointer[names.Resolver]
}

// New returns a Service whose resolver has not started.
func New(e *env.Env, config Config) *Service { return &Service{env: e, config: config} }

// GetResolver returns nil before the start. It may be called from any goroutine.
func (s *Service) GetResolver() *names.Resolver { return s.resolver.Load() }

// Lookup is names.Resolver.Lookup. It may be called from any goroutine.
func (s *Service) Lookup(query names.Query) (names.Answer, error) {
	if resolver := s.GetResolver(); resolver != nil {
		return resolver.Lookup(query)
	}
	return names.Answer{}, names.ErrNotCached
}

// StartResolver returns the running resolver. It contacts a replica only if the host has no epoch chain.
func (s *Service) StartResolver(scope *sched.Scope, done func(*names.Resolver, error)) {
	if s.config.GetHostKey() == nil {
		done(nil, submit.ErrNoHostKey)
		return
	}
	s.config.Reader.EnsureChain(scope, env.ThenRun(done, func() { done(s.ensureResolver()) }))
}

// KeepStarting calls StartResolver until it succeeds, and then onStart. Without a host key it does nothing.
func (s *Service) KeepStarting(onStart func(*names.Resolver)) { s.retryStart(1, onStart) }

func (s *Service) retryStart(failureCount int, onStart func(*names.Resolver)) {
	s.StartResolver(s.env.Lifetime, func(resolver *names.Resolver, err error) {
		if err == nil {
			onStart(resolver)
		} else if !errors.Is(err, submit.ErrNoHostKey) {
			s.env.Lifetime.After(s.env.ComputeRetryDelay(failureCount), func() { s.retryStart(failureCount+1, onStart) })
		}
	})
}

func (s *Service) ensureResolver() (*names.Resolver, error) {
	if resolver := s.GetResolver(); resolver != nil {
		return resolver, nil
	}
	if err := s.env.Lifetime.Err(); err != nil {
		return nil, err
	}
	config, store := s.config.Resolver, s.config.Trust
	config.Scheduler, config.Cluster = s.env.Scheduler, s.config.Peers.NewSyncCluster()
	config.MayBeDropped, config.GetHead = store.IsHeadDropped, store.GetHead
	resolver, err := names.NewResolver(config)
	if err != nil {
		return nil, err
	}
	if err := s.config.Peers.AttachRelays(resolver); err != nil {
		resolver.Close()
		return nil, err
	}
	store.Losses.Subscribe(func(loss trust.Loss) { resolver.DropHead(loss.ContainsHead) })
	s.env.Lifetime.OnCancel(resolver.Close)
	s.resolver.Store(resolver)
	return resolver, nil
}

// Resolve is names.Resolver.Resolve, which it starts if needed. A timeout of scope matches names.ErrNotFresh.
func (s *Service) Resolve(scope *sched.Scope, query names.Query, done func(names.Answer, error)) {
	s.StartResolver(scope, func(resolver *names.Resolver, err error) {
		if err != nil {
			done(names.Answer{}, DescribeStartFailure(err))
			return
		}
		var answered sched.Event[func()]
		env.AwaitEvent(scope, &answered, func(finish func()) { finish() }, func() {
			if errors.Is(scope.Err(), context.DeadlineExceeded) {
				done(names.Answer{}, fmt.Errorf("%w: %w", names.ErrNotFresh, scope.Err()))
			} else {
				done(names.Answer{}, scope.Err())
			}
		})
		resolver.Resolve(query, func(answer names.Answer, err error) {
			if errors.Is(err, names.ErrClosed) {
				err = fmt.Errorf("%w: %w", env.ErrClosed, err)
			}
			answered.Publish(func() { done(answer, err) })
		})
	})
}

// DescribeStartFailure returns the error of a lookup for that of StartResolver. Unless the caller has cancelled it, the
// lack of an epoch chain matches names.ErrNotFresh.
func DescribeStartFailure(err error) error {
	if peers.IsUnavailable(err) && !errors.Is(err, context.Canceled) && !errors.Is(err, env.ErrClosed) {
		return fmt.Errorf("%w: %w", names.ErrNotFresh, err)
	}
	return err
}
