package sim

import (
	"bytes"
	"errors"
	"log/slog"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/replica/node"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/schema"
)

const (
	// A period outlasts each test, so that pruning does not move the replay start past the damage.
	repairPeriod    = 140 * time.Second
	repairRetention = 8 * repairPeriod
	// scrubTimeout covers a pass over ten snapshots, the pause after it and a repair.
	scrubTimeout = 30 * time.Second
)

// A repairScenario is a cluster that has pruned. The replay start of faultTarget is more than a
// bundle away from that of its peers.
type repairScenario struct {
	*testing.T
	*Cluster
	workload    *Workload
	faultTarget *Replica
}

func newRepairScenario(t *testing.T, isTargetEarlier bool) *repairScenario {
	t.Helper()
	cluster, workload := bootWithRetention(t, repairRetention)
	s := &repairScenario{t, cluster, workload, cluster.Replicas[6]}
	workload.Avoid(s.faultTarget)
	workload.FloodRegistrations(s.Replicas[2], logstore.TileWidth)

	// The peers save snapshots at whole seconds, and the target half a second later.
	s.runToPhase(500 * time.Millisecond)
	s.faultTarget.Crash()
	s.faultTarget.Start()
	startPhase := 550 * time.Millisecond
	if isTargetEarlier {
		startPhase = 50 * time.Millisecond
	}
	for period := range 9 {
		s.runToPhase(startPhase)
		age := time.Duration(period+1) * repairPeriod
		if period == 8 {
			age += cluster.Genesis.Parameters.MaxAgeStep() // so that both snapshots of the first period have expired
		}
		for s.Replicas[0].Node.CommittedView().Seal().Age < age {
			s.ClockOffset += cluster.Genesis.Parameters.MaxAgeStep()
			workload.FloodRegistrations(s.Replicas[2], 1)
			require(t, s.RunFor(50*time.Millisecond))
		}
		s.runToPhase(startPhase + 500*time.Millisecond)
		if period == 0 {
			workload.FloodRegistrations(s.Replicas[2], logstore.TileWidth)
		}
		require(t, s.RunFor(time.Millisecond))
	}
	require(t, s.RunFor(2*time.Second))
	own, other := s.faultTarget.Node.Log().FirstIndex(), s.Replicas[0].Node.Log().FirstIndex()
	if own == 0 || other == 0 || own == other || own < other != isTargetEarlier {
		t.Fatalf("the target starts at index %d and a peer at %d, with isTargetEarlier=%v", own, other, isTargetEarlier)
	}
	return s
}

// runToPhase runs until the time is phase past a whole second.
func (s *repairScenario) runToPhase(phase time.Duration) {
	require(s.T, s.RunFor((phase-s.Now()%time.Second+time.Second)%time.Second))
}

func listPaths(replica *Replica, prefix string) []string {
	return slices.DeleteFunc(replica.Data.ListPaths(), func(path string) bool { return !strings.HasPrefix(path, prefix) })
}

func listSnapshotPaths(replica *Replica) []string { return listPaths(replica, "snapshots/0") }

func readPath(directory disk.FS, filePath string) []byte {
	if parent, _ := path.Split(filePath); parent != "" {
		directory, _ = directory.Sub(path.Clean(parent))
	}
	content, _ := directory.ReadFile(path.Base(filePath)) // nil if absent
	return content
}

// hasReplayStart reports whether replica serves a snapshot that an auditor accepts, and every entry
// after it. Whatever it serves must verify.
func (s *repairScenario) hasReplayStart(replica *Replica) bool {
	snapshot, err := replica.Node.OpenReplayStart()
	if err != nil {
		return false
	}
	defer snapshot.Close()
	head, machine, err := ledger.ReadSnapshot(snapshot, replica.Node.Chain())
	require(s.T, err)
	log := replica.Node.Log()
	return log.Stats().MissingTileCount == 0 && head.Size >= log.FirstIndex() &&
		replica.Node.CommittedView().Seal().Age-head.Seal.Age >= machine.View().Parameters().Retention
}

// waitUntil polls condition, which may be expensive, four times a second.
func (s *repairScenario) waitUntil(timeout time.Duration, description string, condition func() bool) {
	s.Helper()
	for deadline := s.Now() + timeout; !condition(); require(s.T, s.RunFor(250*time.Millisecond)) {
		if s.Now() > deadline {
			s.Fatalf("after %v it is not true that %s\n%s", timeout, description, s.Describe())
		}
	}
}

func (s *repairScenario) requireReplayStart(timeout time.Duration) {
	s.Helper()
	s.waitUntil(timeout, "the target has a replay start", func() bool { return s.hasReplayStart(s.faultTarget) })
	requireReplayFromSnapshot(s.T, s.faultTarget)
	requireNothingYoungPruned(s.T, s.Cluster, s.faultTarget, repairRetention)
}

