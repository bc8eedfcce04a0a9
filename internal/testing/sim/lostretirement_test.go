package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// dropRetirement retires retiredID while an absent member stalls the erasure of its key, and submits a recovery to a log in which root 1 is pending.
func dropRetirement(t *testing.T, workload *Workload, retiredID schema.RootID) {
	cluster, members := workload.cluster, workload.cluster.Replicas
	workload.resolver.Close() // the checker must see no answer from the dropped branch
	require(t, workload.Administer(&schema.RotateRoot{Delay: time.Hour}))
	require(t, cluster.RunUntil(time.Minute, "root 1 is published", func() bool { return members[0].Node.CommittedView().IsRootTrusted(1) }))
	require(t, cluster.RunFor(2*time.Second))
	restoreBackup := createLogBackup(t, members[0])
	members[6].Crash()
	if retiredID == 0 {
		require(t, workload.Administer(&schema.ActivateRoot{Root: 1}))
	}
	require(t, workload.Administer(&schema.RetireRoot{Root: retiredID}))
	require(t, cluster.RunFor(2*time.Second))

	restoreBackup()
	call := coverDroppedBranch(cluster, buildRecoveryCall(members, members[:1], 1))
	call.Terms.Survivors = nil
	require(t, submitSignedRecovery(t, workload.Client, members, call))
}

func TestRecoveryRepeatsADroppedRetirement(t *testing.T) {
	for retiredID := range schema.RootID(2) {
		t.Run(fmt.Sprint("Root", retiredID), func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, 3)
			dropRetirement(t, workload, retiredID)
			require(t, cluster.RunUntil(time.Minute, "the members serve without shares of the retired root", func() bool {
				for _, r := range cluster.Replicas[:6] {
					if r.IsServing() && r.Node.CommittedView().IsRootTrusted(retiredID) {
						t.Fatalf("%s serves a state that trusts root %d", r.Name, retiredID)
					}
				}
				return !slices.ContainsFunc(cluster.Replicas, func(r *Replica) bool {
					return !r.IsServing() || r.Node.CommittedView().Sharing().FindRootGroup(retiredID) != nil
				})
			}))
			waitForMargin(t, cluster, 2)
			requireReplayFromGenesis(t, cluster)
		})
	}
}

func TestRaisedStateVersionRepeatsNoRetirementOfARootInUse(t *testing.T) {
	for retiredID := range schema.RootID(2) {
		t.Run(fmt.Sprint("Root", retiredID), func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, 2)
			dropRetirement(t, workload, retiredID)
			waitForMargin(t, cluster, 2)
			workload.Client = cluster.NewClient()
			if retiredID == 1 {
				require(t, workload.Administer(&schema.ActivateRoot{Root: 1}))
			}
			parameters := cluster.Genesis.Parameters
			parameters.StateVersion = 3
			require(t, workload.Administer(&schema.SetParameters{Parameters: parameters}))
			require(t, cluster.RunFor(5*time.Second))
			waitForMargin(t, cluster, 2)
			if !cluster.Replicas[0].Node.CommittedView().IsRootTrusted(retiredID) {
				t.Errorf("root %d, which was active after the recovery, is retired", retiredID)
			}
		})
	}
}

// An expected failure: root 0 should stay retired. See journal/bugs/roots/roots-recovery-trusts-retired-root.md.
func TestKnownBugVersion2RecoveryTrustsARetiredRoot(t *testing.T) {
	cluster, workload := bootIdleCluster(t, 2)
	dropRetirement(t, workload, 0)
	waitForMargin(t, cluster, 2)
	if !cluster.Replicas[0].Node.CommittedView().IsRootTrusted(0) {
		t.Errorf("root 0 is not trusted, %s", bugIsFixed)
	}
}

// countBundlesWithFirstRoot asks each member for the latest bundle, as a new client does, and counts the replies that trust root 0.
func countBundlesWithFirstRoot(t *testing.T, cluster *Cluster) (bundleCount int) {
	t.Helper()
	replyCount := 0
	for _, replica := range cluster.Replicas {
		session := replica.Node.NewSession(schema.PublicKey{1}, func(frame protocol.Frame) {
			replyCount++
			if reply, isList := frame.Message.(*protocol.Committed); isList {
				bundle, err := replica.Node.Chain().VerifyBundle([]byte(reply.Publication.Bundle), &reply.Receipt)
				require(t, err)
				if !bundle.IsRetired(0) {
					bundleCount++
				}
			}
		})
		// A query without any field would get only the CRL of root 0.
		session.Handle(protocol.Frame{CallID: 1, Message: &protocol.GetRevocationList{Query: protocol.RevocationListQuery{BundleHash: schema.Hash{1}}}})
	}
	require(t, cluster.RunUntil(time.Minute, "each member has replied", func() bool { return replyCount == len(cluster.Replicas) }))
	return bundleCount
}

// An expected failure: no quorum should confirm a bundle with root 0. See journal/bugs/roots/roots-recovery-trusts-retired-root.md.
func TestKnownBugMembersServeARetiredRootUntilTheThirdReport(t *testing.T) {
	cluster, workload := bootIdleCluster(t, 3)
	dropRetirement(t, workload, 0)
	if bundleCount := countBundlesWithFirstRoot(t, cluster); bundleCount < cluster.Replicas[0].Node.Chain().Latest().Quorum() {
		t.Errorf("only %d members serve a bundle with root 0, %s", bundleCount, bugIsFixed)
	}
	waitForMargin(t, cluster, 2)
	if bundleCount := countBundlesWithFirstRoot(t, cluster); bundleCount > 0 {
		t.Errorf("%d members serve a bundle with root 0 after the reports, expected none", bundleCount)
	}
}
