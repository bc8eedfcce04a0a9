package sim

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wal"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/memdisk"
)

func commitOneBatch(t *testing.T, workload *Workload, replica *Replica) {
	t.Helper()
	size := replica.Node.CommittedSize()
	workload.FloodRegistrations(replica, 1)
	require(t, workload.cluster.RunUntil(5*time.Second, "a batch commits", func() bool { return replica.Node.CommittedSize() > size }))
}

// No peer proves these rollbacks, since the check precedes the first message.
func TestStartDetectsARollbackOfOneBatch(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, *Replica, *memdisk.Disk){
		"backup":  func(_ *testing.T, replica *Replica, backup *memdisk.Disk) { replica.Data = backup },
		"old WAL": func(t *testing.T, replica *Replica, backup *memdisk.Disk) { copyFile(t, backup, replica.Data, "wal") },
		"old log": func(t *testing.T, replica *Replica, backup *memdisk.Disk) {
			copyFile(t, replica.Data, backup, "wal")
			replica.Data = backup
		},
		"zeroed end of the WAL": func(t *testing.T, replica *Replica, _ *memdisk.Disk) {
			content, err := replica.Data.ReadFile("wal")
			require(t, err)
			clear(content[len(bytes.TrimRight(content, "\x00"))-100:])
			require(t, disk.WriteFile(replica.Data, "wal", content, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
			replica := cluster.Replicas[1]
			backup := replica.Data.Clone()
			commitOneBatch(t, workload, replica)
			killProcess(replica)
			damage(t, replica, backup)
			for range 2 {
				requireLearnerAtStart(t, replica, true)
				replica.Crash()
			}
			requireRejoin(t, workload, replica)
			replica.Crash()
			requireLearnerAtStart(t, replica, false)
		})
	}
}

func copyFile(t *testing.T, from, to disk.FS, name string) {
	t.Helper()
	content, err := from.ReadFile(name)
	require(t, err)
	require(t, disk.WriteFile(to, name, content, 0o600))
}

func TestRestoreOfAllDataDirectoriesHaltsTheCluster(t *testing.T) {
	for name, hasSizeMarks := range map[string]bool{"power loss": true, "first start after the upgrade": false} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
			var backups []*memdisk.Disk
			for _, replica := range cluster.Replicas {
				backups = append(backups, replica.Data.Clone())
			}
			commitOneBatch(t, workload, cluster.Replicas[0])
			require(t, cluster.RunFor(1100*time.Millisecond))
			if !hasSizeMarks {
				require(t, cluster.RunFor(10*time.Second)) // a probe rewrites the data mark
			}
			for index, replica := range cluster.Replicas {
				replica.Crash()
				replica.Data = backups[index]
				if !hasSizeMarks {
					require(t, disk.RemoveIfExists(replica.Keys, keystore.LogSizeFileName))
					require(t, disk.RemoveIfExists(replica.Keys, keystore.WALSizeFileName))
				}
			}
			for _, replica := range cluster.Replicas {
				requireLearnerAtStart(t, replica, true)
			}
		})
	}
}

// The mount points hold an earlier copy of each volume, as after a move to the volume or a restore by mistake.
func TestVolumesReturnAfterAStartOnOldCopies(t *testing.T) {
	for name, hasCurrentWAL := range map[string]bool{"old WAL and log": false, "old log": true} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
			late := cluster.Replicas[:3]
			var oldCopies []*memdisk.Disk
			for _, replica := range late {
				oldCopies = append(oldCopies, replica.Data.Clone())
			}
			commitOneBatch(t, workload, late[0])
			require(t, cluster.RunFor(1100*time.Millisecond))
			for index, replica := range late {
				if hasCurrentWAL {
					copyFile(t, replica.Data, oldCopies[index], "wal")
				}
			}
			mountVolumes := unmountVolumes(late...)
			for range 2 { // the copies catch up before the second start
				for index, replica := range late {
					replica.Crash()
					replica.Data = oldCopies[index]
					requireLearnerAtStart(t, replica, true)
				}
				require(t, cluster.RunFor(3*time.Second))
			}
			mountVolumes()
			for _, replica := range late {
				requireLearnerAtStart(t, replica, false)
			}
			waitForMargin(t, cluster, 2)
		})
	}
}

func TestStartDetectsAWALFromBeforeItsCompaction(t *testing.T) {
	cluster, _ := bootIdleCluster(t, state.MaxStateVersion)
	replica := cluster.Replicas[1]
	killProcess(replica)
	backup := replica.Data.Clone()
	votes, _, records, err := wal.Open(replica.Data, "wal")
	require(t, err)
	require(t, errors.Join(votes.Rewrite(records), votes.Close()))
	requireLearnerAtStart(t, replica, false)
	killProcess(replica)
	copyFile(t, backup, replica.Data, "wal")
	requireLearnerAtStart(t, replica, true)
}

func TestReplicaStopsWhileASizeMarkIsUnwritable(t *testing.T) {
	for name, receivesVotes := range map[string]bool{keystore.WALSizeFileName: true, keystore.LogSizeFileName: false} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
			replica := cluster.Replicas[6]
			dropMessages(cluster, func(to *Replica, _ peermsg.Message, inner pbft.Message) bool {
				return !receivesVotes && to == replica && inner != nil
			})
			replica.Keys.ExhaustSpace("")
			commitOneBatch(t, workload, cluster.Replicas[0])
			require(t, cluster.RunFor(3*time.Second))
			if !disk.IsFull(replica.Failure) || !strings.Contains(replica.Failure.Error(), name) {
				t.Fatalf("the append fails with %v, expected a full disk for %s", replica.Failure, name)
			}
			killProcess(replica)
			freeSpace := replica.Keys.ExhaustSpace("")
			replica.Start()
			if !disk.IsFull(replica.Failure) {
				t.Fatalf("the start fails with %v, expected a full disk", replica.Failure)
			}
			freeSpace()
			receivesVotes = true
			replica.Crash()
			requireLearnerAtStart(t, replica, false)
			waitForMargin(t, cluster, 2)
		})
	}
}
