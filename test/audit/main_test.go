// Package audit tests auditors, mirrors and stored history against real replicas.
package audit

import (
	"fmt"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// The exit codes of septet.
const (
	exitFailure      = 1
	exitInvalidInput = 2
	exitUnavailable  = 4
	exitNotFound     = 5
	exitMisbehaviour = 6
	exitAlert        = 7
)

func TestMain(m *testing.M) { harness.Main(m) }

// runReader runs a command with only the genesis hash and one source, and no host configuration.
func runReader(t *testing.T, cluster *harness.Cluster, source string, arguments ...string) harness.Result {
	return harness.Run(t, cluster.Executable, append(arguments, "--genesis-hash", cluster.Genesis.Hash().String(), "--log", source)...)
}

// growLog adds more than two bundles of entries.
func growLog(cluster *harness.Cluster) *harness.Load {
	load := cluster.StartPacedLoad(0)
	load.WaitForProgress(520)
	load.Stop()
	return load
}

func rotateKey(cluster *harness.Cluster, number int) {
	epoch := cluster.GetStatus().Epoch
	cluster.RunSeptet("member", "rotate", devcluster.ReplicaName(number), "--timeout", harness.Timeout.String()).Expect(0)
	cluster.WaitForStatus(fmt.Sprint("epoch ", epoch, " ends"), func(status harness.Status) bool { return status.Epoch > epoch })
}

func waitUntilAllServe(cluster *harness.Cluster) {
	cluster.WaitForStatus("all members serve", func(status harness.Status) bool { return status.Serving == devcluster.ReplicaCount })
}
