package replica

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lomafreight/septet/internal/replica/fleetview"
)

func collectFleetMetrics(report *fleetview.Report, addGauge func(name, help string, value float64, labels prometheus.Labels)) {
	for _, datacenter := range report.Summary.Datacenters {
		for state, count := range map[string]int{"up": datacenter.UpCount, "down": datacenter.DownCount, "idle": datacenter.IdleCount} {
			addGauge("fleet_hosts", "Enrolled hosts. An idle one runs no process with heartbeats.", float64(count), prometheus.Labels{"datacenter": datacenter.Name, "state": state})
		}
	}
	addGauge("fleet_instances", "Instances that a host holds.", float64(report.Summary.InstanceCount), nil)
	addGauge("fleet_overdue_certificates", "Certificates of running processes with less than a quarter of their lifetime left.", float64(report.Summary.OverdueCount), nil)
	addGauge("fleet_recent_refusals", "Distinct requests of known keys that this replica has refused in the last 30 minutes.", float64(report.RefusalCount), nil)
	for _, relay := range report.Relays {
		labels := prometheus.Labels{"relay": relay.Host, "datacenter": relay.Datacenter}
		addGauge("fleet_relay_up", "Whether the registered relay is not marked down.", toFloat(!relay.IsDown), labels)
		addGauge("fleet_relay_processes", "Processes whose heartbeats the relay forwards.", float64(relay.ProcessCount), labels)
		addGauge("fleet_relay_requests_per_second", "Requests that the relay sends to this replica.", relay.RequestRate, labels)
	}
}
