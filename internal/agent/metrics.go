package agent

import "github.com/prometheus/client_golang/prometheus"

// A statusCollector derives the metrics from the Status at each scrape, so that they cannot
// disagree with the readiness endpoint.
type statusCollector struct{ agent *agent }

// Describe implements prometheus.Collector. It sends nothing, which makes the collector unchecked.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	var labels prometheus.Labels
	emit := func(valueType prometheus.ValueType, name, help string, value float64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("septet_agent_"+name, help, nil, labels), valueType, value)
	}
	status := c.agent.getStatus()
	emit(gauge, "ready", "Whether the agent has no problem to report.", convertBool(status.Ready))
	emit(gauge, "names_fresh", "Whether lookups are being answered.", convertBool(status.NamesFresh))
	emit(gauge, "cached_names", "Names that the resolver holds.", float64(status.CachedNames))
	emit(gauge, "log_size", "Size of the largest verified tree head.", float64(status.LogSize))
	for index, instance := range c.agent.instances {
		instanceStatus := status.Instances[index]
		// Prometheus reserves the label "instance" for the scrape target.
		labels = prometheus.Labels{"service": instanceStatus.Service, "instance_id": instanceStatus.Instance}
		emit(gauge, "instance_ready", "Whether the instance has a valid certificate and its last update succeeded.", convertBool(len(instanceStatus.Problems) == 0))
		emit(gauge, "certificate_expiry_timestamp_seconds", "End of the delivered certificate's validity, or 0.", float64(max(0, instanceStatus.NotAfter.Unix())))
		emit(gauge, "endpoint_withdrawn", "Whether the health check has withdrawn the endpoint.", convertBool(instanceStatus.Withdrawn != ""))
		emit(counter, "certificates_issued_total", "Certificates issued for the instance.", float64(instance.renewalCount.Load()))
		emit(counter, "delivery_failures_total", "Failed attempts to write the files or reload the workload.", float64(instance.deliveryFailureCount.Load()))
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
