package reconcile

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// restartWithClaims replaces an agent with the instances kept and ended by one that has declared neither.
func (m *model) restartWithClaims(isMarked bool) *Reconciler {
	first := m.startAgent("ended=x", "kept=x")
	m.skipEntries()
	if stopProcess(first); isMarked {
		m.markDown("agent")
	}
	r := m.startProcess("agent")
	r.SetAwaitsClaims(true)
	return r
}

func claimInstance(r *Reconciler, instance string) {
	r.Hold(makeName(instance), &modelOwner{isIssueDue: true})
	r.RequireExclusiveIssue(makeName(instance))
	r.SetEndpoint(makeName(instance), &Endpoint{Address: "x"})
}

func TestInstanceOfThePredecessorStaysWhileClaimsAreAwaited(t *testing.T) {
	m := newModel(t)
	r := m.restartWithClaims(false)
	var inherited []string
	for _, instance := range []string{"kept", "new"} {
		r.CheckInherited(r.Lifetime, makeName(instance), func(isInherited bool, _ error) {
			if isInherited {
				inherited = append(inherited, instance)
			}
		})
	}
	m.After(2*gracePeriod, r.MarkComplete)
	if m.requireEntries(openEntry); !slices.Equal(inherited, []string{"kept"}) {
		t.Errorf("the inherited instances are %q, expected only kept", inherited)
	}
	claimInstance(r, "kept")
	r.SetAwaitsClaims(false)
	m.requireEntries("Deregister ended", "Release ended")
	m.requireMembers("kept=x")
}

func TestOnlyAwaitedInstancesOfThePredecessorStay(t *testing.T) {
	m := newModel(t)
	r := m.restartWithClaims(false)
	r.SetAwaitsClaims(false)
	r.SetAwaitedInstances(map[schema.InstanceName]bool{makeName("kept"): true})
	r.MarkComplete()
	m.requireEntries(openEntry, "Deregister ended", "Release ended")
	m.requireMembers("kept=x")
	r.SetAwaitedInstances(nil)
	m.requireEntries("Deregister kept", "Release kept")
}

func TestEndOfAMarkWaitsForClaimsAndRevivesNoOtherEndpoint(t *testing.T) {
	m := newModel(t)
	r := m.restartWithClaims(true)
	m.forbidMember("ended=x")
	r.MarkComplete()
	m.After(claimTimeout/2, func() { claimInstance(r, "kept") })
	m.requireEntries("Deregister ended", openEntry)
	m.requireMembers("kept=x")
	r.SetAwaitsClaims(false)
	m.requireEntries("Release ended")
}

func TestOnlyAnExclusiveIssueTakesAClaimedInstance(t *testing.T) {
	for _, version := range []uint16{exclusiveIssueVersion - 1, exclusiveIssueVersion} {
		m := newModel(t)
		m.stateVersion = version
		r := m.startAgent()
		claimInstance(r, "a")
		var flags []bool
		for _, refusal := range []*schema.Refusal{{Code: schema.Conflict}, {Code: schema.QuotaExceeded}, nil, nil} {
			m.refuse = func(operation schema.Operation) *schema.Refusal {
				if issue, isIssue := operation.(*schema.Issue); isIssue {
					flags = append(flags, issue.IsExclusive)
					return refusal
				}
				return nil
			}
			r.SendRenewal(r.Lifetime, &schema.Issue{Name: makeName("a")}, m.newSubmit(r.Lifetime), func(error) {})
			m.RunFor(time.Minute)
		}
		m.requireEntries(openEntry, "Issue a x", "Issue a x")
		isSet := version == exclusiveIssueVersion
		if expected := []bool{isSet, isSet, isSet, false}; !slices.Equal(flags, expected) {
			t.Errorf("IsExclusive is %v under state version %d, expected %v", flags, version, expected)
		}
	}
}

func TestAwaitReleaseEndsWithTheCommitOrTheNextHold(t *testing.T) {
	m := newModel(t)
	r := m.startAgent("held=x", "released=x", "running=x")
	m.skipEntries()
	m.refuse = refuseType[*schema.Release](schema.QuotaExceeded)
	r.Release(makeName("held"))
	r.Release(makeName("released"))
	var finished []string
	for _, instance := range []string{"held", "released", "running"} {
		r.AwaitRelease(makeName(instance), func() { finished = append(finished, instance) })
	}
	requireFinished := func(expected ...string) {
		t.Helper()
		if m.RunFor(time.Minute); !slices.Equal(finished, expected) {
			t.Fatalf("the finished releases are %q, expected %q", finished, expected)
		}
	}
	requireFinished("running")
	claimInstance(r, "held")
	requireFinished("running", "held")
	m.refuse = nil
	requireFinished("running", "held", "released")
}
