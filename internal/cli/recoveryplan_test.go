package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestRecoveryNamesOnlyAHeadThatACorrectMemberHolds(t *testing.T) {
	const timeout = 10 * time.Second
	membership := verifytest.NewLog(7).Chain.Latest()
	common, claimed := &schema.Head{Tree: schema.Tree{Size: 10}}, &schema.Head{Tree: schema.Tree{Size: 20}}
	// findHead has r7 claim the larger head, which the others hold after catchUpDelay.
	findHead := func(catchUpDelay time.Duration) (held *schema.Head, err error) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			start := time.Now()
			held, err = heldHeadSearch{members: membership.Members, maxFaulty: membership.MaxFaulty()}.waitForHeldHead(ctx, func(name string) (*schema.Head, error) {
				if name == "r7" || time.Since(start) >= catchUpDelay {
					return claimed, nil
				}
				return common, nil
			})
		})
		return held, err
	}
	if held, err := findHead(time.Second); held != claimed {
		t.Errorf("got head %v and error %v after a catch-up, expected size %d", held, err, claimed.Size)
	}
	if _, err := findHead(2 * timeout); !strings.Contains(fmt.Sprint(err), "--abandon r7") {
		t.Errorf("error is %v without a catch-up, expected one that names r7", err)
	}
}

func TestRecoveryAdvisesAbandoningAMemberWithAnInvalidHead(t *testing.T) {
	membership := verifytest.NewLog(7).Chain.Latest()
	cause := errors.New("1 cosignatures, expected at least 5")
	search := heldHeadSearch{members: membership.Members, maxFaulty: membership.MaxFaulty()}
	_, err := search.waitForHeldHead(t.Context(), func(name string) (*schema.Head, error) {
		if name == "r6" {
			return nil, cause
		}
		return &schema.Head{Tree: schema.Tree{Size: 10}}, nil
	})
	if text := fmt.Sprint(err); !strings.Contains(text, "--abandon r6") || !strings.HasSuffix(text, cause.Error()) {
		t.Errorf("error is %q, expected --abandon r6 and the cause %q", text, cause)
	}
}

// The learners r1 to r3 have a snapshot from r4 and r5, which may both lie.
func TestRecoveryNamesOnlyAHeadThatACorrectSurvivorHolds(t *testing.T) {
	membership := verifytest.NewLog(7).Chain.Latest()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for lastHolder, expected := range map[string]string{"r5": "the survivors r6,r7 lack", "r6": "<nil>"} {
		search := heldHeadSearch{members: membership.Members, survivors: []string{"r4", "r5", "r6", "r7"}, maxFaulty: membership.MaxFaulty()}
		_, err := search.waitForHeldHead(ctx, func(name string) (*schema.Head, error) {
			if name <= lastHolder {
				return &schema.Head{Tree: schema.Tree{Size: 20}}, nil
			}
			return &schema.Head{Tree: schema.Tree{Size: 10}}, nil
		})
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error is %v with holders up to %s, expected %q", err, lastHolder, expected)
		}
	}
}

// The learners r1 to r3 have the snapshot of a lost head without its entries.
func TestRecoveryWithALossNamesNoHeadOfAnIncompleteLearner(t *testing.T) {
	members := verifytest.NewLog(7).Chain.Latest().Members[:5]
	var statuses []client.MemberStatus
	for _, member := range members[:3] {
		status := &client.Status{LearnerMark: new(schema.Hash), Backfill: &protocol.BackfillStatus{MissingTiles: 1}}
		statuses = append(statuses, client.MemberStatus{Member: member, Status: status})
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	search := heldHeadSearch{members: members, survivors: []string{"r4", "r5"}, incomplete: listIncompleteLearners(statuses, members), maxFaulty: 2}
	kept := &schema.Head{Tree: schema.Tree{Size: 10}}
	held, err := search.waitForHeldHead(ctx, func(name string) (*schema.Head, error) {
		if name <= "r3" {
			return &schema.Head{Tree: schema.Tree{Size: 900}}, nil
		}
		return kept, nil
	})
	if held != kept {
		t.Errorf("got head %v and error %v, expected size %d", held, err, kept.Size)
	}
}

func TestRecoveryIsDatedByTheClockOfACorrectMember(t *testing.T) {
	correct := time.Now().Add(-time.Hour)
	for _, offset := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		statuses := []client.MemberStatus{{}, {}} // unreachable
		for _, wallTime := range []time.Time{correct, correct.Add(offset), correct.Add(offset), correct, correct} {
			statuses = append(statuses, client.MemberStatus{Status: &client.Status{WallTime: wallTime}})
		}
		if actual, expected := findMedianTime(statuses), schema.TimestampOf(correct); actual != expected {
			t.Errorf("time is %v with two offsets of %v, expected %v", actual, offset, expected)
		}
	}
}