// A scenario is slow to build, so each test runs several checks on one.

func TestRepairFromPeersThatStartEarlier(t *testing.T) {
	s := newRepairScenario(t, false)
	s.checkScrubAndRepair("forge-transfers")
	s.checkDamageToAllSnapshots()
	s.checkJoinerFetchesAReplayStart()
}

func TestRepairFromPeersThatStartLater(t *testing.T) {
	s := newRepairScenario(t, true)
	s.checkScrubAndRepair("stall-transfers")
	s.checkRepairAfterTheRetentionIsRaised()
	s.checkJoinerFetchesAReplayStart()
}

func TestInterruptedRepair(t *testing.T) {
	s := newRepairScenario(t, false)
	s.checkSnapshotWithoutItsEntriesIsNotStored()
	s.checkPowerLossAtEveryWrite()
}

// checkScrubAndRepair has the first two sources lie. Nothing but the scrub reads the damaged file.
func (s *repairScenario) checkScrubAndRepair(behaviour string) {
	s.Lie(s.Replicas[:2], behaviour)
	require(s.T, s.faultTarget.Data.FlipBit(listSnapshotPaths(s.faultTarget)[0], -1))
	s.waitUntil(scrubTimeout, "a snapshot is repaired", func() bool { return s.faultTarget.Node.Stats().SnapshotsRepaired > 0 })
	s.requireReplayStart(0)
	if s.Replicas[0].CountLies(behaviour)+s.Replicas[1].CountLies(behaviour) == 0 {
		s.Error("no source has lied")
	}
	stats, paths := s.faultTarget.Node.Stats(), listSnapshotPaths(s.faultTarget)
	if stats.DamagedFileCount != 1 || stats.SnapshotsInstalled != 0 || paths[0] != listSnapshotPaths(s.Replicas[3])[0] || len(paths) != 9 {
		s.Errorf("%d files were damaged, %d snapshots were installed, and the target holds %v", stats.DamagedFileCount, stats.SnapshotsInstalled, paths)
	}
	s.Lie(s.Replicas[:2])
}

func (s *repairScenario) checkDamageToAllSnapshots() {
	t := s.T
	paths, damaged := listSnapshotPaths(s.faultTarget), map[string][]byte{}
	for _, path := range paths {
		require(t, s.faultTarget.Data.FlipBit(path, -1))
		damaged[path] = readPath(s.faultTarget.Data, path)
	}
	s.faultTarget.Crash()
	s.faultTarget.Start()
	s.waitUntil(scrubTimeout, "no damaged file remains", func() bool {
		return !slices.ContainsFunc(paths, func(path string) bool { return bytes.Equal(readPath(s.faultTarget.Data, path), damaged[path]) })
	})
	s.requireReplayStart(0)
	if repaired := listSnapshotPaths(s.faultTarget); len(repaired) != len(paths) {
		t.Errorf("the target holds %v, expected one snapshot for each of %v", repaired, paths)
	}
}

func (s *repairScenario) checkJoinerFetchesAReplayStart() {
	s.faultTarget.WipeData()
	s.faultTarget.Start()
	s.requireReplayStart(10 * time.Second)
}

func (s *repairScenario) checkRepairAfterTheRetentionIsRaised() {
	t, repairedCount := s.T, s.faultTarget.Node.Stats().SnapshotsRepaired
	parameters := s.Genesis.Parameters
	parameters.Retention = 90 * 24 * time.Hour
	require(t, s.workload.Administer(&schema.SetParameters{Parameters: parameters}))
	firstIndex := s.faultTarget.Node.Log().FirstIndex()
	require(t, s.faultTarget.Data.FlipBit(listSnapshotPaths(s.faultTarget)[0], -1))
	s.requireReplayStart(5 * time.Second)
	require(t, s.RunFor(5*time.Second))
	if stats := s.faultTarget.Node.Stats(); stats.SnapshotsRepaired != repairedCount+1 || stats.Log.FirstIndex != firstIndex {
		t.Errorf("%d snapshots were repaired and the first index is %d, expected 1 and %d", stats.SnapshotsRepaired-repairedCount, stats.Log.FirstIndex, firstIndex)
	}
}

// A liar can offer a genuine snapshot that is followed by entries which no peer has any more.
func (s *repairScenario) checkSnapshotWithoutItsEntriesIsNotStored() {
	t := s.T
	s.Network.Intercept = func(_, _ *Replica, payload []byte) [][]byte {
		if message, _ := decodePayload(payload); isType[*peermsg.Tiles](message) {
			payload = peermsg.Messages.Marshal(&peermsg.Tiles{})
		}
		return [][]byte{payload}
	}
	paths := listSnapshotPaths(s.faultTarget)
	require(t, s.faultTarget.Data.FlipBit(paths[0], -1))
	require(t, s.RunFor(time.Second))
	if s.hasReplayStart(s.faultTarget) {
		t.Fatal("the target has a replay start right after the damage")
	}
	require(t, s.RunFor(5*time.Second))
	if stored := listSnapshotPaths(s.faultTarget); !slices.Equal(stored, paths) {
		t.Errorf("the target holds %v, expected %v", stored, paths)
	}
	s.Network.Intercept = nil
}

