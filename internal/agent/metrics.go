package agent

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"
)

const metricPrefix = "septet_agent_"

// An instanceMetric has one series per instance.
type instanceMetric struct {
	name, help string
	valueType  prometheus.ValueType
	getValue   func(*instance, *InstanceStatus) int64
}

var instanceMetrics = []instanceMetric{
	{"instance_ready", "Whether the instance has a valid certificate and its last update succeeded.", prometheus.GaugeValue,
		func(_ *instance, status *InstanceStatus) int64 { return convertBool(len(status.Problems) == 0) }},
	{"certificate_expiry_timestamp_seconds", "End of the delivered certificate's validity, or 0.", prometheus.GaugeValue,
		func(_ *instance, status *InstanceStatus) int64 { return max(0, status.NotAfter.Unix()) }},
	{"endpoint_withdrawn", "Whether the health check has withdrawn the endpoint.", prometheus.GaugeValue,
		func(_ *instance, status *InstanceStatus) int64 { return convertBool(status.Withdrawn != "") }},
	{"certificates_issued_total", "Certificates issued for the instance.", prometheus.CounterValue,
		func(i *instance, _ *InstanceStatus) int64 { return i.renewalCount.Load() }},
	{"delivery_failures_total", "Failed attempts to write the files or reload the workload.", prometheus.CounterValue,
		func(i *instance, _ *InstanceStatus) int64 { return i.deliveryFailureCount.Load() }},
}

// handleMetrics derives the agent's metrics from the Status, so that they cannot disagree with the
// readiness endpoint. A registry holds all its series in memory, so each instanceMetric has its own.
// See journal/agent-memory.md.
func (a *agent) handleMetrics(response http.ResponseWriter, _ *http.Request) {
	instances := a.instances.listInstances()
	status := a.getStatus(instances)
	registries := []*prometheus.Registry{a.registry, newRegistry(status.collectMetrics)}
	for _, metric := range instanceMetrics {
		registries = append(registries, newRegistry(func(metrics chan<- prometheus.Metric) { metric.collectSeries(metrics, instances, &status) }))
	}
	format := expfmt.NewFormat(expfmt.TypeTextPlain)
	response.Header().Set("Content-Type", string(format))
	encoder := expfmt.NewEncoder(response, format)
	for _, registry := range registries {
		families, err := registry.Gather()
		if err != nil {
			a.logger.Warn("cannot gather all metrics", "error", err)
		}
		for _, family := range families {
			_ = encoder.Encode(family) // It fails only if the caller has disconnected.
		}
	}
}

// An uncheckedCollector describes nothing, so its registration does not run it.
type uncheckedCollector struct{ prometheus.CollectorFunc }

func (uncheckedCollector) Describe(chan<- *prometheus.Desc) {}

func newRegistry(collect prometheus.CollectorFunc) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(uncheckedCollector{collect})
	return registry
}

// collectDials shows whether relays carry the host's calls.
func (a *agent) collectDials(metrics chan<- prometheus.Metric) {
	stats, description := a.client.Stats(), prometheus.NewDesc(metricPrefix+"dials_total", "Connections that the agent has opened.", []string{"peer"}, nil)
	metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(stats.RelayDials), "relay")
	metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(stats.Dials-stats.RelayDials), "replica")
}

func (s *Status) collectMetrics(metrics chan<- prometheus.Metric) {
	addGauge := func(name, help string, value int64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), prometheus.GaugeValue, float64(value))
	}
	addGauge("ready", "Whether the agent has no problem to report.", convertBool(s.Ready))
	addGauge("names_fresh", "Whether lookups get fresh answers.", convertBool(s.NamesFresh))
	addGauge("stale_names_allowed", "Whether agent.serve_stale_until is in the future.", convertBool(!s.ServeStaleUntil.IsZero()))
	addGauge("cached_names", "Names that the resolver holds.", int64(s.CachedNames))
	addGauge("log_size", "Size of the largest verified tree head.", s.LogSize)
	list := s.RevocationList
	addGauge("revocation_list_current", "Whether a quorum confirms that the CRL is the latest.", convertBool(list.Current))
	addGauge("revocation_list_expiry_timestamp_seconds", "End of the CRL's validity, or 0.", max(0, list.NextUpdate.Unix()))
	addGauge("revocation_list_lifetime_seconds", "Length of the CRL's validity, or 0.", list.NextUpdate.Unix()-list.ThisUpdate.Unix())
}

func (m instanceMetric) collectSeries(metrics chan<- prometheus.Metric, instances []*instance, status *Status) {
	// Prometheus reserves the label "instance" for the scrape target.
	description := prometheus.NewDesc(metricPrefix+m.name, m.help, []string{"instance_id", "service"}, nil)
	for index, i := range instances {
		metrics <- prometheus.MustNewConstMetric(description, m.valueType, float64(m.getValue(i, &status.Instances[index])), i.service.Instance, i.service.Name)
	}
}

func convertBool(value bool) int64 {
	if value {
		return 1
	}
	return 0
}
