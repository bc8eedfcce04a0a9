package cli

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/verify/verifytest"
)

// Members that are partitioned from each other stay in the serving phase, and may all answer the command.
func TestMembersThatWaitForAQuorumAreNoQuorum(t *testing.T) {
	chain := verifytest.NewLog(7).Chain
	for waitingCount, expected := range map[int]bool{0: true, 2: true, 3: false, 7: false} {
		var members []client.MemberStatus
		for index, member := range chain.Latest().Members {
			status := &client.Status{Phase: protocol.PhaseServing}
			if index < waitingCount {
				status.WaitingFor = "a quorum of 5 voting members"
			}
			members = append(members, client.MemberStatus{Member: member, Status: status})
		}
		if status := summarizeStatus(chain, nil, members); status.HasQuorum != expected {
			t.Errorf("HasQuorum is %v with %d waiting members, expected %v: %s", status.HasQuorum, waitingCount, expected, status.describeMargin())
		}
	}
}

// Members that hear a quorum still vote if too few of those hear them, so writes often commit.
func TestOneWayCutsAreNotReportedAsALostQuorum(t *testing.T) {
	chain := verifytest.NewLog(7).Chain
	for unheardCount, isLost := range map[int]bool{3: false, 6: false, 7: true} {
		var members []client.MemberStatus
		for index, member := range chain.Latest().Members {
			status := &client.Status{Phase: protocol.PhaseServing}
			if index < unheardCount {
				status.WaitingFor, status.Impairments = "a quorum that hears it", health.Unconfirmed
			}
			members = append(members, client.MemberStatus{Member: member, Status: status})
		}
		status := summarizeStatus(chain, nil, members)
		if text := status.describeMargin(); strings.Contains(text, "NO QUORUM") != isLost || status.HasQuorum || status.Margin >= 0 {
			t.Errorf("with %d unheard members the status is %q with the margin %d, expected a negative one and a lost quorum to be %v", unheardCount, text, status.Margin, isLost)
		}
	}
}

func TestCommitUnderOneWayCutsProvesAQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		headAge, commitDelay time.Duration
		hasQuorum            bool
	}{
		"recent commit":  {time.Second, time.Hour, true},
		"idle heartbeat": {3 * time.Second, 7 * time.Second, true},
		"stalled":        {3 * time.Second, time.Hour, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			log, start := verifytest.NewLog(7), time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), defaultTimeout)
			defer cancel()
			status, err := resolveStatus(ctx, func() (*clusterStatus, error) {
				if time.Since(start) >= test.commitDelay {
					log.Commit()
				}
				var members []client.MemberStatus
				for index, member := range log.Chain.Latest().Members {
					report := &client.Status{Phase: protocol.PhaseServing, Leader: "r7", WallTime: log.Time.Time().Add(test.headAge + time.Since(start))}
					if index < 3 {
						report.WaitingFor, report.Impairments = "a quorum that hears it", health.Unconfirmed
					}
					members = append(members, client.MemberStatus{Member: member, Status: report})
				}
				return summarizeStatus(log.Chain, log.Head, members), nil
			})
			if err != nil || status.HasQuorum != test.hasQuorum || (status.Leader == "r7") != test.hasQuorum || status.Margin >= 0 || !strings.Contains(status.describeMargin(), "NONE may fail") {
				t.Errorf("%s: status is %+v, %v, expected HasQuorum %v and a negative margin", name, status, err, test.hasQuorum)
			}
		})
	}
}

func TestLateArrivalOfAnOldHeadProvesNoQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := verifytest.NewLog(7)
		ctx, cancel := context.WithTimeout(t.Context(), defaultTimeout)
		defer cancel()
		var members []client.MemberStatus
		for index, member := range log.Chain.Latest().Members {
			report := &client.Status{Phase: protocol.PhaseServing, Size: log.Head.Size, WallTime: log.Time.Time().Add(time.Minute)}
			if index < 3 {
				report.WaitingFor, report.Impairments = "a quorum that hears it", health.Unconfirmed
			}
			members = append(members, client.MemberStatus{Member: member, Status: report})
		}
		surveyCount := 0
		status, err := resolveStatus(ctx, func() (*clusterStatus, error) {
			if surveyCount++; surveyCount == 1 {
				return summarizeStatus(log.Chain, nil, members), nil
			}
			return summarizeStatus(log.Chain, log.Head, members), nil
		})
		if err != nil || status.HasQuorum {
			t.Errorf("status is %+v, %v, expected no quorum", status, err)
		}
	})
}

func TestUnreachableMembersDoNotProveThatWritesAreRefused(t *testing.T) {
	log := verifytest.NewLog(7)
	for admittingCount, isRefusalExpected := range map[int]bool{0: true, 2: true, 3: false, 4: false} {
		var members []client.MemberStatus
		for index, member := range log.Chain.Latest().Members {
			report := client.MemberStatus{Member: member, Status: &client.Status{Phase: protocol.PhaseServing}}
			if index >= 4 {
				report.Status, report.Err = nil, errors.New("connection refused")
			} else if index >= admittingCount {
				report.Status.WaitingFor = "a quorum of 5 voting members"
			}
			members = append(members, report)
		}
		status := summarizeStatus(log.Chain, log.Head, members)
		if text := status.describeMargin(); status.HasQuorum || strings.Contains(text, "are refused") != isRefusalExpected {
			t.Errorf("with %d admitting members, HasQuorum is %t and the summary is %q", admittingCount, status.HasQuorum, text)
		}
	}
}