func TestPendingRecoveryCanBeSupersededWithoutLearners(t *testing.T) {
	chain := verifytest.NewLog(7).Chain
	var statuses []client.MemberStatus
	for _, member := range chain.Latest().Members {
		statuses = append(statuses, client.MemberStatus{Member: member, Status: &client.Status{HasPendingRecovery: true}})
	}
	if text := summarizeStatus(chain, nil, statuses).format(time.Now(), time.Now()); !strings.Contains(text, "runbooks/recovery.md") {
		t.Errorf("status is %q, expected it to name the runbook", text)
	}
	recovery, _, err := classifyMembers(statuses, []string{"r1"}, chain.Latest())
	if err != nil {
		t.Fatal(err)
	}
	for _, status := range statuses {
		if actual, expected := isRecoveryRecipient(recovery, status), status.Member.Name != "r1"; actual != expected {
			t.Errorf("isRecoveryRecipient is %v for %s, expected %v", actual, status.Member.Name, expected)
		}
	}
}

func TestPeakLogSizeIgnoresTwoLiars(t *testing.T) {
	for _, liarSize := range []int64{0, 1 << 40} {
		var statuses []client.MemberStatus
		for _, size := range []int64{liarSize, 90, liarSize, 300, 300, 300} {
			statuses = append(statuses, client.MemberStatus{Status: &client.Status{PeakLogSize: size}})
		}
		if size := findPeakLogSize(append(statuses, client.MemberStatus{}), 2); size != 300 {
			t.Errorf("the peak size is %d with liars at %d, expected 300", size, liarSize)
		}
	}
}

func TestLostSizeCoversWhatAQuorumOfLearnersHasHeld(t *testing.T) {
	const heldSize, peakSize = 76, 136
	for _, test := range []struct {
		memberCount, learnerCount int
		flags                     recoveryFlags
		expectedSize              int64
		isRefused                 bool
	}{
		{9, 6, recoveryFlags{writesFile: true}, peakSize, false},
		{9, 6, recoveryFlags{}, peakSize, true},
		{9, 5, recoveryFlags{}, 0, false},
		{7, 7, recoveryFlags{}, peakSize, true},
		{7, 7, recoveryFlags{acceptsLoss: true}, peakSize, false},
		{7, 4, recoveryFlags{}, 0, false},
	} {
		membership := verifytest.NewLog(test.memberCount).Chain.Latest()
		recovery := &schema.Recovery{Tree: schema.Tree{Size: heldSize}, Terms: new(schema.RecoveryTerms)}
		var statuses []client.MemberStatus
		for index, member := range membership.Members {
			status := &client.Status{PeakLogSize: peakSize, LearnerMark: new(schema.Hash)}
			if index >= test.learnerCount {
				status, recovery.Terms.Survivors = &client.Status{PeakLogSize: heldSize}, append(recovery.Terms.Survivors, member.Name)
			}
			statuses = append(statuses, client.MemberStatus{Member: member, Status: status})
		}
		if err := raiseLostSize(recovery, statuses, membership, &test.flags); (err != nil) != test.isRefused || recovery.Terms.LostSize != test.expectedSize {
			t.Errorf("%+v: the lost size is %d and the error is %v", test, recovery.Terms.LostSize, err)
		}
	}
}

func TestRecoveryAdvisesAbandoningUnreachableMembersOnlyIfAQuorumRemains(t *testing.T) {
	membership := verifytest.NewLog(7).Chain.Latest()
	for unreachableCount, expectsNewGenesis := range map[int]bool{2: false, 3: true, 7: true} {
		var statuses []client.MemberStatus
		for index, member := range membership.Members {
			status := client.MemberStatus{Member: member, Err: errors.New("connection refused")}
			if index >= unreachableCount {
				status.Status, status.Err = &client.Status{LearnerMark: &schema.Hash{byte(index)}}, nil
			}
			statuses = append(statuses, status)
		}
		_, _, err := classifyMembers(statuses, nil, membership)
		if message := fmt.Sprint(err); strings.Contains(message, "new genesis") != expectsNewGenesis || strings.Contains(message, "--abandon r1") == expectsNewGenesis {
			t.Errorf("with %d unreachable members the error is %q, expected it to name a new genesis instead of a flag: %t", unreachableCount, message, expectsNewGenesis)
		}
	}
}
