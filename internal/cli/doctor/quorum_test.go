package doctor

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/net/protocol"
)

func TestRemediesThatNeedAQuorumAreGivenOnlyWithOne(t *testing.T) {
	for sites, hasQuorum := range map[string]bool{"aaabbcc": false, "aaabbbbcc": true} {
		observation := newObservation(sites)
		for index := range observation.Members {
			member := &observation.Members[index]
			member.Status.CeremonyWaitingFor, member.Status.GroupsWithAbsentHosts = []string{"r1"}, []string{"batch"}
			member.Status.Evidence = []protocol.EvidenceStatus{{Member: "r7"}}
			if index < 3 {
				observation.disconnect(index+1, []int{4, 5, 6, 7, 8, 9}[:len(sites)-3]...)
				member.Status, member.Err = nil, errors.New("timeout")
			}
		}
		report := new(Report)
		report.checkObservation(observation)
		text := fmt.Sprint(report.Findings)
		for _, step := range []string{"replace-member.md", "stalled-ceremony.md", "change-members.md", "--max-absence"} {
			if strings.Contains(text, step) != hasQuorum {
				t.Errorf("%s: hasQuorum is %v, and so must be the presence of %s in %s", sites, hasQuorum, step, text)
			}
		}
		if !strings.Contains(text, "no member in a answers") || !strings.Contains(text, "lost-datacenter.md") || strings.Contains(text, "no member in b") {
			t.Errorf("%s: the findings do not name exactly the lost site: %s", sites, text)
		}
	}
}

func TestNineMembersInThreeSites(t *testing.T) {
	observation := newObservation("aaabbbccc")
	requireFindings(t, func(r *Report) { r.checkObservation(observation) }, "ok all 9", "ok 9 of 9 members serve and the quorum is 6, so 3 more may fail", "ok", "ok the cluster survives")
	for spareCount, expected := range []bool{true, false} {
		if verdict := observation.CheckStop([]string{"r1", "r2", "r3"}, spareCount); verdict.Safe != expected {
			t.Errorf("verdict for a site with spareCount %d is %+v, expected safe = %v", spareCount, verdict, expected)
		}
	}
}

func TestMemberWithAWrongAddressCountsForTheQuorumAndNotForTheMargin(t *testing.T) {
	for _, wrongCount := range []int{1, 5} {
		observation := newObservation("aabbccd")
		for index := range wrongCount {
			observation.Members[index].Member.Address, observation.Members[index].AddressErr = "typo:7700", errors.New("connection refused")
		}
		if assessment := observation.Assess(); assessment.Margin() != 2-wrongCount || !assessment.CanServe() {
			t.Errorf("%d wrong addresses give the margin %d and CanServe %v, expected %d and true", wrongCount, assessment.Margin(), assessment.CanServe(), 2-wrongCount)
		}
		const expected = "logged address typo:7700: connection refused"
		report := new(Report)
		report.checkObservation(observation)
		if text := fmt.Sprint(report.Findings); strings.Count(text, expected) != wrongCount {
			t.Errorf("the findings are %s, expected %q %d times", text, expected, wrongCount)
		}
		if verdict := observation.CheckStop([]string{"r7"}, 1); verdict.Safe || !strings.Contains(fmt.Sprint(verdict.Problems), expected) {
			t.Errorf("the verdict for r7 is %+v, expected a refusal with %q", verdict, expected)
		}
		if verdict := observation.CheckStop([]string{"r1"}, 1); verdict.Safe != (wrongCount == 1) {
			t.Errorf("with %d wrong addresses the verdict for r1 is %+v, expected safe only with 1", wrongCount, verdict)
		}
	}
}
