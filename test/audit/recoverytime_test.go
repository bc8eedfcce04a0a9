package audit

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/config/clientconfig"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

// Only the key directories know the time of the dropped batches.
func TestRecoveryIsDatedAfterTheBatchesOfALeaderWhoseClockWasAhead(t *testing.T) {
	const clockOffset = 15 * time.Second
	t.Parallel()
	cluster, mirrorPath := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	runReader(t, cluster, cluster.LogURL(1), "log", "mirror", mirrorPath).Expect(0)
	cluster.KillReplicas()
	for number := 1; number <= devcluster.ReplicaCount; number++ {
		name := devcluster.ReplicaName(number)
		_, err := cluster.StartReplicaProgram(number, harness.BuildProgram(t, "septet-fleet"), "liar", "--config", cluster.Path(name, "replica.toml"),
			"--behaviour-file", harness.WriteFile(t, cluster.Path(name, "behaviours"), ""), "--clock-offset-file", cluster.Path(name, "clock-offset"))
		harness.Check(t, err)
	}
	waitUntilAllServe(cluster)
	host, err := config.LoadHost(cluster.HostConfigPath())
	harness.Check(t, err)
	statePath := clientconfig.Build(host, nil).StateFile
	earlierState := harness.ReadFile(t, statePath)

	var droppedTime time.Time
	goClient := cluster.OpenClient()
	harness.WaitUntil(t, "a batch is dated ahead", func() error {
		harness.WriteFile(t, cluster.Path(cluster.GetStatus().Leader, "clock-offset"), clockOffset.String())
		receipt, err := goClient.Register(harness.NewContext(t), schema.InstanceName{Service: "orders", Instance: "lost"}, "192.0.2.1:8443")
		if err != nil {
			return err
		}
		if droppedTime = receipt.Head.Seal.Time.Time(); time.Until(droppedTime) < clockOffset/2 {
			return fmt.Errorf("the seal has time %v", droppedTime)
		}
		return nil
	})
	goClient.Close()
	cluster.KillReplicas()
	harness.WriteFile(t, statePath, earlierState)
	restoreAllReplicas(t, cluster, mirrorPath)

	requestPath := filepath.Join(t.TempDir(), "recovery.pem")
	harness.WaitUntil(t, "the recovery is created", func() error { return cluster.RunSeptet("recover", "--accept-loss", "--out", requestPath).Match(0) })
	file, err := config.LoadRequestFile(requestPath)
	harness.Check(t, err)
	if recoveryTime := file.Recovery.Terms.Time.Time(); recoveryTime.Before(droppedTime) || recoveryTime.After(time.Now()) {
		t.Fatalf("the recovery has time %v, expected one from the dropped seal's %v to the present", recoveryTime, droppedTime)
	}
	harness.WaitUntil(t, "the recovery is accepted", func() error { return cluster.RunSeptet("request", "submit", requestPath).Match(0, "accepted") })
	waitUntilAllServe(cluster)
}
