package sim

import (
	"flag"
	"os"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

var (
	seedFlag = flag.Uint64("seed", 1, "seed of the scenarios")
	logFlag  = flag.Bool("log", false, "print the replicas' logs")
)

const requestInterval = 200 * time.Millisecond

func TestMain(m *testing.M) { testutil.RunSimulations(m) }

func isShortened() bool { return HasRaceDetector || testing.Short() }

// skipIfShortened leaves a shortened run with one random history and the test of reproducibility.
func skipIfShortened(t *testing.T) {
	t.Helper()
	if isShortened() {
		t.Skip("skipped with -short or -race") //nolint:forbidigo // .ci/run also runs the package without either.
	}
}

func newCluster(t *testing.T) *Cluster {
	skipIfShortened(t)
	t.Parallel()
	options := Options{Seed: *seedFlag}
	if *logFlag {
		options.Log = os.Stderr
	}
	return New(options)
}

// bootCluster returns a cluster that has served a workload for a second.
func bootCluster(t *testing.T) (*Cluster, *Workload) {
	t.Helper()
	cluster := newCluster(t)
	workload, err := cluster.Boot(requestInterval)
	require(t, err)
	require(t, cluster.RunFor(time.Second))
	return cluster, workload
}

func require(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// requireProgress waits for a certificate that is requested from now on.
func requireProgress(t *testing.T, w *Workload, timeout time.Duration) {
	t.Helper()
	started := w.StartedCount
	require(t, w.cluster.RunUntil(timeout, "a new certificate is issued", func() bool { return len(w.Issued) > started }))
}

func findLeader(t *testing.T, cluster *Cluster) *Replica {
	t.Helper()
	var leader *Replica
	require(t, cluster.RunUntil(10*time.Second, "there is a leader", func() bool {
		for _, replica := range cluster.Replicas {
			if replica.Node != nil && replica.Node.Status().Leader == replica.Name {
				leader = replica
			}
		}
		return leader != nil
	}))
	return leader
}

func requireNormalChannels(t *testing.T, cluster *Cluster, replicas ...*Replica) {
	t.Helper()
	require(t, cluster.RunUntil(5*time.Second, "no recovery connection is open", func() bool {
		for _, replica := range replicas {
			for _, peer := range replica.Node.Status().Peers {
				if peer.Channel == protocol.ChannelRecovery {
					return false
				}
			}
		}
		return true
	}))
}

func crashAll(replicas ...*Replica) {
	for _, replica := range replicas {
		replica.Crash()
	}
}

func startAll(replicas ...*Replica) {
	for _, replica := range replicas {
		replica.Start()
	}
}
