package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// stallCeremony starts a ceremony with operation, and crashes late after it has posted its encryption keys.
// Every other recipient then acknowledges.
func stallCeremony(t *testing.T, w *Workload, operation schema.Operation, late *Replica) {
	t.Helper()
	cluster, hasPostedKeys := w.cluster, false
	nextIndex := cluster.Replicas[0].Node.Log().Size()
	cluster.Network.IsBlocked = func(from, _ *Replica) bool {
		for log := late.Node.Log(); !hasPostedKeys && nextIndex < log.Size(); nextIndex++ {
			encoded, err := log.ReadEntry(nextIndex)
			require(t, err)
			entry, err := schema.ParseEntry(encoded)
			require(t, err)
			request := schema.RequestOf(entry)
			hasPostedKeys = request != nil && request.Author == late.SigningKey
		}
		return from == late && hasPostedKeys
	}
	require(t, w.Administer(operation))
	require(t, cluster.RunFor(3*time.Second))
	cluster.Network.IsBlocked = nil
	late.Crash()
	if waitingFor := cluster.Replicas[0].Node.Status().CeremonyWaitingFor; !slices.Equal(waitingFor, []string{late.Name}) {
		t.Fatalf("the ceremony waits for %v, expected %s alone", waitingFor, late.Name)
	}
}

// The current members tolerate two failures, so the next membership must not take over with fewer than its quorum.
func TestMembershipWithoutAQuorumDoesNotActivate(t *testing.T) {
	cluster, workload := bootIdleCluster(t, 2)
	failed, late := cluster.AddReplica(), cluster.AddReplica()
	startAll(failed, late)
	stallCeremony(t, workload, &schema.ChangeMembership{Remove: []string{"r6", "r7"}, Add: []schema.Member{failed.Member, late.Member}}, late)
	failed.Crash()
	waitForMargin(t, cluster, 0) // that of the pending membership
	crashAll(cluster.Replicas[:2]...)
	late.Start()
	require(t, cluster.RunFor(5*time.Second))
	require(t, cluster.WaitUntilServing(5*time.Second, cluster.Replicas[2:7]...))

	startAll(failed, cluster.Replicas[0], cluster.Replicas[1])
	require(t, cluster.WaitUntilServing(15*time.Second, failed, late))
}

// A new member that has lost its data can rotate its key only after the activation, which must leave a quorum of voters.
func TestMembershipWithoutAQuorumOfVotersDoesNotActivate(t *testing.T) {
	cluster, workload := bootIdleCluster(t, 2)
	early, late := cluster.AddReplica(), cluster.AddReplica()
	early.WipeData()
	late.WipeData()
	startAll(early, late)
	stallCeremony(t, workload, &schema.ChangeMembership{Remove: []string{"r6", "r7"}, Add: []schema.Member{early.Member, late.Member}}, late)
	require(t, cluster.RunUntil(5*time.Second, "the margin is 0", func() bool { return cluster.Replicas[0].Node.Status().Margin == 0 }))
	cluster.Replicas[0].Crash()
	late.Start()
	require(t, cluster.RunFor(5*time.Second))
	require(t, cluster.WaitUntilServing(5*time.Second, cluster.Replicas[1:7]...))
	if waitingFor, expected := late.Node.Status().WaitingFor, "a quorum of the pending membership that has its data"; waitingFor != expected {
		t.Errorf("%s waits for %q, expected %q", late.Name, waitingFor, expected)
	}

	cluster.Replicas[0].Start()
	require(t, cluster.WaitUntilServing(15*time.Second, early, late))
}
