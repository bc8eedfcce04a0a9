package agent

import (
	"bufio"
	"fmt"
	"net/http"

	"github.com/prometheus/common/expfmt"
)

// instanceMetrics lists the metrics that have one series per instance.
var instanceMetrics = []struct {
	name, metricType, help string
	getValue               func(*instance, *InstanceStatus) int64
}{
	{"instance_ready", "gauge", "Whether the instance has a valid certificate and its last update succeeded.",
		func(_ *instance, status *InstanceStatus) int64 { return convertBool(len(status.Problems) == 0) }},
	{"certificate_expiry_timestamp_seconds", "gauge", "End of the delivered certificate's validity, or 0.",
		func(_ *instance, status *InstanceStatus) int64 { return max(0, status.NotAfter.Unix()) }},
	{"endpoint_withdrawn", "gauge", "Whether the health check has withdrawn the endpoint.",
		func(_ *instance, status *InstanceStatus) int64 { return convertBool(status.Withdrawn != "") }},
	{"certificates_issued_total", "counter", "Certificates issued for the instance.",
		func(i *instance, _ *InstanceStatus) int64 { return i.renewalCount.Load() }},
	{"delivery_failures_total", "counter", "Failed attempts to write the files or reload the workload.",
		func(i *instance, _ *InstanceStatus) int64 { return i.deliveryFailureCount.Load() }},
}

// handleMetrics derives the agent's metrics from the Status, so that they cannot disagree with the
// readiness endpoint. It streams them, since a registry would hold every series in memory at once.
func (a *agent) handleMetrics(response http.ResponseWriter, _ *http.Request) {
	families, err := a.registry.Gather()
	if err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
		return
	}
	response.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	output := bufio.NewWriter(response) // A write fails only if the caller has disconnected.
	defer output.Flush()
	for _, family := range families {
		_, _ = expfmt.MetricFamilyToText(output, family)
	}
	writeHeader := func(name, metricType, help string) {
		fmt.Fprintf(output, "# HELP septet_agent_%s %s\n# TYPE septet_agent_%[1]s %[3]s\n", name, help, metricType)
	}
	writeGauge := func(name, help string, value int64) {
		writeHeader(name, "gauge", help)
		fmt.Fprintf(output, "septet_agent_%s %d\n", name, value)
	}
	status := a.getStatus()
	writeGauge("ready", "Whether the agent has no problem to report.", convertBool(status.Ready))
	writeGauge("names_fresh", "Whether lookups are being answered.", convertBool(status.NamesFresh))
	writeGauge("cached_names", "Names that the resolver holds.", int64(status.CachedNames))
	writeGauge("log_size", "Size of the largest verified tree head.", status.LogSize)
	list := status.RevocationList
	writeGauge("revocation_list_current", "Whether a quorum confirms that the CRL is the latest.", convertBool(list.Current))
	writeGauge("revocation_list_expiry_timestamp_seconds", "End of the CRL's validity, or 0.", max(0, list.NextUpdate.Unix()))
	writeGauge("revocation_list_lifetime_seconds", "Length of the CRL's validity, or 0.", list.NextUpdate.Unix()-list.ThisUpdate.Unix())
	for _, metric := range instanceMetrics {
		writeHeader(metric.name, metric.metricType, metric.help)
		for index, i := range a.instances {
			// Prometheus reserves the label "instance" for the scrape target. A DNS label needs no escaping.
			fmt.Fprintf(output, "septet_agent_%s{instance_id=%q,service=%q} %d\n", metric.name, i.service.Instance, i.service.Name, metric.getValue(i, &status.Instances[index]))
		}
	}
}

func convertBool(value bool) int64 {
	if value {
		return 1
	}
	return 0
}
