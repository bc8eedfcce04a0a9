package cli

import (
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
	terms.Survivors = []string{held.Members[0].Name}
	if epoch := selectResumedEpoch(log.Chain, terms, held, statuses).Epoch; epoch != held.Epoch {
		t.Errorf("with a survivor the epoch is %d, expected %d", epoch, held.Epoch)
	}
}
