package sim

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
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
	change := &schema.SetParameters{Parameters: parameters}
	testutil.ExpectErrorText(t, workload.Administer(change), "would stop all writes")
	workload.Submitter.Sign(workload.head, change, requestValidity, cluster.AdminKeys[:2], func(request *schema.Request, err error) {
		require(t, err)
		workload.Call(cluster.Replicas[0], &protocol.Submit{Request: request.Marshal()}, func(_ protocol.Message, err error) { require(t, err) })
	})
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
