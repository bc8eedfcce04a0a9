// Package golden opens the files of each state version. They come from a throwaway cluster, so
// the keys among them protect nothing. Never regenerate a version that has been released.
package golden

import (
	"crypto/rand"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wal"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/node"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
	"github.com/lomafreight/septet/verify"
)

func TestMain(m *testing.M) { harness.Main(m) }

// copyFiles returns a writable copy of the files of version, and their genesis.
func copyFiles(t *testing.T, version string) (directory string, genesis *schema.Genesis) {
	directory = t.TempDir()
	harness.Check(t, os.CopyFS(directory, os.DirFS(filepath.Join("testdata", version))))
	signed, err := config.LoadGenesis(filepath.Join(directory, "genesis.pem"))
	harness.Check(t, err)
	harness.Check(t, verify.CheckGenesis(signed))
	return directory, &signed.Genesis
}

func TestReplicaOfVersion1Opens(t *testing.T) { checkReplica(t, "v1") }
func TestReplicaOfVersion2Opens(t *testing.T) { checkReplica(t, "v2") }
func TestReplicaOfVersion3Opens(t *testing.T) { checkReplica(t, "v3") }
func TestReplicaOfVersion4Opens(t *testing.T) { checkReplica(t, "v4") }

func TestFilesOfRelease17dd522Open(t *testing.T) {
	checkReplica(t, "v2-17dd522")
	checkMirrorAndAuditState(t, "v2-17dd522")
}

func TestMirrorAndAuditStateOfVersion1Open(t *testing.T) { checkMirrorAndAuditState(t, "v1") }
func TestMirrorAndAuditStateOfVersion2Open(t *testing.T) { checkMirrorAndAuditState(t, "v2") }
func TestMirrorAndAuditStateOfVersion3Open(t *testing.T) { checkMirrorAndAuditState(t, "v3") }
func TestMirrorAndAuditStateOfVersion4Open(t *testing.T) { checkMirrorAndAuditState(t, "v4") }

// checkReplica opens the replica but does not start it, since its peers' addresses belong to nobody.
func checkReplica(t *testing.T, version string) {
	directory, genesis := copyFiles(t, version)
	keyDirectory, dataDirectory := disk.Directory(filepath.Join(directory, "keys")), disk.Directory(filepath.Join(directory, "data"))
	var warnings strings.Builder
	logger := slog.New(slog.NewTextHandler(&warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
	replica, err := node.Open(node.Config{
		Name: "r1", Genesis: genesis, KeyDirectory: keyDirectory, DataDirectory: dataDirectory, Scheduler: sched.NewLoop(), Random: rand.Reader, Logger: logger,
	})
	harness.Check(t, err)
	harness.Check(t, replica.Close())

	// Earlier releases refuse the directory if the two lines are equal and are not the hash alone.
	if lines := strings.Fields(harness.ReadFile(t, filepath.Join(directory, "data", "genesis-hash"))); lines[0] != lines[1] || lines[0] == genesis.Hash().String() {
		t.Errorf("genesis-hash has the lines %q, with which an earlier release opens the directory", lines)
	}

	opened, stored, err := ledger.Open(dataDirectory, genesis, logger)
	harness.Check(t, err)
	defer opened.Close()
	if warnings.Len() > 0 || stored.Head == nil || stored.SnapshotSize <= 2 || opened.Log.Size() <= logstore.TileWidth {
		t.Fatalf("log has size %d, head %v and snapshot size %d, expected all files to be in use:\n%s", opened.Log.Size(), stored.Head, stored.SnapshotSize, &warnings)
	}
	_, err = opened.Log.ReadEntries(0, opened.Log.Size(), 1<<30)
	harness.Check(t, err)

	keys, err := keystore.Open(keyDirectory, rand.Reader)
	harness.Check(t, err)
	view := stored.Batches[len(stored.Batches)-1].View
	if !keys.MayVote() || view.Membership().ByKey(schema.PublicKeyOf(keys.Signing)) == nil || keys.Threshold.GetShares(view.Sharing()) == nil {
		t.Error("the keys are not those of a voting member with shares")
	}
	votes, _, records, err := wal.Open(dataDirectory, "wal")
	harness.Check(t, err)
	defer votes.Close()
	if slot, err := pbft.ReadHighWaterMark(records); err != nil || slot == 0 {
		t.Errorf("the WAL gives slot %d and %v, expected its votes", slot, err)
	}

	credential, err := credentials.Load(filepath.Join(directory, "certificate"), stored.Chain)
	harness.Check(t, err)
	if entry, err := opened.Log.ReadEntry(credential.Receipt.Index); err != nil || string(entry) != string(credential.Receipt.Entry) {
		t.Errorf("the log does not have the receipt's entry: %v", err)
	}
}

func checkMirrorAndAuditState(t *testing.T, version string) {
	directory, genesis := copyFiles(t, version)
	septet, mirror := harness.BuildProgram(t, "septet"), filepath.Join(directory, "mirror")
	receipt := filepath.Join(directory, "certificate", "receipt.tlog-proof")
	source := []string{"--genesis-hash", genesis.Hash().String(), "--log", mirror}
	for state, expected := range map[string]string{t.TempDir(): "entries 0 to", filepath.Join(directory, "audit"): "(0 new)"} {
		harness.Run(t, septet, append([]string{"audit", "--once", "--skip-members", "--dir", state, "--head", receipt}, source...)...).Expect(0, expected, receipt)
		harness.Run(t, septet, "log", "search", "billing", "--dir", state).Expect(0, "golden")
	}
	enrolments := harness.Run(t, septet, "log", "search", "--operation", "Enroll", "--dir", filepath.Join(directory, "audit"))
	if isPartial := strings.Contains(enrolments.Stderr, "new directory"); isPartial != (version == "v1") {
		t.Errorf("a search of the index of %s prints %q, expected a warning only for v1", version, enrolments.Stderr)
	}
	harness.Run(t, septet, append([]string{"log", "restore", t.TempDir()}, source...)...).Expect(0)
	harness.RequirePrograms(t, "python3")
	harness.Run(t, "python3", "-B", "../../tools/verifier/verify_receipt.py", "--genesis-hash", genesis.Hash().String(),
		"--chain", filepath.Join(mirror, "chain"), receipt).Expect(0, "verified: certificate")
}
