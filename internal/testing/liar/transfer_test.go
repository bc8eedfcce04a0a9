package liar_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/internal/testing/sim"
)

// newTransferScenario registers instanceCount instances, and returns the replica that tests damage.
func newTransferScenario(t *testing.T, instanceCount int) (*scenario, *sim.Replica) {
	s := newScenario(t, 2)
	s.workload.Interval = 0
	s.workload.FloodRegistrations(s.honest[1], instanceCount)
	s.require(s.RunUntil(10*time.Second, "the instances are registered", func() bool { return len(s.Entries()) > instanceCount }))
	s.require(s.RunFor(3 * time.Second)) // full tiles move to their own files
	s.workload.Avoid(s.liars...)
	return s, s.honest[0]
}

// damageFiles stops replica and flips a bit in each file whose path has prefix. It returns their
// number, without the empty ones.
func (s *scenario) damageFiles(replica *sim.Replica, prefix string) (count int) {
	replica.Crash()
	for _, path := range replica.Data.ListPaths() {
		if strings.HasPrefix(path, prefix) && replica.Data.FlipBit(path, -1) == nil {
			count++
		}
	}
	return count
}

// forceSnapshot leaves replica with a log from which it cannot rebuild its state.
func (s *scenario) forceSnapshot(replica *sim.Replica) {
	s.Helper()
	s.damageFiles(replica, "snapshots/")
	for range 8 { // one bit may fall in a bundle that an earlier repair has superseded
		s.damageFiles(replica, bundlePrefix)
	}
}

const bundlePrefix = "log/entries/"

// requireRepair waits until replica serves and holds the whole log. Until then it may fail to read
// an entry or a tile, and never returns a wrong one.
func (s *scenario) requireRepair(replica *sim.Replica, timeout time.Duration) {
	s.Helper()
	isIntact := func() bool {
		log, reference, intact := replica.Node.Log(), s.honest[4].Node.Log(), true
		for index := range reference.Size() / logstore.TileWidth {
			for _, level := range []int{logstore.BundleLevel, 0} {
				tile := tlog.Tile{H: logstore.TileHeight, L: level, N: index, W: logstore.TileWidth}
				expected, err := reference.ReadTile(tile)
				s.require(err)
				if data, err := log.ReadTile(tile); err != nil {
					intact = false
				} else if !bytes.Equal(data, expected) {
					s.Fatalf("%s serves a wrong tile %s", replica.Name, tile.Path())
				}
			}
		}
		return intact
	}
	start := s.Now()
	for replica.Start(); replica.Node == nil || !isIntact() || !replica.IsServing(); s.require(s.RunFor(250 * time.Millisecond)) {
		if s.Now() > start+timeout {
			s.Fatalf("%s is not repaired after %v\n%s", replica.Name, timeout, s.Describe())
		}
	}
	s.Logf("repaired in %v with %d snapshots", s.Now()-start, replica.Node.Stats().SnapshotsInstalled)
	s.workload.Issue()
	s.require(s.workload.Drain(5*time.Second, s.honest...))
}

func TestSnapshotOfSeveralChunksPassesFaultySources(t *testing.T) {
	s, faultTarget := newTransferScenario(t, 5000)
	for _, behaviour := range []string{"forge-transfers", "stall-transfers", "forge-heads", "replay"} {
		s.Lie(s.liars, behaviour)
		s.require(s.RunFor(200 * time.Millisecond))
		s.forceSnapshot(faultTarget)
		s.hideHonestSources(faultTarget)
		s.requireRepair(faultTarget, 10*time.Second)
		s.requireLies(behaviour)
		if installed := faultTarget.Node.Stats().SnapshotsInstalled; installed != 1 {
			t.Errorf("with %s, %d snapshots were installed, expected 1", behaviour, installed)
		}
	}

	s.Lie(s.liars)
	s.forceSnapshot(faultTarget)
	hasCrashed, deliveredChunks := false, map[string]bool{}
	s.Network.Intercept = func(from, _ *sim.Replica, payload []byte) [][]byte {
		message, _ := peermsg.Messages.Unmarshal(payload)
		part, isPart := message.(*peermsg.SnapshotPart)
		if isPart && part.SkipCount == 1 && len(part.Data) > 0 && !hasCrashed {
			hasCrashed = true
			s.After(0, from.Crash)
			s.After(time.Second, from.Start)
			return nil
		}
		if isPart && part.Head == nil && len(part.Data) > 0 {
			deliveredChunks[string(part.Data)] = true
		}
		return [][]byte{payload}
	}
	s.requireRepair(faultTarget, 10*time.Second)
	if !hasCrashed {
		t.Error("no source was asked for the second chunk")
	}
	if len(deliveredChunks) < 3 {
		t.Errorf("%d distinct chunks were delivered, expected at least 3", len(deliveredChunks))
	}
	if installed := faultTarget.Node.Stats().SnapshotsInstalled; installed != 1 {
		t.Errorf("with a crashed source, %d snapshots were installed, expected 1", installed)
	}
}

