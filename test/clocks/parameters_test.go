package clocks

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/test/harness"
	"github.com/lomafreight/septet/test/scenario"
)

const exitRejected = 3

func TestParameterChangeNeitherStopsTheClusterNorUndoesAnother(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{CertificateLifetime: 10 * time.Minute})
	cluster.ConvertToLiars(5, 6, 7)
	cluster.SetClockOffset(14*time.Second, 5, 6, 7)
	cluster.WaitUntilHealthy(scenario.AllReplicas...)
	timeout := "--timeout=" + harness.Timeout.String()
	cluster.RunSeptet("parameters", "set", "--max-clock-skew=2s", timeout).Expect(exitRejected, "would stop all writes")
	cluster.RunSeptet("parameters", "set", "--max-clock-skew=25s", timeout).Expect(0)

	retention, rotation := cluster.Path("retention.pem"), cluster.Path("rotation.pem")
	cluster.RunSeptet("parameters", "set", "--retention=400d", "--out", retention).Expect(0)
	cluster.WaitForProgress(8)
	cluster.RunSeptet("parameters", "set", "--key-rotation-interval=1d", "--out", rotation).Expect(0)
	cluster.RunSeptet("request", "submit", retention, timeout).Expect(0)
	cluster.RunSeptet("request", "submit", rotation, timeout).Expect(exitRejected, "another change has committed")
	cluster.RunSeptet("parameters", "show").Expect(0, "400d")
}
