package agent

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lomafreight/septet/internal/agent/dnsserver"
)

// firstContactTimeout is how often an agent without an epoch chain logs why it has none.
const firstContactTimeout = 10 * time.Second

// serveNames starts the resolver and serves DNS from it. The domain is in the genesis, so on the
// very first start the DNS port opens only once a replica has answered.
func (a *agent) serveNames(ctx context.Context) error {
	if a.startResolver(ctx); ctx.Err() != nil || a.host.Agent.DNSListen == "" {
		return nil
	}
	server, err := dnsserver.Listen(a.host.Agent.DNSListen, dnsserver.Config{
		LocalServices: a.host.Agent.LocalServices,
		Resolver:      fallbackResolver{a.resolver.Load(), &a.staleOverride},
		Domain:        a.client.Chain().Genesis().Domain, Datacenter: a.host.Datacenter, StaleZone: a.host.Agent.StaleZone,
	})
	if err != nil {
		return fmt.Errorf("agent.dns_listen: %w", err)
	}
	registerCounter := func(name, help string, getValue func(dnsserver.Stats) uint64) {
		options := prometheus.CounterOpts{Name: "septet_agent_dns_" + name + "_total", Help: help}
		a.registry.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(getValue(server.Stats())) }))
	}
	registerCounter("queries", "DNS messages received.", func(stats dnsserver.Stats) uint64 { return stats.Queries })
	registerCounter("failures", "DNS queries answered with SERVFAIL.", func(stats dnsserver.Stats) uint64 { return stats.Failures })
	registerCounter("malformed", "DNS messages dropped or answered with FORMERR.", func(stats dnsserver.Stats) uint64 { return stats.Malformed })
	return server.Serve(ctx)
}

// startResolver returns once a.resolver is set or ctx is done.
func (a *agent) startResolver(ctx context.Context) {
	for ctx.Err() == nil && a.resolver.Load() == nil {
		attempt, cancel := context.WithTimeout(ctx, firstContactTimeout)
		if resolver, err := a.client.StartResolver(attempt); err == nil {
			a.resolver.Store(resolver)
			close(a.resolverStarted)
		} else if <-attempt.Done(); ctx.Err() == nil {
			a.logger.Warn("cannot fetch the epoch chain", "error", err)
		}
		cancel()
	}
}
