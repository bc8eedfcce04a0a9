package sim

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

func TestMaxClockSkewBelowTheRealSkewCanBeRaisedAgain(t *testing.T) {
	cluster, workload := bootCluster(t)
	workload.Interval = time.Minute
	for index, replica := range cluster.Replicas {
		replica.ClockOffset = time.Duration(index) * 4 * time.Second
	}
	parameters := cluster.Genesis.Parameters
	parameters.MaxClockSkew = time.Second
	require(t, workload.Administer(&schema.SetParameters{Parameters: parameters}))
	require(t, cluster.RunFor(time.Second))
	stalled := workload.Submit(&schema.RenewEnrolment{}, []ed25519.PrivateKey{workload.Key}, nil)
	require(t, cluster.RunFor(time.Minute))
	if stalled.HasEnded() {
		t.Fatalf("a request has ended with refusal %v, although no two clocks are within the maximum skew", stalled.Refusal)
	}

	require(t, workload.Administer(&schema.SetParameters{Parameters: cluster.Genesis.Parameters}))
	workload.Issue()
	require(t, workload.Drain(10*time.Second))
}
