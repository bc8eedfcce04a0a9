package replica

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/envtest"
)

func TestMetricsAreGatheredWhileAMemberIsReplacedUnderItsName(t *testing.T) {
	r := new(report)
	r.View = envtest.NewReplica(t).GetView()
	r.Peers = []protocol.PeerStatus{{Name: "r3", Channel: protocol.ChannelDown}, {Name: "r3", IsPending: true, Channel: protocol.ChannelRecovery}}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(r.Collect))
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		if series := family.GetMetric(); family.GetName() == metricPrefix+"peer_up" && len(series) == 1 && series[0].GetGauge().GetValue() == 0 {
			return
		}
	}
	t.Error("expected one series of peer_up, with the value 0 of the current member")
}
