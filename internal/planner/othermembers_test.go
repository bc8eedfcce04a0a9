package planner

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// replaceLastMember returns the members with a new replica in place of r7.
func (f *fixture) replaceLastMember(id schema.MemberID) schema.MemberList {
	name := fmt.Sprint("r", id)
	key := verifytest.DeriveKey(name)
	added := schema.Member{ID: id, Name: name, SigningKey: schema.PublicKeyOf(key), Datacenter: "dc1", Address: name + ".example.test:7000"}
	f.addReplica(added, key).status.LogSize = 0
	return append(slices.Clone(f.log.Chain.Latest().Members[:6]), added)
}

func (f *fixture) setPromise(lists []schema.MemberList, numbers ...int) {
	f.editReplicas(func(r *fakeReplica) { r.status.PromisedMembers = lists }, numbers...)
}

func (f *fixture) requireOtherMembers(options Options, expected ...schema.MemberList) {
	f.Helper()
	if actual := f.requirePlan(options).Plan.OtherMembers; !slices.EqualFunc(actual, expected, slices.Equal) {
		f.Errorf("the plan has the other members %v, expected %v", actual, expected)
	}
}

func TestPlanListsPromisedMembersOnlyIfItsQuorumNeedsThem(t *testing.T) {
	f := newFixture(t)
	promised, forged := f.replaceLastMember(8), f.replaceLastMember(9)
	f.setPromise([]schema.MemberList{forged}, 1)
	f.setPromise([]schema.MemberList{promised[:3]}, 2)
	f.requireOtherMembers(Options{})
	f.setPromise([]schema.MemberList{promised}, 3, 4)
	f.requireOtherMembers(Options{}, promised)
	f.setPromise([]schema.MemberList{promised}, 1, 2)
	f.stopReplicas(5, 6, 8)
	f.requireRefusal(Options{}, Unreachable, "start r5, r6, r8")
	f.replicas[7].isDown = false
	f.requireOtherMembers(Options{}, promised)
	f.setPromise([]schema.MemberList{promised[:3]}, 1)
	f.requireRefusal(Options{}, Implausible, "r1 claim to have signed")
}

// A liar could otherwise list replicas of its own, which answer the survey and never sign.
func TestPlanOmitsAListThatALiarAddsToATrueOne(t *testing.T) {
	f := newFixture(t)
	promised, forged := f.replaceLastMember(8), f.replaceLastMember(9)
	f.setPromise([]schema.MemberList{promised}, 1, 2, 3)
	f.setPromise([]schema.MemberList{promised, forged}, 7)
	f.requireOtherMembers(Options{OnWarning: func(text string) { t.Error("unexpected warning:", text) }}, promised)
}

// The forged list has the most reports, and would leave no room for the two true ones.
func TestForgedListDoesNotDisplaceTheListsThatAQuorumNeeds(t *testing.T) {
	f := newFixture(t)
	first, second, forged := f.replaceLastMember(8), f.replaceLastMember(9), f.replaceLastMember(10)
	f.setPromise([]schema.MemberList{first}, 1)
	f.setPromise([]schema.MemberList{first, second}, 2)
	f.setPromise([]schema.MemberList{second}, 3)
	f.setPromise([]schema.MemberList{second, first}, 4)
	f.setPromise([]schema.MemberList{forged}, 6, 7)
	f.requireOtherMembers(Options{}, first, second)
}

// approvePlan returns a plan of the next generation with members, and the approval of the admin.
func (f *fixture) approvePlan(members schema.MemberList) schema.SignedRecovery {
	plan := f.log.PlanRecovery(0)
	plan.Control.Members = members
	return schema.SignedRecovery{Plan: *plan, Approvals: f.log.SignRecovery(plan).Recovery.Approvals}
}

func (f *fixture) setPromisedPlan(plan *schema.SignedRecovery, numbers ...int) {
	f.setPromise([]schema.MemberList{plan.Plan.Control.Members}, numbers...)
	f.editReplicas(func(r *fakeReplica) { r.status.PromisedPlans = []schema.SignedRecovery{*plan} }, numbers...)
}

func TestPlanTakesAnApprovedListInsteadOfAForgedOne(t *testing.T) {
	for name, forgePlan := range map[string]func(f *fixture, forged, promised *schema.SignedRecovery){
		"no approvals":              func(_ *fixture, forged, _ *schema.SignedRecovery) { forged.Approvals = nil },
		"approvals of another plan": func(_ *fixture, forged, promised *schema.SignedRecovery) { forged.Approvals = promised.Approvals },
		"admins of its own": func(f *fixture, forged, _ *schema.SignedRecovery) {
			key := verifytest.DeriveKey("intruder")
			forged.Plan.Control.Admins = schema.Admins{Keys: []schema.PublicKey{schema.PublicKeyOf(key)}, Threshold: 1}
			signature := schema.Sign(key, forged.Plan.ApprovalMessage(f.log.Chain.GenesisHash()))
			forged.Approvals = []schema.Approval{{Key: schema.PublicKeyOf(key), Signature: signature}}
		},
		"completed generation": func(f *fixture, forged, _ *schema.SignedRecovery) {
			forged.Plan.Generation = f.log.Chain.Generation()
			forged.Approvals = f.log.SignRecovery(&forged.Plan).Recovery.Approvals
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			promised, forged := f.approvePlan(f.replaceLastMember(8)), f.approvePlan(f.replaceLastMember(9))
			forgePlan(f, &forged, &promised)
			f.setPromisedPlan(&forged, 1, 2)
			f.setPromisedPlan(&promised, 3)
			f.requireOtherMembers(Options{}, promised.Plan.Control.Members)
			f.stopReplicas(8)
			f.requireRefusal(Options{}, Unreachable, "start r8")
		})
	}
}

// Without approved plans, the reports do not show which list is forged, so the admins must learn whom to abandon.
func TestPlanNamesTheReportersOfAnUnconfirmedList(t *testing.T) {
	f := newFixture(t)
	promised, forged := f.replaceLastMember(8), f.replaceLastMember(9)
	f.setPromise([]schema.MemberList{forged}, 1, 2)
	f.setPromise([]schema.MemberList{promised}, 3, 4)
	var warning string
	if f.requireOtherMembers(Options{OnWarning: func(text string) { warning = text }}, forged); !strings.Contains(warning, "--abandon r1,r2") {
		t.Errorf("the warning is %q, expected one with --abandon r1,r2", warning)
	}
	f.requireOtherMembers(Options{Abandoned: []string{"r1", "r2"}}, promised)
}
