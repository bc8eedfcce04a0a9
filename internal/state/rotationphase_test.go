package state

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

func TestMembershipChangesKeepKeyRotationsStaggered(t *testing.T) {
	t.Parallel()
	const phaseLength = 10 * time.Second
	type change struct{ remove, add []string }
	for name, changes := range map[string][]change{
		"one replacement":        {{[]string{"r4"}, []string{"r8"}}},
		"three replacements":     {{[]string{"r4"}, []string{"r8"}}, {[]string{"r1", "r6"}, []string{"r9", "r10"}}},
		"nine members":           {{nil, []string{"r8", "r9"}}},
		"addition, then removal": {{nil, []string{"r8", "r9"}}, {[]string{"r4", "r5"}, nil}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newServingHarness(t, func(p *schema.Parameters) { p.KeyRotationInterval = 7 * phaseLength })
			initial := []change{{nil, []string{"r5", "r6"}}, {nil, []string{"r7"}}}
			for _, step := range slices.Concat(initial, changes) {
				operation := &schema.ChangeMembership{Remove: step.remove}
				for _, name := range step.add {
					operation.Add = append(operation.Add, h.makeMember(name))
				}
				h.accept(h.signAsAdmins(operation))
				h.runCeremony()
			}
			h.machine = h.restoreMachine()
			membership, dueCounts := h.getView().Membership(), []int{}
			for previousCount := 0; len(dueCounts) < 7; {
				h.advanceAge(phaseLength)
				count := len(slices.DeleteFunc(slices.Clone(membership.Members), func(m schema.Member) bool { return !h.getView().IsRotationDue(m.ID) }))
				dueCounts, previousCount = append(dueCounts, count-previousCount), count
			}
			for i, count := range dueCounts {
				if limit := len(membership.Members) - membership.Quorum(); count == 0 || count+dueCounts[(i+1)%7] > limit {
					t.Fatalf("%v members become due in the seven phases, expected at least 1 in each and at most %d in two consecutive ones", dueCounts, limit)
				}
			}
		})
	}
}

func TestQuorumOfKeysOutlastsADayBeforeVersion3(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{4, 5, 7, 8, 11} {
		for _, returnAge := range []time.Duration{0, 8 * day, 9*day + time.Hour, 11 * day} {
			var s cluster
			s.Parameters.StateVersion, s.Parameters.KeyRotationInterval = 2, 7*day
			s.Replicas, s.Membership.Members = make([]replica, memberCount), make([]schema.Member, memberCount)
			for i := range memberCount {
				s.Membership.Members[i].ID = schema.MemberID(i + 1)
			}
			spareCount := memberCount - s.Membership.Quorum()
			var rotationAges []time.Duration
			for age := time.Minute; age < 40*day; age += 10 * time.Minute {
				previous := s
				var view View
				view.cluster, view.seal.Age = &previous, age
				s.Replicas = slices.Clone(s.Replicas)
				for i := range memberCount {
					if (i >= spareCount || age >= returnAge) && view.IsRotationDue(schema.MemberID(i+1)) {
						s.Replicas[i].KeyAge, rotationAges = age, append(rotationAges, age)
					}
					requireEqual(t, "key is under 16 days old", age-s.Replicas[i].KeyAge < 16*day, true)
				}
			}
			for i, age := range rotationAges[spareCount:] {
				if age-rotationAges[i] <= day {
					t.Fatalf("%d members, return at %v: %d rotate from age %v to %v, expected over a day", memberCount, returnAge, spareCount+1, rotationAges[i], age)
				}
			}
		}
	}
}

func TestMembersRotateTheirKeysOneAtATime(t *testing.T) {
	t.Parallel()
	const interval = 70 * time.Second
	h := newServingHarness(t, func(p *schema.Parameters) { p.KeyRotationInterval = interval })
	for previousCount := 0; previousCount < 4; {
		h.advanceAge(time.Second)
		dueCount := 0
		for _, member := range h.getView().Membership().Members {
			if h.getView().IsRotationDue(member.ID) {
				dueCount++
			}
		}
		if age := h.getView().Seal().Age; dueCount > previousCount+1 || age > interval {
			t.Fatalf("%d members are due at age %v after %d, expected one more at a time and all within %v", dueCount, age, previousCount, interval)
		}
		previousCount = dueCount
	}
}
