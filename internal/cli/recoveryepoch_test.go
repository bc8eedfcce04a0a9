package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// Just after a restore, the chain of each member ends with its own rotation.
func TestRecoverySkipsToTheEpochOfTheLastRotation(t *testing.T) {
	log := verifytest.NewLog(7)
	held, terms := log.Chain.Latest(), &schema.RecoveryTerms{Head: &schema.Head{Seal: schema.Seal{StateVersion: 3}}}
	var statuses []client.MemberStatus
	for _, member := range held.Members {
		next := log.RotateKey(member.ID).Next
		statuses = append(statuses, client.MemberStatus{Member: *next.ByID(member.ID), Status: &client.Status{Epoch: next.Epoch}})
	}
	if epoch := selectResumedEpoch(log.Chain, terms, held, statuses).Epoch; epoch != log.Chain.Epoch() {
		t.Errorf("the epoch is %d, expected %d", epoch, log.Chain.Epoch())
	}
	statuses[3].Status.HasPendingRecovery = true
	if epoch := selectResumedEpoch(log.Chain, terms, held, statuses).Epoch; epoch != statuses[3].Status.Epoch {
		t.Errorf("with a pending recovery the epoch is %d, expected %d", epoch, statuses[3].Status.Epoch)
	}
	terms.Survivors = []string{held.Members[0].Name}
	if epoch := selectResumedEpoch(log.Chain, terms, held, statuses).Epoch; epoch != held.Epoch {
		t.Errorf("with a survivor the epoch is %d, expected %d", epoch, held.Epoch)
	}
}

func TestRecoveryAdvisesAbandoningTheSurvivorThatPreventsASkip(t *testing.T) {
	log := verifytest.NewLog(7)
	held, head := log.Chain.Latest(), &schema.Head{Seal: schema.Seal{StateVersion: 3}}
	terms := &schema.RecoveryTerms{Head: head, Survivors: []string{held.Members[6].Name}}
	for index, rotated := range held.Members[:3] {
		var statuses []client.MemberStatus
		for _, member := range log.RotateKey(rotated.ID).Next.Members {
			statuses = append(statuses, client.MemberStatus{Member: member, Status: &client.Status{Epoch: log.Chain.Epoch()}})
		}
		message := fmt.Sprint(checkSigningKeys(log.Chain, terms, head, held, statuses))
		if !strings.Contains(message, "--abandon "+terms.Survivors[0]) || strings.Contains(message, "--abandon "+held.Members[0].Name) != (index < 2) {
			t.Errorf("after %d rotations the error is %q, expected each --abandon that leaves a quorum and no other", index+1, message)
		}
	}
}

func TestRecoveryNamesANewGenesisOnlyIfNoFlagCanHelp(t *testing.T) {
	rotateKeys := func(rotationCount schema.MemberID) func(*verifytest.Log) {
		return func(log *verifytest.Log) {
			for index := range rotationCount {
				log.RotateKey(index + 1)
			}
		}
	}
	replaceMember := func(log *verifytest.Log) {
		log.EndEpoch(func(next *schema.Membership) {
			next.Members[6].ID, next.Members[6].SigningKey = 8, schema.PublicKeyOf(verifytest.DeriveKey("added member"))
		})
	}
	for name, test := range map[string]struct {
		stateVersion      uint16
		endEpochs         func(*verifytest.Log)
		expectsNewGenesis bool
	}{
		"two rotations under version 2":   {2, rotateKeys(2), false},
		"three rotations under version 2": {2, rotateKeys(3), true},
		"three rotations under version 3": {3, rotateKeys(3), false},
		"replaced member":                 {3, replaceMember, true},
	} {
		log := verifytest.NewLog(7)
		held := log.Chain.Latest()
		test.endEpochs(log)
		var statuses []client.MemberStatus
		for _, member := range log.Chain.Latest().Members {
			statuses = append(statuses, client.MemberStatus{Member: member, Status: &client.Status{Epoch: log.Chain.Epoch()}})
		}
		head := &schema.Head{Seal: schema.Seal{StateVersion: test.stateVersion}}
		message := fmt.Sprint(checkSigningKeys(log.Chain, new(schema.RecoveryTerms), head, held, statuses))
		if strings.Contains(message, "new genesis") != test.expectsNewGenesis || strings.Contains(message, "use --") == test.expectsNewGenesis {
			t.Errorf("%s: the error is %q, expected it to name a new genesis instead of a flag: %t", name, message, test.expectsNewGenesis)
		}
	}
}
