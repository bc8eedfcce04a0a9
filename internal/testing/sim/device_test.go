package sim

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/node"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/schema"
)

func TestScrubFindsDamageBehindThePageCache(t *testing.T) {
	s := newRepairScenario(t, true)
	replica := s.faultTarget
	for _, path := range []string{"genesis-hash", "chain", listSnapshotPaths(replica)[0]} {
		require(t, replica.Data.DamageDevice(path, 40))
	}
	require(t, replica.Keys.DamageDevice("secrets", 40))
	s.waitUntil(scrubTimeout, "the four files are found", func() bool { return replica.Node.Stats().DamagedFileCount == 4 })
	s.waitUntil(scrubTimeout, "the snapshot is repaired", func() bool { return replica.Node.Stats().SnapshotsRepaired > 0 })
	replica.Crash()
	requireLearnerAtStart(t, replica, false)
	if count := replica.Node.Stats().DamagedFileCount; count > 0 {
		t.Errorf("the start has found %d damaged files, expected none", count)
	}
}

func TestUnreadableFileIsRepairedAtTheStart(t *testing.T) {
	for _, prefix := range []string{"genesis-hash", "wal", "log/checkpoint", "log/journal-"} {
		t.Run(prefix, func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
			replica := cluster.Replicas[6]
			workload.FloodRegistrations(replica, logstore.TileWidth)
			require(t, cluster.RunFor(3*time.Second))
			killProcess(replica)
			paths := replica.Data.ListPaths()
			require(t, replica.Data.FailBlock(paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasPrefix(path, prefix) })], 0))
			replica.Start()
			require(t, replica.Failure)
			require(t, cluster.WaitUntilServing(10*time.Second, replica))
			waitForMargin(t, cluster, 2)
		})
	}
}

// An offlineDevice fails each read and each creation.
type offlineDevice struct{ *memdisk.Disk }

func (offlineDevice) ReadFile(string) ([]byte, error)               { return nil, syscall.EIO }
func (offlineDevice) Create(string, fs.FileMode) (disk.File, error) { return nil, syscall.EIO }

func TestStartOnAnOfflineDeviceMakesNoLearner(t *testing.T) {
	cluster, _ := bootCluster(t)
	replica := cluster.Replicas[6]
	replica.Crash()
	p := &process{replica: replica}
	_, err := node.Open(node.Config{
		Name: replica.Name, Genesis: cluster.Genesis, KeyDirectory: replica.Keys, DataDirectory: offlineDevice{replica.Data},
		Scheduler: p, Network: p, Random: cluster.entropy, Logger: replica.newLogger(),
	})
	if !errors.Is(err, syscall.EIO) {
		t.Fatalf("Open returned %v, expected %v", err, syscall.EIO)
	}
	requireLearnerAtStart(t, replica, false)
}

func TestQuorumWithDamagedChainsWaitsForAnIntactOne(t *testing.T) {
	cluster, workload := bootCluster(t)
	damaged := cluster.Replicas[:5]
	requireProgress(t, workload, time.Second)
	crashAll(cluster.Replicas...)
	for _, replica := range damaged {
		require(t, disk.WriteFile(replica.Data, "chain", make([]byte, 100), 0o600))
	}
	// The copy in the key directory suffices.
	startAll(damaged...)
	requireProgress(t, workload, 3*time.Second)
	crashAll(damaged...)
	for _, replica := range damaged {
		require(t, disk.WriteFile(replica.Data, "chain", make([]byte, 100), 0o600))
		require(t, disk.WriteFile(replica.Keys, keystore.ChainFileName, make([]byte, 100), 0o600))
	}
	startAll(damaged...)
	require(t, cluster.RunFor(3*time.Second))
	if slices.ContainsFunc(damaged, (*Replica).IsServing) {
		t.Fatalf("a member serves without its chain:\n%s", cluster.Describe())
	}
	if waitingFor := damaged[0].Node.Status().WaitingFor; !strings.Contains(waitingFor, "an intact epoch chain") {
		t.Errorf("the member waits for %q, expected an intact epoch chain", waitingFor)
	}
	startAll(cluster.Replicas...)
	waitForMargin(t, cluster, 2)
	require(t, workload.Drain(10*time.Second, cluster.Replicas...))
}

func TestEveryMemberKeepsTheLinksOfADamagedChain(t *testing.T) {
	cluster, workload := bootCluster(t)
	crashAll(cluster.Replicas...)
	for _, replica := range cluster.Replicas {
		require(t, disk.WriteFile(replica.Data, "chain", append(readPath(replica.Data, "chain"), 0), 0o600))
		require(t, replica.Data.FlipBit("chain", 100))
	}
	startAll(cluster.Replicas...)
	require(t, workload.Drain(10*time.Second, cluster.Replicas...))
}

func readCheckpoint(t *testing.T, replica *Replica) (note []byte) {
	t.Helper()
	replica.Node.GetCheckpoint(func(served []byte) { note = served })
	require(t, replica.cluster.RunUntil(time.Second, "the checkpoint is served", func() bool { return note != nil }))
	return replica.Node.SaveServedCheckpoint(note)
}

