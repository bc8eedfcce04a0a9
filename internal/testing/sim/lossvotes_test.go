package sim

import (
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

func isRevoked(t *testing.T, replica *Replica, index int64) bool {
	t.Helper()
	list, err := x509.ParseRevocationList(pki.Assemble(replica.Node.CommittedView().Publication().Lists[0].TBS, schema.Signature{}))
	require(t, err)
	return slices.ContainsFunc(list.RevokedCertificateEntries, func(e x509.RevocationListEntry) bool { return e.SerialNumber.Int64() == index })
}

// No member can tell whether the dropped branch had the leader's batch or another. That batch reaches the lost size.
func TestCertificateThatOnlyTheLeaderHoldsIsRevokedByASignedLoss(t *testing.T) {
	for _, isAcceptanceKnown := range []bool{true, false} {
		t.Run(fmt.Sprint(isAcceptanceKnown), func(t *testing.T) {
			cluster, workload := executeOnOneReplica(t, 0)
			holder := cluster.Replicas[0]
			call := buildRecoveryCall(cluster.Replicas, cluster.Replicas[1:2], 0)
			call.Terms.LostSize = holder.Node.Log().Size()
			cluster.Network.Intercept = func(_, _ *Replica, payload []byte) [][]byte {
				if message, _ := decodePayload(payload); !isAcceptanceKnown && isType[*peermsg.Recoveries](message) {
					return nil
				}
				return [][]byte{payload}
			}
			require(t, submitSignedRecovery(t, workload.Client, cluster.Replicas, call))
			waitForMargin(t, cluster, 2)
			index := call.Terms.LostSize - 2
			entry, err := schema.ParseEntry(cluster.Entries()[index])
			require(t, err)
			if _, isCertificate := entry.(*schema.CertificateEntry); !isCertificate || !isRevoked(t, holder, index) {
				t.Errorf("entry %d is a %T, expected a revoked certificate", index, entry)
			}
		})
	}
}

func TestUpgradeRecordsALossWhoseSignersWereReplaced(t *testing.T) {
	cluster, workload := bootIdleCluster(t, 2)
	createLogBackup(t, cluster.Replicas[0])()
	call := buildRecoveryCall(cluster.Replicas, cluster.Replicas[:1], largeLostSize)
	call.Terms.Survivors = nil
	require(t, submitSignedRecovery(t, workload.Client, cluster.Replicas, call))
	waitForMargin(t, cluster, 2)
	workload = &Workload{Client: cluster.NewClient()}
	replaceAdmins(t, workload)
	parameters := cluster.Genesis.Parameters
	parameters.StateVersion = 3
	require(t, workload.Commit(&schema.SetParameters{Parameters: parameters}, laterAdminKey))
	require(t, cluster.RunFor(2*time.Second))
	if !isRevoked(t, cluster.Replicas[0], largeLostSize-1) {
		t.Errorf("serial number %d is not revoked", largeLostSize-1)
	}
	waitForMargin(t, cluster, 2)
}

func TestLossOfCommittedIndexesIsRefusedWithoutItsLearners(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	tree, learners := getCommittedHead(cluster.Replicas[1]).Tree, cluster.Replicas[:1]
	workload.Issue()
	require(t, cluster.RunFor(2*time.Second))
	crashAll(cluster.Replicas...)
	loseWALs(t, cluster, cluster.Replicas)
	call := buildRecoveryCall(learners, cluster.Replicas[1:2], 0)
	call.Tree, call.Terms.LostSize = tree, call.Tree.Size
	call.Marks = append(call.Marks, schema.Hash{1}) // that of a member whose volume has returned
	if err := submitSignedRecovery(t, workload.Client, learners, call); !strings.Contains(fmt.Sprint(err), "1 of the recovery's 2 learners") {
		t.Errorf("the recovery returned %v, expected a refusal that counts the learners", err)
	}
}
