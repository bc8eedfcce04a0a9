package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lomafreight/septet/internal/base/httpserver"
	"github.com/lomafreight/septet/internal/base/program"
	"github.com/lomafreight/septet/internal/base/statetimer"
)

// serveStatus serves the health endpoints and the metrics.
func (p *process) serveStatus(ctx context.Context) error {
	if p.config.StatusListen == "" {
		return nil
	}
	listener, err := new(net.ListenConfig).Listen(context.WithoutCancel(ctx), "tcp", p.config.StatusListen)
	if err != nil {
		return fmt.Errorf("listen for status requests: %w", err)
	}
	registry := program.NewMetricsRegistry()
	registry.MustRegister(p)
	routes := http.NewServeMux()
	routes.HandleFunc("GET /livez", func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, "ok") })
	routes.HandleFunc("GET /readyz", p.handleReadiness)
	routes.HandleFunc("GET /healthz", p.handleReadiness)
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	return httpserver.Serve(ctx, listener, routes, p.config.Logger)
}

// checkReadiness returns nil if a quorum has confirmed the mirror's head within names.MaxStaleness.
func (p *process) checkReadiness() error {
	s := p.service.Load()
	if s == nil {
		return errors.New("no replica has supplied the epoch chain")
	}
	if status := s.names.Status(); status.TTL == 0 {
		return cmp.Or(status.Err, errors.New("no quorum has confirmed the latest head"))
	}
	return nil
}

func (p *process) handleReadiness(response http.ResponseWriter, _ *http.Request) {
	if err := p.checkReadiness(); err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(response, "ok")
}

// Describe implements prometheus.Collector. It describes nothing, so the metrics are unchecked.
func (*process) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (p *process) Collect(metrics chan<- prometheus.Metric) {
	emit := func(name, help string, valueType prometheus.ValueType, value float64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("septet_relay_"+name, help, nil, nil), valueType, value)
	}
	ready := 0.0
	if p.checkReadiness() == nil {
		ready = 1
	}
	emit("ready", "Whether a quorum has confirmed the mirror's head in the last 5 seconds.", prometheus.GaugeValue, ready)
	s := p.service.Load()
	if s == nil {
		return
	}
	if head := s.names.Status().Head; head != nil {
		emit("log_size", "Size of the mirror's tree head.", prometheus.GaugeValue, float64(head.Size))
	}
	counters := s.server.GetCounters()
	emit("connections", "Open client connections.", prometheus.GaugeValue, float64(counters.ClientsOpen))
	emit("outdated_connections", "Open connections of programs that the latest state version refuses.", prometheus.GaugeValue, float64(counters.OutdatedClientsOpen))
	var stats Stats
	var loopTimes statetimer.Totals
	if s.loop.Call(s.ctx, func() { stats, loopTimes = s.GetStats(), s.loop.GetStateTimes() }) != nil {
		return
	}
	registered := 0.0
	if stats.IsListed {
		registered = 1
	}
	emit("registered", "Whether the log lists this relay for its datacenter's hosts.", prometheus.GaugeValue, registered)
	emit("syncs_total", "Syncs answered.", prometheus.CounterValue, float64(stats.Names.Syncs))
	emit("sync_refusals_total", "Syncs of admitted keys that were refused.", prometheus.CounterValue, float64(stats.Names.Refusals))
	emit("reply_bytes_total", "Bytes of sync replies.", prometheus.CounterValue, float64(stats.Names.ReplyBytes))
	emit("sync_interval_seconds", "Interval at which resolvers are asked to sync.", prometheus.GaugeValue, stats.Names.RefreshInterval.Seconds())
	emit("rounds_total", "Syncs with the replicas.", prometheus.CounterValue, float64(stats.Names.Rounds))
	emit("denied_keys_total", "Checks that found a client's key not to be enrolled.", prometheus.CounterValue, float64(stats.DeniedKeys))
	emit("reads_total", "Calls for receipts, proofs and registrations.", prometheus.CounterValue, float64(stats.Reads.Calls))
	emit("read_fetches_total", "Those of them that the cache did not serve.", prometheus.CounterValue, float64(stats.Reads.Fetches))
	emit("requests_queued", "Requests that await their turn.", prometheus.GaugeValue, float64(stats.Requests.Queued))
	emit("requests_in_flight", "Requests that await a replica's answer.", prometheus.GaugeValue, float64(stats.Requests.InFlight))
	emit("request_queue_seconds_total", "Time for which the committed requests have awaited their turn.", prometheus.CounterValue, stats.Requests.QueueTime.Seconds())
	emit("loop_busy_seconds_total", "Time for which the event loop has run callbacks.", prometheus.CounterValue, loopTimes[statetimer.Busy].Seconds())
	collectRequests(metrics, &stats.Requests)
}

func collectRequests(metrics chan<- prometheus.Metric, stats *ForwardingStats) {
	outcomes := prometheus.NewDesc("septet_relay_requests_total", "Requests of hosts, by how they have ended.", []string{"outcome"}, nil)
	for outcome, count := range map[string]uint64{
		"committed": stats.Committed, "rejected": stats.Rejected, "cancelled": stats.Cancelled, "declined": stats.Declined,
	} {
		metrics <- prometheus.MustNewConstMetric(outcomes, prometheus.CounterValue, float64(count), outcome)
	}
	latency := prometheus.NewDesc("septet_relay_request_duration_seconds", "Time from the arrival of a request to its verified receipt.", nil, nil)
	metrics <- prometheus.MustNewConstHistogram(latency, stats.Latency.Count(), stats.Latency.SumSeconds, stats.Latency.GetCumulativeCounts())
}
