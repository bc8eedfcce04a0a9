package logclient_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestFetchRecoveriesIncludesEvictedRecords(t *testing.T) {
	t.Parallel()
	log := verifytest.NewLog(7)
	var records []schema.RecoveryRecord
	for range 2*protocol.MaxRecoveryRecords + 1 {
		records = append(records, *log.Recover(3, 4, 5))
	}
	buildPage := func(endEpoch uint64) protocol.Message {
		page := slices.DeleteFunc(slices.Clone(records), func(r schema.RecoveryRecord) bool { return endEpoch > 0 && r.Terms.Epoch >= endEpoch })
		return &protocol.RecoveriesReply{Records: page[max(0, len(page)-protocol.MaxRecoveryRecords):]}
	}
	for name, test := range map[string]struct {
		buildEarlierPage func(endEpoch uint64) protocol.Message
		expectedCount    int
		isComplete       bool
	}{
		"Served":  {buildPage, len(records), true},
		"Ignored": {func(uint64) protocol.Message { return buildPage(0) }, protocol.MaxRecoveryRecords, true},
		"Refused": {func(uint64) protocol.Message { return &protocol.Refused{} }, protocol.MaxRecoveryRecords, false},
	} {
		t.Run(name, func(t *testing.T) {
			client := testutil.Must(logclient.New(log.Chain.GenesisHash(), nil, time.Minute))
			defer client.Close()
			client.DialMember = func(context.Context, schema.Member) (logclient.Caller, error) {
				return func(call protocol.Message) (protocol.Message, error) {
					if endEpoch := call.(*protocol.GetRecoveries).EndEpoch; endEpoch > 0 {
						return test.buildEarlierPage(endEpoch), nil
					}
					return buildPage(0), nil
				}, nil
			}
			recoveries, epochs := client.FetchRecoveries(t.Context(), log.Chain, false), map[uint64]bool{}
			for _, record := range recoveries.Records {
				epochs[record.Terms.Epoch] = true
			}
			if len(epochs) != test.expectedCount || recoveries.IsComplete != test.isComplete {
				t.Errorf("the distinct record count is %d and IsComplete is %v, expected %d and %v", len(epochs), recoveries.IsComplete, test.expectedCount, test.isComplete)
			}
		})
	}
}
