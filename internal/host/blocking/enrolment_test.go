package blocking

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/lomafreight/septet/schema"
)

func TestOnlyAnIdleHostRenewsItsEnrolment(t *testing.T) {
	for isBusy, expectedCount := range map[bool]int{false: 4, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), schema.MinAbsence)
			defer cancel()
			renewalCount, observedCount := 0, 0
			renewWhileIdle(ctx, func() bool {
				hasCommit := isBusy || renewalCount > observedCount
				observedCount = renewalCount
				return hasCommit
			}, func(context.Context) { renewalCount++ })
			if renewalCount != expectedCount {
				t.Errorf("renewal count is %d with isBusy = %v, expected %d", renewalCount, isBusy, expectedCount)
			}
		})
	}
}
