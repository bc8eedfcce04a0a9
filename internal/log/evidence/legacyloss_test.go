package evidence

import (
	"testing"

	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// The second recovery has restored an earlier mirror than the first and the third.
func TestLossStartsAtTheSmallestRecoveredTree(t *testing.T) {
	t.Parallel()
	log := verifytest.NewLog(4)
	var records []schema.RecoveryRecord
	for _, size := range []int64{20, 10, 30} {
		record := log.Recover(2, 3)
		record.Tree.Size = size
		record.Approvals[0].Signature = schema.Sign(log.AdminKey, record.ApprovalMessage(log.Chain.GenesisHash()))
		records = append(records, *record)
	}
	head := &schema.Head{Tree: schema.Tree{Size: 40}}
	for _, admins := range []*schema.Admins{nil, &log.Chain.Genesis().Admins} {
		loss := FindLegacyLoss(log.Chain, head, head, records, func(*schema.RecoveryRecord) *schema.Admins { return admins })
		if loss == nil || loss.KeptSize != 10 || loss.AreAdminsVerified != (admins != nil) {
			t.Errorf("with the admins %v the loss is %+v, expected a KeptSize of 10", admins, loss)
		}
	}
}