func TestRestartServesNoSmallerCheckpoint(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	replica := cluster.Replicas[0]
	commitOneBatch(t, workload, replica)
	expected := readCheckpoint(t, replica)
	killProcess(replica)
	crashAll(cluster.Replicas[1:]...)
	replica.Start()
	if note := readCheckpoint(t, replica); !bytes.Equal(note, expected) {
		t.Errorf("the checkpoint is\n%s\nexpected\n%s", note, expected)
	}
}

func TestFirstCheckpointReadReplacesADamagedServedHead(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	replica := cluster.Replicas[0]
	commitOneBatch(t, workload, replica)
	readCheckpoint(t, replica)
	killProcess(replica)
	crashAll(cluster.Replicas[1:]...)
	replica.Start()
	expected := bytes.Clone(readPath(replica.Data, "served-head"))
	require(t, disk.WriteFile(replica.Data, "served-head", make([]byte, len(expected)), 0o600))
	readCheckpoint(t, replica)
	if !bytes.Equal(readPath(replica.Data, "served-head"), expected) {
		t.Error("served-head is still damaged after a read of the checkpoint")
	}
}

// The simulated disk refuses an overwrite too, like a full file system that copies on write.
func TestFullDiskServesTheStoredCheckpoint(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	replica := cluster.Replicas[0]
	if data, err := replica.Data.ReadFile("served-head"); len(data) == 0 {
		t.Errorf("served-head is not allocated before the first read: %v", err)
	}
	stored := readCheckpoint(t, replica)
	commitOneBatch(t, workload, replica)
	require(t, cluster.RunFor(100*time.Millisecond))
	freeSpace := replica.Data.ExhaustSpace("served-head")
	if note := readCheckpoint(t, replica); !bytes.Equal(note, stored) {
		t.Errorf("the checkpoint is\n%s\nexpected the stored one\n%s", note, stored)
	}
	freeSpace()
	if note := readCheckpoint(t, replica); bytes.Equal(note, stored) {
		t.Errorf("with free space the checkpoint is still\n%s", note)
	}
}

func TestUnreadableSuspectKeyCausesOneRotation(t *testing.T) {
	cluster, _ := bootIdleCluster(t, state.MaxStateVersion)
	replica := cluster.Replicas[6]
	require(t, disk.WriteFile(replica.Keys, "suspect-key", make([]byte, 32), 0o600))
	require(t, replica.Keys.FailBlock("suspect-key", 0))
	for _, isRotationExpected := range []bool{true, false} {
		replica.Crash()
		replica.Start()
		require(t, replica.Failure)
		epoch := replica.Node.Chain().Epoch()
		require(t, cluster.RunFor(15*time.Second))
		if hasRotated := replica.Node.Chain().Epoch() > epoch; hasRotated != isRotationExpected {
			t.Fatalf("hasRotated = %v, expected %v", hasRotated, isRotationExpected)
		}
	}
}

func TestWaitingCheckpointReadEndsWhenTheDiskFills(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	replica := cluster.Replicas[0]
	dropMessages(cluster, func(_ *Replica, outer peermsg.Message, _ pbft.Message) bool { return isType[*peermsg.Signing](outer) })
	commitOneBatch(t, workload, replica)
	var notes [][]byte
	replica.Node.GetCheckpoint(func(note []byte) { notes = append(notes, note) })
	if len(notes) > 0 {
		t.Fatal("the read did not wait for an origin signature")
	}
	replica.Data.ExhaustSpace("")
	workload.FloodRegistrations(replica, 1)
	require(t, cluster.RunUntil(400*time.Millisecond, "the replica fails", func() bool { return replica.Failure != nil }))
	if len(notes) != 1 || notes[0] == nil {
		t.Errorf("the read has received %q, expected one checkpoint", notes)
	}
}

// The copies of a link may have different cosignatures, so a mirror's chain can differ from a key directory's of the same epoch.
func TestRestoredChainIsNoDamageOfTheKeyDirectory(t *testing.T) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	for _, replica := range cluster.Replicas {
		require(t, workload.Administer(&schema.RequireRotation{Member: replica.Name}))
		require(t, cluster.RunFor(2*time.Second))
	}
	source := cluster.Replicas[0]
	if !slices.ContainsFunc(cluster.Replicas, func(r *Replica) bool { return !bytes.Equal(r.Node.Chain().Marshal(), source.Node.Chain().Marshal()) }) {
		t.Fatal("all members have the same copies of the links")
	}
	createLogBackup(t, source)(cluster.Replicas...)
	require(t, cluster.RunFor(scrubTimeout))
	for _, replica := range cluster.Replicas {
		if count := replica.Node.Stats().DamagedFileCount; count > 0 {
			t.Errorf("%s has found %d damaged files, expected 0", replica.Name, count)
		}
	}
}
