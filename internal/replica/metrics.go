package replica

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lomafreight/septet/internal/base/histogram"
	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/ingress"
	"github.com/lomafreight/septet/schema"
)

const metricPrefix = "septet_replica_"

// A metricsCollector derives all of a replica's metrics from one report per scrape.
type metricsCollector struct{ *process }

// Describe implements prometheus.Collector. It declares nothing, since the loop may not run yet.
func (metricsCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c metricsCollector) Collect(metrics chan<- prometheus.Metric) {
	r, err := c.getReport(c.ctx)
	if err != nil {
		metrics <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	r.Collect(metrics)
}

// Collect sends every metric of r.
func (r *report) Collect(metrics chan<- prometheus.Metric) {
	add := func(name, help string, kind prometheus.ValueType, value float64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), kind, value)
	}
	gauge := func(name, help string, value float64) { add(name, help, prometheus.GaugeValue, value, nil) }
	counter := func(name, help string, value uint64) {
		add(name+"_total", help, prometheus.CounterValue, float64(value), nil)
	}

	if r.Recorder != nil {
		collectFleetMetrics(r.BuildFleetReport(), func(name, help string, value float64, labels prometheus.Labels) {
			add(name, help, prometheus.GaugeValue, value, labels)
		})
	}
	gauge("ready", "Whether the replica admits service requests and has no impairment.", toFloat(r.IsReady()))
	for _, name := range health.All.ListNames() {
		add("impaired", "Whether the replica has this impairment.", prometheus.GaugeValue, toFloat(slices.Contains(r.Impairments.ListNames(), name)), prometheus.Labels{"impairment": name})
	}
	gauge("learner", "Whether the replica follows without voting.", toFloat(r.Phase == protocol.PhaseLearner))
	gauge("leader", "Whether the replica leads the current view.", toFloat(r.Leader == r.Name))
	gauge("quorum_margin", "Healthy members beyond the quorum.", float64(r.Margin))
	var activeRSARoot, activeJWTKey schema.RSARootReport
	for _, root := range r.RSARoots {
		if root.Status == schema.RootActive && root.JWTIssuerURL == "" {
			activeRSARoot = root
		} else if root.Status == schema.RootActive {
			activeJWTKey = root
		}
	}
	gauge("jwt_margin", "Reachable holders of a share of the active JWT key, beyond those that must sign.", float64(activeJWTKey.Margin))
	gauge("jwt_key", "ID of the active JWT key, or 0 without one.", float64(activeJWTKey.ID))
	gauge("rsa_margin", "Reachable holders of a share of the active RSA root, beyond those that must sign.", float64(activeRSARoot.Margin))
	gauge("rsa_expiry_timestamp_seconds", "End of the chain of the active RSA root, or 0 without one.", float64(activeRSARoot.NotAfter)/1000)
	gauge("epoch", "Latest epoch in the chain.", float64(r.Epoch))
	gauge("sharing", "ID of the active sharing of the threshold keys.", float64(r.Sharing))
	gauge("ceremony_waiting_members", "Members for which a key ceremony waits.", float64(len(r.CeremonyWaitingFor)))
	gauge("certificate_expiry_timestamp_seconds", "End of the transport certificate, or 0 without one.", float64(max(0, r.CertificateExpiry.Unix())))
	gauge("revocation_list_expiry_timestamp_seconds", "End of the signed CRL that the replica serves, or 0.", float64(r.Stats.RevocationListExpiry)/1000)
	gauge("certificate_lifetime_seconds", "Configured lifetime of certificates.", r.Parameters.CertificateLifetime.Seconds())
	gauge("time_seconds", "The replica's wall clock, as a Unix time.", float64(r.WallTime.UnixMilli())/1000)
	gauge("max_clock_skew_seconds", "Difference between clocks beyond which a backup refuses a batch.", r.Parameters.MaxClockSkew.Seconds())
	gauge("evidence", "Stored proofs of misbehaviour.", float64(len(r.Evidence)))
	counter("view_changes", "Views entered after the first of an epoch.", r.Stats.ViewChanges)
	counter("renewals", "Transport certificates obtained.", r.Stats.Renewals)
	counter("peer_faults", "Invalid messages and shares from peers.", r.Stats.PeerFaults)

	gauge("queued_requests", "Unanswered requests for which this replica is the entry.", float64(r.QueuedRequests))
	gauge("request_latency_seconds", "Smoothed time from forwarding a request to answering it.", r.Stats.Latency.Seconds())
	metrics <- convertHistogram("request_duration_seconds", "Time from the arrival of a committed request to its answer.", &r.Stats.RequestDurations)
	for stage, duration := range r.Stats.StageDurations {
		add("request_stage_seconds_total", "Time of the committed requests, by what they have waited for.", prometheus.CounterValue, duration.Seconds(), prometheus.Labels{"stage": ingress.StageNames[stage]})
	}
	for component, totals := range r.Stats.StateTimes {
		for state, duration := range totals {
			add("state_seconds_total", "Time for which a component was busy, idle or at a limit.", prometheus.CounterValue, duration.Seconds(), prometheus.Labels{"component": component, "state": state})
		}
	}
	counter("requests_committed", "Requests answered with a receipt.", r.Stats.RequestsCommitted)
	counter("requests_refused", "Requests refused after they were accepted for checking.", r.Stats.RequestsRefused)
	counter("requests_dropped", "Requests dropped because all their callers had gone.", r.Stats.RequestsDropped)
	counter("requests_overdue", "Requests forwarded again because the leader did not propose them.", r.Stats.OverdueRequests)
	metrics <- convertHistogram("commit_duration_seconds", "Time from the arrival of a proposal to its committed head.", &r.Stats.CommitDurations)
	counter("batches", "Batches executed.", r.Stats.Batches)
	counter("signatures", "Threshold signatures coordinated.", r.Stats.Issuer.Signatures)
	counter("signature_shares", "Shares produced for other coordinators.", r.Stats.Issuer.Shares)
	counter("signing_sessions", "Batches sent to a signer set.", r.Stats.Issuer.Sessions)
	counter("signing_retries", "Batches sent again, to another signer set.", r.Stats.Issuer.Retries)
	gauge("sync_interval_seconds", "Interval at which resolvers are asked to sync.", r.Stats.Names.RefreshInterval.Seconds())
	counter("syncs", "Resolver syncs answered.", r.Stats.Names.Syncs)
	counter("sync_refusals", "Resolver syncs refused.", r.Stats.Names.Refusals)
	counter("sync_reply_bytes", "Bytes of the replies to syncs.", r.Stats.Names.ReplyBytes)
	counter("host_heartbeats", "Valid heartbeats received.", r.Stats.Hosts.Heartbeats)
	gauge("hosts_expected", "Hosts whose heartbeats the replica expects.", float64(r.Stats.Hosts.ExpectedHosts))
	gauge("hosts_suspected", "Processes of expected hosts that are silent at this replica.", float64(r.Stats.Hosts.SuspectedHosts))
	gauge("hosts_down", "Hosts that the log has marked down.", float64(r.View.CountDownHosts()))
	gauge("hosts_abstaining", "Whether the replica votes against no silent host, as after an outage.", toFloat(r.Stats.Hosts.IsAbstaining))

	gauge("log_size", "Size of the committed head.", float64(r.Size))
	gauge("log_head_timestamp_seconds", "Time of the committed head.", float64(r.View.Seal().Time)/1000)
	gauge("log_first_index", "Index of the first entry that is not pruned.", float64(r.Stats.Log.FirstIndex))
	gauge("log_missing_tiles", "Tiles that await backfill or repair.", float64(r.Stats.Log.MissingTileCount))
	counter("log_corrupt_tiles", "Tiles found corrupt.", uint64(r.Stats.Log.CorruptTileCount))
	counter("corrupt_files", "Files other than tiles found corrupt.", r.Stats.DamagedFileCount)
	counter("snapshots_repaired", "Snapshots of past states fetched from peers.", r.Stats.SnapshotsRepaired)
	counter("snapshots_installed", "Snapshots fetched from peers.", r.Stats.SnapshotsInstalled)

	gauge("client_connections", "Open client connections.", float64(r.Transport.ClientsOpen))
	gauge("outdated_client_connections", "Open connections of programs that the latest state version refuses.", float64(r.Transport.OutdatedClientsOpen))
	gauge("recovery_connections", "Open connections on the recovery channel.", float64(r.Transport.RecoveryOpen))
	counter("recovery_connections_opened", "Connections opened on the recovery channel.", uint64(r.Transport.RecoveryOpened))
	counter("peer_sent_bytes", "Payload bytes sent to peers.", uint64(r.Transport.BytesSent))
	counter("peer_dropped_messages", "Messages to peers that were never written.", uint64(r.Transport.MessagesDropped))
	for index, peer := range r.Peers {
		// A series must be unique. The members come first, so a successor of the same name has none until it activates.
		if slices.ContainsFunc(r.Peers[:index], func(other protocol.PeerStatus) bool { return other.Name == peer.Name }) {
			continue
		}
		labels := prometheus.Labels{"peer": peer.Name}
		add("peer_up", "Whether there is a connection to the peer.", prometheus.GaugeValue, toFloat(peer.Channel != protocol.ChannelDown), labels)
		add("peer_round_trip_seconds", "Smoothed round-trip time to the peer.", prometheus.GaugeValue, peer.RoundTrip.Seconds(), labels)
	}
}

func convertHistogram(name, help string, durations *histogram.Histogram) prometheus.Metric {
	return prometheus.MustNewConstHistogram(prometheus.NewDesc(metricPrefix+name, help, nil, nil), durations.Count(), durations.SumSeconds, durations.GetCumulativeCounts())
}

func toFloat(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
