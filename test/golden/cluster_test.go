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
	// recordsLogSize says whether the key directories of its release bound a loss.
	recordsLogSize bool
}

var (
	recoveredCluster = storedCluster{"846c52b0-recovered", 20300, true}
	storedClusters   = []storedCluster{{"ef92d7e", 20000, false}, {"17dd522", 20100, false}, {"846c52b0", 20200, true}, recoveredCluster, {"version4-recovered", 20400, true}}
)

// openStoredCluster returns a copy of stored, of which no process runs yet.
func openStoredCluster(t *testing.T, stored storedCluster) *harness.Cluster {
	harness.ReserveFixedPorts(t, stored.basePort)
	return harness.OpenCluster(t, devcluster.Options{Directory: extractCluster(t, stored.name), BasePort: stored.basePort})
}

func runForEachCluster(t *testing.T, test func(*testing.T, storedCluster, *harness.Cluster)) {
	for _, stored := range storedClusters {
		t.Run(stored.name, func(t *testing.T) {
			t.Parallel()
			test(t, stored, openStoredCluster(t, stored))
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
	return directory
}
