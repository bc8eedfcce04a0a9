package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lomafreight/septet/internal/node"
	"github.com/lomafreight/septet/internal/protocol"
	"github.com/lomafreight/septet/internal/transport"
)

// loopTimeout is how long the loop may take to answer before the replica counts as not live.
const loopTimeout = 5 * time.Second

// A report is the replica's state at one moment.
type report struct {
	protocol.Status
	Stats     node.Stats
	Transport transport.Counters
}

func (p *process) getReport(ctx context.Context) (*report, error) {
	ctx, cancel := context.WithTimeout(ctx, loopTimeout)
	defer cancel()
	r := new(report)
	err := p.loop.Call(ctx, func() {
		if r.Status, r.Stats = p.node.Status(), p.node.Stats(); p.network.server != nil {
			r.Transport = p.network.server.GetCounters()
		}
	})
	if err != nil {
		return nil, fmt.Errorf("the event loop does not respond: %w", err)
	}
	return r, nil
}

func (p *process) newStatusHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(metricsCollector{p}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.Handle("GET /livez", p.withReport(func(w http.ResponseWriter, _ *report) { fmt.Fprintln(w, "live") }))
	mux.Handle("GET /readyz", p.withReport(func(w http.ResponseWriter, r *report) {
		if r.WaitingFor != "" {
			http.Error(w, fmt.Sprintf("%s, waiting for %s", r.Phase, r.WaitingFor), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	}))
	mux.Handle("GET /status.json", p.withReport(func(w http.ResponseWriter, r *report) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(r.Status) // fails only if the client has gone
	}))
	return mux
}

func (p *process) withReport(respond func(http.ResponseWriter, *report)) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		r, err := p.getReport(request.Context())
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		respond(w, r)
	}
}
