package planner

import (
	"testing"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

func (f *fixture) requireUnsigned(request *protocol.SignRecovery, cause Cause, fragment string) {
	f.Helper()
	_, err := f.newPlanner().Submit(request)
	f.requireError(err, cause, fragment)
	for _, r := range f.replicas {
		if r.signCount > 0 {
			f.Fatalf("%s has signed, and so has stopped voting", r.Name)
		}
	}
}

func TestSubmissionNeedsOnlyAQuorumAndCanBeRepeated(t *testing.T) {
	f := newFixture(t)
	request := f.requirePlan(Options{})
	f.editReplicas(func(r *fakeReplica) { r.signRefusal = schema.Refuse(schema.Unavailable, "is fetching") }, 5, 6, 7)
	_, err := f.newPlanner().Submit(request)
	f.requireError(err, Incomplete, "r7: unavailable: is fetching")
	f.editReplicas(func(r *fakeReplica) { r.signRefusal = schema.Refuse(schema.Conflict, "has more") }, 5, 6, 7)
	_, err = f.newPlanner().Submit(request)
	f.requireError(err, Rejected, "4 members have signed")
	f.replicas[4].signRefusal = nil
	for range 2 {
		if recovery, err := f.newPlanner().Submit(request); err != nil || len(recovery.Signatures) != 5 {
			t.Fatalf("Submit returned %v and %v, expected five signatures", recovery, err)
		}
	}
	if generation := f.replicas[6].chain.Generation(); generation != 1 {
		t.Errorf("a member that has not signed has generation %d, expected 1", generation)
	}
}

func TestOutdatedOrUnapprovedPlanStopsNoMember(t *testing.T) {
	f := newFixture(t)
	f.setExecutedSize(f.log.Size()+10, 1, 2, 3)
	request := f.requirePlan(withLoss)
	f.requireUnsigned(&protocol.SignRecovery{Plan: request.Plan, Kept: request.Kept}, Rejected, "septet request sign")
	f.stopReplicas(1)
	f.requireUnsigned(request, Unreachable, "r1 may hold entries")
	f.replicas[0].isDown, f.replicas[0].status.LearnerNonce = false, schema.Hash{9}
	f.requireUnsigned(request, Rejected, "r1 have other data directories")
	f.commitAt(1, 2, 3)
	f.requireUnsigned(request, Rejected, "the members now hold")
	f.editReplicas(func(r *fakeReplica) { r.status.LearnerNonce = schema.Hash{} }, 1, 2, 3)
	f.requireUnsigned(request, Rejected, "nothing to recover")
	f.log.RotateKey(2)
	f.replicas[3].chain = f.log.Chain
	f.requireUnsigned(request, Rejected, "the cluster is in epoch 2")
}

func TestAbandonedMemberThatIsDownCostsASubmissionOneTimeout(t *testing.T) {
	f := newFixture(t)
	f.stopReplicas(7)
	request := f.requirePlan(Options{})
	start := f.now
	if _, err := f.newPlanner().Submit(request); err != nil || f.now.Sub(start) >= 2*testCallTimeout {
		t.Errorf("Submit returned %v after %v of virtual time, expected success after one timeout", err, f.now.Sub(start))
	}
}

func TestSubmissionOfAnEarlierRecoveryReportsNoSuccess(t *testing.T) {
	f := newFixture(t)
	first := f.requirePlan(Options{})
	if _, err := f.newPlanner().Submit(first); err != nil {
		t.Fatal(err)
	}
	f.commitAt(allReplicas...)
	f.editReplicas(func(r *fakeReplica) { r.status.LearnerNonce = schema.Hash{9, byte(r.ID)} }, 1, 2, 3)
	_, err := f.newPlanner().Submit(first)
	f.requireError(err, Rejected, "r1, r2, r3 have lost their data since")
	if _, err := f.newPlanner().Submit(f.requirePlan(Options{})); err != nil {
		t.Fatal(err)
	}
	_, err = f.newPlanner().Submit(first)
	f.requireError(err, Rejected, "generation 2 has followed or replaced it")
}
