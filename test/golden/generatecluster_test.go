package golden

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

var (
	archivePath = flag.String("archive", "", "write a whole cluster to this new zip file")
	programPath = flag.String("program", "", "the septet program of the release that writes -archive")
	basePort    = flag.Int("base-port", 0, "the first port of that cluster: an unused multiple of 100 from 20000")
	losesData   = flag.Bool("lose-entries", false, "put a recovery with a loss into that cluster's history")
)

// TestGenerateCluster archives a stopped cluster that only -program has written: the key and data
// directories of all members, the admins' keys, a host, and these directories.
//
//	kept, revoked    certificates of the log
//	lagging-mirror   a mirror from before the certificate "last" and a rotation of r3
//	last             the newest certificate
//	mirror, audit    a mirror of the whole log, and the state of its auditor
//	lost             with -lose-entries, a certificate that a recovery has dropped
//	dropped-mirror   with -lose-entries, a mirror of the dropped branch
func TestGenerateCluster(t *testing.T) {
	if *archivePath == "" {
		t.Skip("-archive is not set") //nolint:forbidigo // It writes new golden files, and checks none.
	}
	cluster := startGeneratedCluster(t)
	issue := func(name string) {
		cluster.RunSeptet("cert", "issue", "billing", "--instance", name, "--out", cluster.Path(name), "--timeout=1m").Expect(0)
	}
	updateMirror := func(name string) {
		cluster.RunSeptet("log", "mirror", cluster.Path(name), "--log", cluster.LogURL(7)).Expect(0)
	}
	issue("kept")
	issue("revoked")
	cluster.RunSeptet("cert", "revoke", cluster.Path("revoked")).Expect(0)
	rotateKey(cluster, 1)
	if *losesData {
		updateMirror("restored-mirror")
		issue("lost")
		rotateKey(cluster, 2)
		updateMirror("dropped-mirror")
		restoreReplicas(t, cluster, cluster.Path("restored-mirror"))
		harness.WaitUntil(t, "the recovery is accepted", func() error { return cluster.RunSeptet("recover", "--accept-loss").Match(0, "accepted") })
		waitUntilAllServe(cluster)
		harness.Check(t, os.RemoveAll(cluster.Path("restored-mirror")))
	}
	rotateKey(cluster, 2)
	updateMirror("lagging-mirror")
	rotateKey(cluster, 3)
	issue("last")
	cluster.KillReplicas(1, 2, 3) // Without a quorum the log stops, so the mirror can have all of it.
	cluster.RunSeptet("log", "mirror", cluster.Path("mirror"), "--log", cluster.LogURL(4), "--log", cluster.LogURL(5), "--log", cluster.LogURL(7))
	cluster.RunSeptet("audit", "--once", "--skip-members", "--dir", cluster.Path("audit"), "--log", cluster.Path("mirror"),
		"--head", cluster.Path("last", "receipt.tlog-proof")).Expect(0)
	for number := 4; number <= devcluster.ReplicaCount; number++ {
		harness.Check(t, cluster.Replica(number).Stop())
	}
	writeArchive(t, cluster.Directory)
}

// startGeneratedCluster has -program create the cluster, so that it also writes the configuration files.
func startGeneratedCluster(t *testing.T) *harness.Cluster {
	harness.ReserveFixedPorts(t, *basePort)
	directory := t.TempDir()
	creator := harness.StartProcess(t, filepath.Join(t.TempDir(), "dev.log"), *programPath, "dev", "--dir", directory, "--base-port", strconv.Itoa(*basePort))
	harness.WaitUntil(t, "the cluster is ready", func() error {
		if output := harness.ReadFile(t, creator.LogPath); !slices.Contains(strings.Split(output, "\n"), "ready") {
			return errors.New(output)
		}
		return nil
	})
	harness.Check(t, creator.Stop())
	return harness.StartCluster(t, devcluster.Options{Executable: *programPath, Directory: directory, BasePort: *basePort})
}

// writeArchive omits the files that hold paths or process IDs of this machine.
func writeArchive(t *testing.T, directory string) {
	for _, pattern := range []string{"bin", "env", "hello", "*/*.log", "*/pid"} {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		harness.Check(t, err)
		for _, path := range paths {
			harness.Check(t, os.RemoveAll(path))
		}
	}
	file, err := os.OpenFile(*archivePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	harness.Check(t, err)
	writer := zip.NewWriter(file)
	harness.Check(t, errors.Join(writer.AddFS(os.DirFS(directory)), writer.Close(), file.Close()))
}

func rotateKey(cluster *harness.Cluster, number int) {
	epoch := cluster.GetStatus().Epoch
	cluster.RunSeptet("member", "rotate", devcluster.ReplicaName(number), "--timeout=1m").Expect(0)
	cluster.WaitForStatus(fmt.Sprint("epoch ", epoch, " ends"), func(status harness.Status) bool { return status.Epoch > epoch })
	waitUntilAllServe(cluster)
}

func waitUntilAllServe(cluster *harness.Cluster) {
	cluster.WaitForStatus("all members serve", func(status harness.Status) bool { return status.Serving == devcluster.ReplicaCount })
}

// restoreReplicas replaces every data directory by the content of a mirror, and starts the replicas.
func restoreReplicas(t *testing.T, cluster *harness.Cluster, mirrorPath string) {
	for number := 1; number <= devcluster.ReplicaCount; number++ {
		if process := cluster.Replica(number); process != nil {
			process.Kill()
		}
	}
	for number := 1; number <= devcluster.ReplicaCount; number++ {
		dataPath := cluster.Path(devcluster.ReplicaName(number), "data")
		harness.Check(t, os.RemoveAll(dataPath))
		cluster.RunSeptet("log", "restore", dataPath, "--log", mirrorPath).Expect(0, "restored")
	}
	cluster.StartReplicas()
}
