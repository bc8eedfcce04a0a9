package golden

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// A storedCluster is a file of TestGenerateCluster. Its genesis fixes basePort.
type storedCluster struct {
	name     string
	basePort int
}

var storedClusters = []storedCluster{{"ef92d7e", 20000}, {"17dd522", 20100}, {"846c52b0", 20200}, {"846c52b0-recovered", 20300}}

// runForEachCluster runs test on a copy of each stored cluster, of which no process runs yet.
func runForEachCluster(t *testing.T, test func(t *testing.T, options devcluster.Options)) {
	for _, stored := range storedClusters {
		t.Run(stored.name, func(t *testing.T) {
			t.Parallel()
			harness.ReserveFixedPorts(t, stored.basePort)
			test(t, devcluster.Options{Directory: extractCluster(t, stored.name), BasePort: stored.basePort})
		})
	}
}

func extractCluster(t *testing.T, name string) (directory string) {
	archive, err := zip.OpenReader(filepath.Join("testdata", "clusters", name+".zip"))
	harness.Check(t, err)
	defer archive.Close()
	directory = t.TempDir()
	harness.Check(t, os.CopyFS(directory, archive))
	for _, file := range archive.File {
		harness.Check(t, os.Chmod(filepath.Join(directory, filepath.FromSlash(file.Name)), file.Mode()&fs.ModePerm))
	}
	harness.WriteFile(t, filepath.Join(directory, "env"), "") // devcluster then knows that the host is enrolled
	return directory
}

// checkHistory requires that the running cluster issues, and that its log has each of the stored certificates.
func checkHistory(t *testing.T, cluster *harness.Cluster, certificateNames ...string) {
	waitUntilAllServe(cluster)
	cluster.RunSeptet("cert", "verify", cluster.IssueCertificate("billing", "new")).Expect(0, "verified")
	arguments := []string{"audit", "--once", "--dir", t.TempDir(), "--log", cluster.LogURL(4)}
	for _, name := range certificateNames {
		arguments = append(arguments, "--head", cluster.Path(name, "receipt.tlog-proof"))
	}
	cluster.RunSeptet(arguments...).Expect(0, "entries 0 to")
}

func TestStoredClustersResume(t *testing.T) {
	t.Parallel()
	runForEachCluster(t, func(t *testing.T, options devcluster.Options) {
		cluster := harness.StartCluster(t, options)
		checkHistory(t, cluster, "kept", "revoked", "last")
		cluster.RunSeptet("audit", "--once", "--dir", cluster.Path("audit"), "--log", cluster.LogURL(1)).Expect(0)
		cluster.RunSeptet("log", "mirror", cluster.Path("mirror"), "--log", cluster.LogURL(1)).Expect(0)
	})
}
