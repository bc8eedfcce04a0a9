package sim

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names"
)

const year = 365 * 24 * time.Hour

func TestTwoWrongClocksChangeNoAnswer(t *testing.T) {
	cluster, workload := bootCluster(t)
	cluster.Replicas[0].ClockOffset, cluster.Replicas[1].ClockOffset = year, -year
	require(t, cluster.RunFor(10*time.Second))
	require(t, workload.Drain(10*time.Second, cluster.Replicas...))
	for _, issued := range workload.Issued {
		certificate, err := x509.ParseCertificate(issued.Signed)
		require(t, err)
		if distance := certificate.NotBefore.Sub(cluster.clock.WallTime()).Abs(); distance > time.Minute {
			t.Errorf("certificate %v starts %v from the true time", certificate.SerialNumber, distance)
		}
	}
	if workload.FailedLookups > 0 {
		t.Errorf("%d lookups failed", workload.FailedLookups)
	}
}

func TestAllClocksJumpAYearAndReturn(t *testing.T) {
	cluster, workload := bootCluster(t)
	for _, offset := range []time.Duration{year, 0, -year, 0} {
		cluster.ClockOffset = offset
		requireProgress(t, workload, 10*time.Second)
	}
	require(t, workload.Drain(5*time.Second, cluster.Replicas...))
	requireNormalChannels(t, cluster, cluster.Replicas...)
	require(t, cluster.RunFor(names.MaxStaleness))

	answer, err := workload.resolver.Lookup(names.Query{Service: "service-0", All: true})
	require(t, err)
	if expected := len(workload.registered[0]); len(answer.Endpoints) != expected {
		t.Errorf("service-0 has %d endpoints, expected %d", len(answer.Endpoints), expected)
	}
	if age := answer.Head.Seal.Age; age > 2*time.Minute {
		t.Errorf("the log's age is %v after the jumps", age)
	}
	if first := cluster.Replicas[0].Node.Log().FirstIndex(); first != 0 {
		t.Errorf("entries before %d were pruned", first)
	}
}
