package schema

import (
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
)

// Earlier releases decode records, and must agree on which requests are well-formed.
func TestRecordedRecoveryHoldsTheApprovalsOfOneSetOfAdmins(t *testing.T) {
	for _, count := range []int{MaxAdmins, MaxAdmins + 1, 2 * MaxAdmins, 2*MaxAdmins + 1} {
		recovery := Recovery{Approvals: make([]Approval, count), Terms: new(RecoveryTerms)}
		for message, maxCount := range map[wire.Message]int{
			&RecoveryRecord{Recovery: recovery}: MaxAdmins, &RecordLoss{Recovery: recovery}: MaxAdmins,
		} {
			if _, err := wire.Encode(message); (err != nil) != (count > maxCount) {
				t.Errorf("%T with %d approvals: error is %v, expected a limit of %d", message, count, err, maxCount)
			}
		}
	}
}