// checkPowerLossAtEveryWrite expects a damaged replay start.
func (s *repairScenario) checkPowerLossAtEveryWrite() {
	t, faultTarget := s.T, s.faultTarget
	faultTarget.IsFaulty = true // its disk is rolled back for each attempt
	faultTarget.Crash()
	damaged := faultTarget.Data.Clone()
	for skipCount := 0; ; skipCount++ {
		faultTarget.Crash()
		faultTarget.Data = damaged.Clone()
		faultTarget.Start()
		if s.hasReplayStart(faultTarget) {
			t.Fatal("the target has a replay start before the repair")
		}
		isArmed := false
		s.Network.Intercept = func(from, _ *Replica, payload []byte) [][]byte {
			if message, _ := decodePayload(payload); from == faultTarget && !isArmed && isType[*peermsg.FetchTiles](message) {
				isArmed = true
				faultTarget.Data.FailAt(skipCount, memdisk.PowerLoss)
			}
			return [][]byte{payload}
		}
		require(t, s.RunUntil(5*time.Second, "the target fails or has repaired its snapshot", func() bool {
			return faultTarget.Node == nil || faultTarget.Node.Stats().SnapshotsRepaired > 0
		}))
		s.Network.Intercept = nil
		if faultTarget.Node != nil {
			t.Logf("%d writes", skipCount)
			return
		}
		faultTarget.Start()
		s.waitUntil(5*time.Second, "the target has a replay start", func() bool { return s.hasReplayStart(faultTarget) })
		log := faultTarget.Node.Log()
		_, err := log.ReadEntries(log.FirstIndex(), log.Size(), 2*state.MaxBatchLength)
		require(t, err)
	}
}

func TestScrubRewritesSmallFilesAndFetchesDamagedEvidence(t *testing.T) {
	cluster, workload := bootCluster(t)
	s := &repairScenario{t, cluster, workload, cluster.Replicas[6]}
	faultTarget := s.faultTarget
	s.Lie(s.Replicas[:1], "forge-heads")
	const evidencePath = "evidence/r1.false-cosignature"
	s.waitUntil(5*time.Second, "two replicas hold evidence", func() bool {
		return readPath(faultTarget.Data, evidencePath) != nil && readPath(s.Replicas[5].Data, evidencePath) != nil
	})
	s.Lie(s.Replicas[:1])
	workload.Interval = 0
	require(t, s.RunFor(3*time.Second))

	files := []struct {
		disk *memdisk.Disk
		path string
	}{
		{faultTarget.Data, "genesis-hash"}, {faultTarget.Data, "chain"}, {faultTarget.Data, "heads"},
		{faultTarget.Data, evidencePath}, {faultTarget.Keys, "secrets"},
	}
	for _, isStopped := range []bool{false, true} {
		if isStopped {
			faultTarget.Crash()
		}
		var damaged [][]byte
		for _, file := range files {
			require(t, file.disk.FlipBit(file.path, min(8*len(readPath(file.disk, file.path))-50, 4000)))
			damaged = append(damaged, readPath(file.disk, file.path))
		}
		faultTarget.Start()
		for i, file := range files {
			s.waitUntil(scrubTimeout, file.path+" is rewritten", func() bool { return !bytes.Equal(readPath(file.disk, file.path), damaged[i]) })
		}
		if status := faultTarget.Node.Status(); len(status.Evidence) == 0 || !faultTarget.IsServing() || faultTarget.hasBeenLearner {
			t.Errorf("with isStopped=%v the target has evidence %v and waits for %q", isStopped, status.Evidence, status.WaitingFor)
		}
		s.CheckEvidence()
		require(t, s.Err())
	}
}

func TestReplicaDoesNotStartOnAnIncompleteRestore(t *testing.T) {
	cluster, _ := bootIdleCluster(t, state.MaxStateVersion)
	replica := cluster.Replicas[6]
	replica.Crash()
	require(t, disk.WriteFile(replica.Data, ledger.RestoreMarkerName, nil, 0o600))
	_, err := node.Open(node.Config{Name: replica.Name, Genesis: cluster.Genesis, KeyDirectory: replica.Keys, DataDirectory: replica.Data,
		Scheduler: &process{replica: replica}, Logger: slog.New(slog.DiscardHandler)})
	if !errors.Is(err, ledger.ErrRestoreIncomplete) {
		t.Errorf("the start gives %v, expected %v", err, ledger.ErrRestoreIncomplete)
	}
}
