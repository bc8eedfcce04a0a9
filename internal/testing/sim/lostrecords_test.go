package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/recovery"
	"github.com/lomafreight/septet/schema"
)

// recoverFromBackup calls restoreBackup, and submits a recovery to that log in the latest epoch.
func recoverFromBackup(t *testing.T, workload *Workload, restoreBackup func()) error {
	t.Helper()
	replicas := workload.cluster.Replicas
	restoreBackup()
	require(t, workload.cluster.RunFor(3*time.Second))
	err := submitSignedRecovery(t, workload.Client, replicas, buildRestoreCall(getCommittedHead(replicas[0]), replicas[0].Node.Chain().Epoch(), replicas))
	if err == nil {
		waitForMargin(t, workload.cluster, 2)
		require(t, workload.cluster.RunFor(3*time.Second))
	}
	return err
}

func requireServedRecordCount(t *testing.T, cluster *Cluster, expected int) {
	t.Helper()
	for _, replica := range cluster.Replicas {
		if count := len(replica.Node.BuildRecoveriesReply().Records); count != expected {
			t.Fatalf("%s serves %d recovery records, expected %d", replica.Name, count, expected)
		}
	}
}

// A client with a dropped link needs the first record. Replicas that fetch the chain receive it too, before the second recovery.
func TestRecordOfARecoverySurvivesASecondRestore(t *testing.T) {
	for _, receiverCount := range []int{0, 2, 7} {
		t.Run(fmt.Sprint(receiverCount, "Receivers"), func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, 3)
			restoreBackup := createLogBackup(t, cluster.Replicas[0])
			workload.resolver.Close() // the checker must see no answer from the dropped branch
			workload.FloodRegistrations(cluster.Replicas[0], 3)
			require(t, cluster.RunFor(3*time.Second))
			require(t, recoverFromBackup(t, workload, restoreBackup))
			require(t, recoverFromBackup(t, workload, func() {
				restoreBackup()
				requireServedRecordCount(t, cluster, 1)
				for _, receiver := range cluster.Replicas[:receiverCount] {
					receiver.Node.ReceiveRecoveries(cluster.Replicas[6].Node.BuildRecoveriesReply())
				}
			}))
			crashAll(cluster.Replicas...)
			startAll(cluster.Replicas...)
			waitForMargin(t, cluster, 2)
			requireServedRecordCount(t, cluster, 2)
			refreshShares(t, &Workload{Client: cluster.NewClient()})
		})
	}
}

// The second recovery keeps a larger tree of the same epoch than the dropped one.
func TestDroppedBackupIsRefusedAfterARestoreWithoutItsRecord(t *testing.T) {
	cluster, workload := bootIdleCluster(t, 3)
	replicas := cluster.Replicas
	restoreEarlierBackup := createLogBackup(t, replicas[0])
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	workload.FloodRegistrations(replicas[0], 3)
	require(t, cluster.RunFor(3*time.Second))
	restoreDroppedBackup, droppedHead := createLogBackup(t, replicas[0]), getCommittedHead(replicas[0])

	var restorePaddedBackup, backUpPaddedLog func()
	backUpPaddedLog = func() {
		if replicas[0].Node == nil || getCommittedHead(replicas[0]).Size < droppedHead.Size {
			cluster.After(100*time.Microsecond, backUpPaddedLog)
			return
		}
		restorePaddedBackup = createBackupWithoutRecords(t, replicas[0])
	}
	require(t, recoverFromBackup(t, workload, func() { restoreEarlierBackup(); backUpPaddedLog() }))
	require(t, recoverFromBackup(t, workload, func() {
		restorePaddedBackup()
		if head := getCommittedHead(replicas[0]); head.Seal.Epoch != droppedHead.Seal.Epoch || head.Size < droppedHead.Size {
			t.Fatalf("the backup has size %d in epoch %d, expected at least %d in epoch %d", head.Size, head.Seal.Epoch, droppedHead.Size, droppedHead.Seal.Epoch)
		}
	}))
	if err := recoverFromBackup(t, workload, restoreDroppedBackup); strings.Count(fmt.Sprint(err), "an earlier recovery has dropped") != len(replicas) {
		t.Fatalf("the recovery of the dropped branch returned %v, expected a refusal by each member", err)
	}
	require(t, recoverFromBackup(t, workload, restorePaddedBackup))
}

// createBackupWithoutRecords is createLogBackup with the committed head of source, and without its pending record, which a mirror lacks.
func createBackupWithoutRecords(t *testing.T, source *Replica) (restoreBackup func()) {
	t.Helper()
	original := source.Data
	defer func() { source.Data = original }()
	source.Data = original.Clone()
	opened, _, err := ledger.Open(source.Data, source.cluster.Genesis, slog.New(slog.DiscardHandler))
	require(t, err)
	require(t, errors.Join(opened.SaveHeads(&ledger.Heads{Committed: getCommittedHead(source)}), opened.Close(), source.Data.Remove(recovery.FileName)))
	restoreLog, committed := createLogBackup(t, source), slices.Clone(source.cluster.Entries()[:getCommittedHead(source).Size])
	return func() {
		restoreLog()
		resetChecker(source.cluster, committed) // the recovery truncates the batches that were only executed
	}
}

// The members should complete the record from their key directories. See journal/bugs/recovery/skips-second-restore-disconnects-hosts.md.
func TestKnownBugRestoreLosesARecordThatLacksEndorsements(t *testing.T) {
	cluster, workload := bootIdleCluster(t, 3)
	restoreBackup := createLogBackup(t, cluster.Replicas[0])
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	isEndorsementDropped := true
	dropMessages(cluster, func(_ *Replica, outer peermsg.Message, _ pbft.Message) bool {
		message, isRecoveries := outer.(*peermsg.Recoveries)
		return isEndorsementDropped && isRecoveries && slices.ContainsFunc(message.Pending, func(r schema.RecoveryRecord) bool { return r.Link != nil })
	})
	require(t, recoverFromBackup(t, workload, restoreBackup))
	require(t, recoverFromBackup(t, workload, func() {
		isEndorsementDropped = false
		restoreBackup()
	}))
	if count := len(cluster.Replicas[0].Node.BuildRecoveriesReply().Records); count != 1 {
		t.Errorf("r1 serves %d recovery records, %s", count, bugIsFixed)
	}
}
