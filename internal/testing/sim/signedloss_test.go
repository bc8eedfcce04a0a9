package sim

import (
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/schema"
)

// largeLostSize exceeds the size of every log in the tests that sign it. A recovery pads the log to that size.
const largeLostSize = 1 << 12

// checkDroppedBranchIsVoid checks the log that follows an accepted recovery with a LostSize: no batch after
// its RecordLoss has another request at a dropped index, or one that was made for a dropped size.
func checkDroppedBranchIsVoid(t *testing.T, cluster *Cluster, recovery *schema.Recovery) {
	isRecorded, lostSize := false, recovery.Terms.LostSize
	mustBeRecorded := cluster.Genesis.Parameters.StateVersion >= 3 && slices.ContainsFunc(cluster.Replicas, func(r *Replica) bool {
		return r.Node != nil && slices.ContainsFunc(r.Node.BuildRecoveriesReply().Records, func(record schema.RecoveryRecord) bool { return record.Terms.Time == recovery.Terms.Time })
	})
	for index, encoded := range cluster.checker.entries {
		entry, err := schema.ParseEntry(encoded)
		require(t, err)
		request := schema.RequestOf(entry)
		if request == nil {
			continue
		}
		if recordLoss, isRecordLoss := request.Operation.(*schema.RecordLoss); isRecordLoss {
			isRecorded = isRecorded || recordLoss.Recovery.Terms.LostSize >= lostSize
		} else if claimedSize := schema.SequenceLogSize(request.Sequence); isRecorded && min(int64(index), claimedSize) <= lostSize {
			t.Errorf("entry %d is a %T made at size %d, expected both above the dropped size %d", index, request.Operation, claimedSize, lostSize)
		} else if !isRecorded && int64(index) >= lostSize && mustBeRecorded {
			t.Fatalf("entry %d is a %T, and no RecordLoss precedes it", index, request.Operation)
		}
	}
}

// coverDroppedBranch raises the LostSize of call to the largest size that a running member has had, without a truncation.
func coverDroppedBranch(cluster *Cluster, call *protocol.Recover) *protocol.Recover {
	for _, replica := range cluster.Replicas {
		if replica.Node != nil {
			call.Terms.LostSize = max(call.Terms.LostSize, replica.Node.Status().PeakLogSize)
		}
	}
	return call
}

// The release before size marks rewrites the data mark only at a probe of the key directory.
func TestUpgradeRightAfterALossKeepsTheMembersVoting(t *testing.T) {
	cluster, workload := bootIdleCluster(t, 2)
	restoreBackup := createLogBackup(t, cluster.Replicas[0])
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	workload.FloodRegistrations(cluster.Replicas[0], 200)
	require(t, cluster.RunFor(11*time.Second))
	restoreBackup()
	recoverWithTerms(t, workload.Client, cluster.Replicas, cluster.Replicas[:1])
	waitForMargin(t, cluster, 2)
	require(t, cluster.RunUntil(5*time.Second, "r1 has rotated its key", func() bool { return cluster.Replicas[0].Node.Status().RecoveredMark == nil }))

	replica := cluster.Replicas[0]
	killProcess(replica)
	require(t, disk.RemoveIfExists(replica.Keys, keystore.LogSizeFileName))
	require(t, disk.RemoveIfExists(replica.Keys, keystore.WALSizeFileName))
	requireLearnerAtStart(t, replica, false)
}

