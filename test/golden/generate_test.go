package golden

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

var outputDirectory = flag.String("generate", "", "write the files of the current format version to this new directory")

// TestGenerate writes a log with a full tile, a snapshot, a revocation and a key rotation.
func TestGenerate(t *testing.T) {
	if *outputDirectory == "" {
		t.Skip("-generate is not set")
	}
	harness.Check(t, os.Mkdir(*outputDirectory, 0o755))
	getPath := func(name string) string { return filepath.Join(*outputDirectory, name) }
	cluster := harness.StartCluster(t, devcluster.Options{CertificateLifetime: time.Minute, GenesisArguments: []string{"--retention", "1m"}})
	cluster.RunSeptet("cert", "issue", "billing", "--instance", "golden", "--out", getPath("certificate")).Expect(0)
	cluster.RunSeptet("name", "register", "billing", "--instance", "golden", "--address", "192.0.2.1:8443").Expect(0)
	cluster.RunSeptet("cert", "revoke", cluster.IssueCertificate("billing", "revoked")).Expect(0)
	load := cluster.StartLoad()
	cluster.WaitForStatus("the first tile is full", func(status harness.Status) bool { return status.Size > 256 })
	load.Stop()
	harness.WaitUntil(t, "r1 has a snapshot", func() error {
		if paths, _ := filepath.Glob(cluster.Path("r1", "data", "snapshots", "0*")); len(paths) == 0 {
			return errors.New("it has none")
		}
		return nil
	})
	cluster.RunSeptet("member", "rotate", "r1").Expect(0)
	cluster.WaitForStatus("r1 has rotated", func(status harness.Status) bool { return status.Epoch == 2 })
	cluster.IssueCertificate("billing", "last")
	cluster.RunSeptet("log", "mirror", getPath("mirror"), "--log", cluster.LogURL(1)).Expect(0)
	cluster.RunSeptet("audit", "--once", "--skip-members", "--dir", getPath("audit"), "--log", getPath("mirror")).Expect(0)
	harness.Check(t, cluster.Replica(1).Stop())
	for _, name := range []string{"keys", "data"} {
		harness.Check(t, os.CopyFS(getPath(name), os.DirFS(cluster.Path("r1", name))))
	}
	harness.WriteFile(t, getPath("genesis.pem"), harness.ReadFile(t, cluster.Path("genesis.pem")))
}
