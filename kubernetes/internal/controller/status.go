package controller

import (
	"fmt"
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"sigs.k8s.io/controller-runtime/pkg/metrics"

	"github.com/lomafreight/septet/internal/base/program"
	"github.com/lomafreight/septet/kubernetes/internal/instances"
	"github.com/lomafreight/septet/kubernetes/internal/trust"
)

// A status is what a pod serves over HTTP. Every pod of the cluster can read it, so it names no tenant.
type status struct {
	source   *trust.Source
	hasCache atomic.Bool
	// registry is nil on a standby.
	registry atomic.Pointer[instances.Registry]
	answers  *prometheus.CounterVec
}

func newStatus(source *trust.Source) *status {
	options := prometheus.CounterOpts{Name: "septet_kubernetes_answers_total", Help: "Requests that this pod has answered."}
	return &status{source: source, answers: prometheus.NewCounterVec(options, []string{"kind", "result"})}
}

func convertToGauge(isTrue bool) float64 {
	if isTrue {
		return 1
	}
	return 0
}

func (s *status) newHandler(issuers []*issuerState) http.Handler {
	own := prometheus.NewRegistry() // That of controller-runtime has the metrics of the process and of the queues.
	addGauge := func(name, help string, labels prometheus.Labels, getValue func() float64) {
		own.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, getValue))
	}
	own.MustRegister(s.answers)
	addGauge("septet_build_info", "Always 1, with the program's version.", prometheus.Labels{"version": program.GetVersion()}, func() float64 { return 1 })
	addGauge("septet_kubernetes_leader", "1 on the leader.", nil, func() float64 { return convertToGauge(s.registry.Load() != nil) })
	addGauge("septet_kubernetes_quorum", "1 while a quorum of replicas answers.", nil, func() float64 { return convertToGauge(s.source.HasQuorum()) })
	addGauge("septet_kubernetes_instances", "Instances that the leader holds.", nil, func() float64 {
		if registry := s.registry.Load(); registry != nil {
			return float64(registry.CountInstances())
		}
		return 0
	})

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(prometheus.Gatherers{metrics.Registry, own}, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	for _, issuer := range issuers {
		mux.Handle("GET /"+issuer.QualifyName("crl")+".pem", issuer.source)
	}
	mux.HandleFunc("GET /livez", func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, "ok") })
	// A pod whose CRL may be out of date leaves the Service.
	mux.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		switch {
		case !s.hasCache.Load():
			http.Error(response, "the API server's objects have not been listed yet", http.StatusServiceUnavailable)
		case !s.source.IsCurrent():
			http.Error(response, trust.ErrNotCurrent.Error(), http.StatusServiceUnavailable)
		default:
			fmt.Fprintln(response, "ok")
		}
	})
	return mux
}
