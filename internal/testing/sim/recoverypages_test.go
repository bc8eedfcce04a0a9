package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// losePagedRevocation loses the revocation of the certificate with serial, which several pages of changes of a group follow.
// The first two members have liarBehaviours, if there are any.
func losePagedRevocation(t *testing.T, liarBehaviours ...string) (cluster *Cluster, workload *Workload, serial int64) {
	cluster, workload = bootIdleCluster(t, schema.LatestStateVersion)
	if len(liarBehaviours) > 0 {
		cluster.Lie(cluster.Replicas[:2], liarBehaviours...)
	}
	agent := startAgent(t, cluster, "h0")
	serial = agent.identities[agent.Name].GetCredential().Receipt.Index
	agent.Crash()
	require(t, cluster.RunFor(1500*time.Millisecond))
	restoreBackup := createLogBackup(t, cluster.Replicas[0])
	name := schema.InstanceName{Service: agent.Service, Instance: agent.Name}
	require(t, workload.Administer(&schema.RevokeCertificate{Name: name, Index: serial, KeepInstance: true}))
	grant := schema.Grant{MaxInstances: 1, OperationsPerMinute: 1}
	for number := range 100 {
		grant.Services = append(grant.Services, fmt.Sprint(strings.Repeat("s", 50), number))
	}
	for range 8 {
		require(t, workload.Administer(&schema.SetGroup{Group: "large", Grant: grant}))
	}
	require(t, cluster.RunFor(1500*time.Millisecond))
	restoreBackup(cluster.Replicas...)
	return cluster, workload, serial
}

func removeHistoryPages(t *testing.T, replicas ...*Replica) {
	for _, replica := range replicas {
		directory := testutil.Must(replica.Keys.Sub(keystore.HistoryDirectoryName))
		for _, name := range testutil.Must(directory.List()) {
			require(t, directory.Remove(name))
		}
		require(t, directory.Sync())
	}
}

func TestSignedLossKeepsARevocationOfWhichOneMemberHasThePage(t *testing.T) {
	cluster, workload, serial := losePagedRevocation(t)
	late := cluster.Replicas[0]
	removeHistoryPages(t, cluster.Replicas[:6]...)
	late.Crash()
	request := planRecovery(t, cluster, acceptLoss(late))
	if plan := &request.Plan; plan.FirstRepeatedIndex != plan.Kept.Size {
		t.Errorf("the plan repeats the revocations from entry %d, expected %d", plan.FirstRepeatedIndex, plan.Kept.Size)
	}
	submitRecovery(t, cluster, request)
	late.Start()
	requireRecovered(t, workload, 2)
	for _, replica := range cluster.Replicas {
		if !isRevoked(t, replica, serial) {
			t.Errorf("the CRL of %s lacks serial number %d", replica.Name, serial)
		}
	}
	if names := testutil.Must(testutil.Must(late.Keys.Sub(keystore.HistoryDirectoryName)).List()); len(names) == 0 {
		t.Error("the member that has caught up has stored no page")
	}
}

// Five members sign before the other two have received a page, and two of the signers then fail.
func TestSubmissionSuppliesPagesAfterTheLink(t *testing.T) {
	cluster, workload, serial := losePagedRevocation(t)
	removeHistoryPages(t, cluster.Replicas[5:]...)
	request := planRecovery(t, cluster, acceptLoss())
	link := collectSignatures(t, request, cluster.Replicas[:5]...)
	for _, replica := range cluster.Replicas[:2] {
		replica.Crash()
	}
	running := cluster.Replicas[2:]
	offerLinks([]schema.EpochLink{link}, running...)
	submitRecovery(t, cluster, request)
	requireRecovered(t, workload, 0)
	for _, replica := range running {
		if !isRevoked(t, replica, serial) {
			t.Errorf("the CRL of %s lacks serial number %d", replica.Name, serial)
		}
	}
}

func TestLiarsNeitherForgeNorWithholdALostRevocation(t *testing.T) {
	cluster, workload, serial := losePagedRevocation(t, "forge-history")
	removeHistoryPages(t, cluster.Replicas[2:6]...)
	recoverCluster(t, cluster, acceptLoss())
	for _, liar := range cluster.Replicas[:2] {
		if liar.CountLies("forge-history") == 0 {
			t.Errorf("%s has not lied", liar.Name)
		}
		liar.Crash()
	}
	requireRecovered(t, workload, 0)
	for _, replica := range cluster.Replicas[2:] {
		if !isRevoked(t, replica, serial) {
			t.Errorf("the CRL of %s lacks serial number %d", replica.Name, serial)
		}
	}
}

func TestPlanNamesTheRevocationsWhosePagesNoMemberHas(t *testing.T) {
	cluster, _, _ := losePagedRevocation(t)
	removeHistoryPages(t, cluster.Replicas...)
	options, warnings := acceptLoss(), ""
	options.OnWarning = func(warning string) { warnings += warning }
	request := planRecovery(t, cluster, options)
	if changes := fmt.Sprint(state.ListLostChanges(&request.Plan)); !strings.Contains(changes, "before entry") || !strings.Contains(warnings, "lost revocations") {
		t.Errorf("the lost changes are %s and the warnings %q, expected both to name the revocations", changes, warnings)
	}
}
