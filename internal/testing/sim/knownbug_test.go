package sim

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// These tests are expected failures: each passes only while its bug shows.

const bugIsFixed = "so the bug is fixed: invert this test, and remove the known issue"

// All WALs are lost, and one log holds an executed batch. A recovery without a loss should keep it.
// See journal/recovery-without-silent-loss.md.
func TestKnownBugRecoveryDropsABatchThatNoWALHolds(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	holder, kept := cluster.Replicas[0], slices.Clone(cluster.Entries())
	dropMessages(cluster, func(to *Replica, _ peermsg.Message, inner pbft.Message) bool {
		return to != holder && isCommitMessage(inner)
	})
	workload.FloodRegistrations(holder, 1)
	require(t, cluster.RunFor(100*time.Millisecond))
	executed := cluster.Entries()[len(kept)]
	crashAll(cluster.Replicas...)
	cluster.Network.Intercept = nil
	for _, replica := range cluster.Replicas {
		require(t, replica.Data.Remove("wal"))
		replica.hasLostData, replica.cosignedSize = true, 0
	}
	resetChecker(cluster, kept)
	startAll(cluster.Replicas...)
	holder.process.checkedSize = math.MaxInt64 // its log is known to differ
	require(t, cluster.RunFor(time.Second))
	recoverWithTerms(t, workload.Client, cluster.Replicas, cluster.Replicas[1:2])
	err := cluster.RunFor(5 * time.Second)
	if isKept := bytes.Equal(cluster.Entries()[len(kept)], executed); isKept || holder.Failure == nil {
		t.Errorf("isKept is %t and the violations are %v, %s", isKept, err, bugIsFixed)
	}
}

// Five members are empty, and cannot yet fetch the log. They should refuse a recovery that retired admins have signed.
// See journal/truncation-at-a-recovery.md.
func TestKnownBugRetiredAdminsRecoverAnEmptyLearnerBesideTwoSurvivors(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	lost, liar := cluster.Replicas[:5], cluster.Replicas[6]
	replaceAdmins(t, workload)
	dropMessages(cluster, func(_ *Replica, outer peermsg.Message, _ pbft.Message) bool {
		return isType[*peermsg.FetchEntries](outer)
	})
	restartAsLearners(t, cluster, lost)
	learner := lost[0]
	tree, err := learner.Node.Log().TreeAt(learner.Node.Log().Size())
	require(t, err)
	call := buildRecoveryCall(nil, []*Replica{liar}, 0)
	call.Tree = schema.Tree{Size: tree.N, Root: tree.Hash}
	call.Terms = &schema.RecoveryTerms{Time: schema.TimestampOf(liar.getWallTime().Add(time.Hour)), Abandoned: listNames(cluster.Replicas[1:6])}
	signRecoveryCall(cluster, call)
	spreadRecovery(call, liar, learner)
	require(t, cluster.RunFor(100*time.Millisecond))
	if learner.Node == nil || !learner.Node.BuildRecoveriesReply().IsPending {
		t.Errorf("%s has no pending recovery, %s", learner.Name, bugIsFixed)
	}
}

// r7 has accepted a request, and its copies are delayed. After f+1 members have rejected the request at admission, it
// should never commit. See journal/bug-ordering-rejected-request-commits.md.
func TestKnownBugDelayedCopyCommitsAfterARejectionAtAdmission(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	host, entry := enrollHostileHosts(t, workload, 1)[0], cluster.Replicas[6]
	grant := schema.Grant{Services: []string{"single"}, Networks: []string{"10.0.0.0/8"}, MaxInstances: 1, OperationsPerMinute: 60}
	require(t, workload.Administer(&schema.SetGroup{Group: "hostile", Grant: grant}))
	require(t, cluster.RunFor(time.Second))
	deliverCopies := holdMessages(cluster, func(from, _ *Replica, message peermsg.Message) bool {
		return from == entry && (isType[*peermsg.Forward](message) || isType[*peermsg.Watch](message))
	})
	operation := &schema.Register{Name: schema.InstanceName{Service: "single", Instance: "rejected"}, Address: "10.0.0.1:443"}
	request, err := schema.NewRequest(cluster.Genesis.Hash(), host.Key, schema.NextSequence(0, host.head.Size), host.head.Seal.Age+requestValidity, operation)
	require(t, err)
	submit := &protocol.Submit{Request: request.Marshal()}
	host.Call(entry, submit, func(protocol.Message, error) {})
	require(t, cluster.RunFor(100*time.Millisecond))

	other := schema.InstanceName{Service: "single", Instance: "other"}
	require(t, host.Commit(&schema.Register{Name: other, Address: "10.0.0.2:443"}, host.Key))
	require(t, cluster.RunFor(100*time.Millisecond))
	rejectionCount := 0
	for _, replica := range cluster.Replicas[:3] {
		host.Call(replica, submit, func(_ protocol.Message, err error) {
			if refusal, isRefusal := errors.AsType[*schema.Refusal](err); isRefusal && !refusal.Code.Temporary() {
				rejectionCount++
			}
		})
	}
	require(t, cluster.RunUntil(5*time.Second, "three members reject the request", func() bool { return rejectionCount == 3 }))
	require(t, host.Commit(&schema.Release{Name: other}, host.Key))
	deliverCopies()
	require(t, cluster.RunFor(5*time.Second))
	if _, isLogged := entry.Node.CommittedView().FindRequest(&state.VerifiedRequest{Request: request, ID: request.ID(cluster.Genesis.Hash())}); !isLogged {
		t.Error("the rejected request has not committed,", bugIsFixed)
	}
}

// The original keeps sending heartbeats, and should keep its endpoint. See journal/endpoint-conflicts.md.
func TestKnownBugClonedHostReplacesTheEndpointOfTheOriginal(t *testing.T) {
	const cloneAddress = "10.0.0.2:443"
	cluster, agents := bootAgents(t, 1)
	original, clone := agents[0], cluster.NewClient()
	require(t, cluster.RunFor(2*time.Second))
	err := clone.Commit(&schema.Register{Name: schema.InstanceName{Service: "web", Instance: original.Name}, Address: cloneAddress}, original.Key)
	require(t, cluster.RunFor(time.Second))
	endpoints := nametrie.ListEndpoints(cluster.Replicas[6].Node.CommittedView().Names(), "web")
	if len(endpoints) != 1 || endpoints[0].Address != cloneAddress {
		t.Errorf("the clone has the error %v and the endpoints are %v, %s", err, endpoints, bugIsFixed)
	}
}

// `septet status` reports has_quorum only if a quorum of members waits for nothing. It should whenever writes work.
// See journal/bug-status-under-one-way-cuts.md.
func TestKnownBugStatusHasNoQuorumUnderOneWayCutsWhileWritesWork(t *testing.T) {
	cluster, workload := bootCluster(t)
	unheardMembers := map[string][]string{"r1": {"r2", "r5", "r7"}, "r5": {"r2", "r4"}, "r6": {"r2", "r4"}}
	cluster.Network.IsBlocked = func(from, to *Replica) bool { return slices.Contains(unheardMembers[to.Name], from.Name) }
	require(t, cluster.RunFor(5*time.Second))
	requireProgress(t, workload, 15*time.Second)
	admitting := slices.DeleteFunc(slices.Clone(cluster.Replicas), func(r *Replica) bool { return r.Node.Status().WaitingFor != "" })
	if len(admitting) >= cluster.Replicas[0].Node.Chain().Latest().Quorum() {
		t.Errorf("%v admit requests, %s", listNames(admitting), bugIsFixed)
	}
}