// No receipt and no head of the dropped branch remains, so only the key directories know its size.
func TestRestoreUsesNoDroppedIndexAndRevokesTheLostCertificates(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	keptSize, restoreBackup := cluster.Replicas[0].Node.Log().Size(), createLogBackup(t, cluster.Replicas[0])
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	for range 3 {
		workload.Issue()
	}
	require(t, workload.Drain(5*time.Second, cluster.Replicas...))
	droppedSize := int64(len(cluster.Entries()))

	restoreBackup()
	for _, replica := range cluster.Replicas {
		replica.Crash() // the size outlives a restart
		replica.Start()
		if size := replica.Node.Status().PeakLogSize; size != droppedSize {
			t.Fatalf("%s has a peak log size of %d, expected %d", replica.Name, size, droppedSize)
		}
	}
	require(t, cluster.RunFor(time.Second))
	call := buildRecoveryCall(cluster.Replicas, cluster.Replicas[:1], droppedSize-1)
	call.Terms.Survivors = nil
	if err := submitSignedRecovery(t, workload.Client, cluster.Replicas, call); !strings.Contains(fmt.Sprint(err), "upgrade the septet command") {
		t.Fatalf("a recovery that understates the dropped branch returned %v, expected a refusal", err)
	}
	call.Terms.LostSize = droppedSize
	require(t, submitSignedRecovery(t, workload.Client, cluster.Replicas, call))
	waitForMargin(t, cluster, 2)

	for index, encoded := range cluster.Entries()[keptSize:droppedSize] {
		entry, err := schema.ParseEntry(encoded)
		require(t, err)
		if _, isCertificate := entry.(*schema.CertificateEntry); isCertificate {
			t.Errorf("serial number %d is used again", keptSize+int64(index))
		}
	}
	publication := cluster.Replicas[0].Node.CommittedView().Publication()
	list, err := x509.ParseRevocationList(pki.Assemble(publication.Lists[0].TBS, schema.Signature{}))
	require(t, err)
	if publication.Index < droppedSize {
		t.Errorf("the CRL has number %d, expected at least %d", publication.Index, droppedSize)
	}
	for _, issued := range workload.Issued {
		isListed := slices.ContainsFunc(list.RevokedCertificateEntries, func(e x509.RevocationListEntry) bool { return e.SerialNumber.Int64() == issued.Receipt.Index })
		if isLost := issued.Receipt.Index >= keptSize; isListed != isLost {
			t.Errorf("certificate %d has isListed = %v, expected %v", issued.Receipt.Index, isListed, isLost)
		}
	}
}

func TestRestoreFromBeforeAShareRefreshKeepsTheCAKey(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	restoreBackup := createLogBackup(t, cluster.Replicas[0])
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	refreshShares(t, workload)
	refreshShares(t, workload)
	require(t, cluster.RunFor(2*time.Second))
	droppedSize := int64(len(cluster.Entries()))

	restoreBackup()
	call := buildRecoveryCall(cluster.Replicas, cluster.Replicas[:1], droppedSize)
	call.Terms.Survivors = nil
	withoutLoss := &protocol.Recover{Recovery: schema.Recovery{Tree: call.Tree, Marks: call.Marks, Terms: &schema.RecoveryTerms{Epoch: call.Terms.Epoch, Time: call.Terms.Time}}}
	if err := submitSignedRecovery(t, workload.Client, cluster.Replicas, withoutLoss); !strings.Contains(fmt.Sprint(err), "with --accept-loss") {
		t.Errorf("the recovery without a loss returned %v, expected a refusal that names --accept-loss", err)
	}
	require(t, submitSignedRecovery(t, workload.Client, cluster.Replicas, call))
	waitForMargin(t, cluster, 2) // each member has a transport certificate and its shares
	refreshShares(t, &Workload{Client: cluster.NewClient()})
	waitForMargin(t, cluster, 2)
}

// The other members have crashed before they saw the refresh commit, so too few votes restore its sharing.
func TestRestoreAfterTwoMembersHaveActivatedAShareRefresh(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	restoreBackup, sharingID := createLogBackup(t, cluster.Replicas[0]), cluster.Replicas[0].Node.CommittedView().Sharing().ID
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	lagging := cluster.Replicas[2:]
	keyDirectories := make([]*memdisk.Disk, len(lagging))
	cluster.Network.Intercept = func(_, _ *Replica, payload []byte) [][]byte {
		for index, replica := range lagging {
			keys, err := keystore.Open(replica.Keys, nil)
			require(t, err)
			if !keys.Threshold.HasErasedShares(sharingID) {
				keyDirectories[index] = replica.Keys.Clone()
			}
		}
		return [][]byte{payload}
	}
	refreshShares(t, workload)
	cluster.Network.Intercept = nil
	require(t, cluster.RunFor(time.Second))
	crashAll(cluster.Replicas...)
	for index, replica := range lagging {
		replica.Keys = keyDirectories[index]
	}

	restoreBackup()
	call := buildRecoveryCall(cluster.Replicas, cluster.Replicas[:1], largeLostSize)
	call.Terms.Survivors = nil
	require(t, submitSignedRecovery(t, workload.Client, cluster.Replicas, call))
	waitForMargin(t, cluster, 2)
}
