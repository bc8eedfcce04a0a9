package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// Anonymous sessions count as load, and no final deadline overrides a heavy load. The replicas could serve the renewal at once.
func TestKnownBugLyingRelaysAndAnonymousSessionsLetAShortCertificateExpire(t *testing.T) {
	skipIfShortened(t)
	t.Parallel()
	cluster := New(Options{Seed: *seedFlag, Parameters: schema.DefaultParameters(time.Minute)})
	startAll(cluster.Replicas...)
	require(t, cluster.WaitUntilServing(time.Minute, cluster.Replicas...))
	_, err := cluster.StartRelays(0, 0, 0)
	require(t, err)
	agent := startAgent(t, cluster, "h0")
	require(t, cluster.RunFor(10*time.Second))
	withholdCertificates(cluster)
	sched.Every(agent.Scheduler, 100*time.Millisecond, func() {
		for _, replica := range cluster.Replicas[:5] {
			for range 60 {
				replica.Node.NewSession(schema.PublicKey{}, func(protocol.Frame) {}).Close()
			}
		}
	})
	require(t, cluster.RunFor(55*time.Second))
	if usable, _ := agent.identities[agent.Name].GetUsableCredential(); usable != nil {
		t.Fatal("the certificate was renewed before its expiry: invert this test, and remove the bug from the README")
	}
}

// One answer shows that datagrams pass, but a light load needs f+1. With none, the fallback takes at most 8 s for each relay.
func TestKnownBugTwoReplicasThatAnswerDatagramsDelayTheFallback(t *testing.T) {
	cluster, workload := bootWithRelays(t, 0, 0, 0)
	for _, replica := range cluster.Replicas[2:] {
		replica.DropsDatagrams = true
	}
	if elapsed := measureWithheldRenewal(t, cluster, workload); elapsed < time.Minute {
		t.Fatalf("the renewal has taken %v: invert this test, and remove the bug from the README", elapsed)
	}
}