func TestEntriesAndTilesPassFaultySources(t *testing.T) {
	s, faultTarget := newTransferScenario(t, 600)
	for _, behaviour := range []string{"forge-transfers", "stall-transfers"} {
		s.Lie(s.liars, behaviour)
		faultTarget.Crash()
		s.workload.FloodRegistrations(s.honest[1], 300)
		s.require(s.RunFor(2 * time.Second))
		s.hideHonestSources(faultTarget)
		s.requireRepair(faultTarget, 5*time.Second)
		s.requireLies(behaviour)
		s.damageFiles(faultTarget, "log/hashes-0")
		s.requireRepair(faultTarget, 5*time.Second)
	}
}

func TestPowerLossAtEveryWriteOfASnapshotInstallation(t *testing.T) {
	s, faultTarget := newTransferScenario(t, 300)
	s.forceSnapshot(faultTarget)
	damaged := faultTarget.Data.Clone()
	logSizeMark, err := faultTarget.Keys.ReadFile(keystore.LogSizeFileName)
	s.require(err)
	// The target is cut off from consensus, so that each attempt can start from the same disk.
	s.Network.Intercept = func(_, to *sim.Replica, payload []byte) [][]byte {
		message, _ := peermsg.Messages.Unmarshal(payload)
		if _, isConsensus := message.(*peermsg.Consensus); isConsensus && to == faultTarget {
			return nil
		}
		return [][]byte{payload}
	}
	faultTarget.IsFaulty = true // its cosignatures are rolled back
	hasInstalled := func() bool {
		return faultTarget.Node != nil && faultTarget.Node.Status().Size > 300 && faultTarget.Node.Log().Stats().MissingTileCount == 0
	}
	for skipCount := 0; ; skipCount++ {
		faultTarget.Crash()
		faultTarget.Data = damaged.Clone()
		s.require(disk.WriteFile(faultTarget.Keys, keystore.LogSizeFileName, logSizeMark, 0o600))
		faultTarget.Data.FailAt(skipCount, memdisk.PowerLoss)
		faultTarget.Start()
		s.require(s.RunUntil(5*time.Second, "the target fails or has saved its snapshot", func() bool {
			return faultTarget.Node == nil || hasInstalled() && slices.ContainsFunc(faultTarget.Data.ListPaths(), func(path string) bool { return strings.HasPrefix(path, "snapshots/") && !strings.Contains(path, "/.") })
		}))
		if faultTarget.Node != nil {
			t.Logf("%d writes", skipCount)
			break
		}
		faultTarget.Start()
		s.require(s.RunUntil(5*time.Second, "the target has installed a snapshot", hasInstalled))
	}
	s.Network.Intercept = nil
	faultTarget.Crash()
	s.requireRepair(faultTarget, 10*time.Second)
}

func TestFlippedBitInEveryFileIsRepairedAndNeverServed(t *testing.T) {
	s, faultTarget := newTransferScenario(t, 600)
	s.forceSnapshot(faultTarget) // so that it stores one
	s.requireRepair(faultTarget, 10*time.Second)
	s.require(s.RunFor(2 * time.Second))
	s.Lie(s.liars, "forge-transfers")
	faultTarget.IsFaulty = true // damage to the last record of a file is a rollback
	// Some file names hold a counter, so a prefix selects each kind of file.
	prefixes := []string{"chain", "genesis-hash", "heads", "log/checkpoint", bundlePrefix, "log/hashes-", "log/journal-", "publication", "served-head", "snapshots/", "wal"}
	for _, path := range faultTarget.Data.ListPaths() {
		if !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(path, prefix) }) {
			t.Errorf("the test does not damage %s", path)
		}
	}
	for _, prefix := range prefixes {
		if s.damageFiles(faultTarget, prefix) == 0 {
			t.Errorf("no file with the prefix %s has content", prefix)
		}
		s.requireRepair(faultTarget, time.Minute)
	}

	faultTarget.Crash()
	for _, path := range faultTarget.Keys.ListPaths() {
		s.require(errors.Join(faultTarget.Keys.FlipBit(path, 100), faultTarget.Keys.FlipBit(path, 200))) // one would be corrected
	}
	faultTarget.Start()
	if faultTarget.Node != nil || !strings.Contains(s.Err().Error(), "must replace this member") {
		t.Errorf("a replica with damaged keys started, or stopped with %v", s.Err())
	}
}
