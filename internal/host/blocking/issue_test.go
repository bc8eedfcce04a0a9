package blocking

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func TestIssueReturnsNoCertificateThatARecoveryHasRevoked(t *testing.T) {
	cluster := mockcluster.Start(t, time.Hour)
	for _, test := range []struct {
		stateVersion uint16
		lostSize     int64
		isRevoked    bool
	}{{3, 1000, true}, {3, 1, false}, {2, 1000, false}} {
		c, err := New(Config{GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: GenerateSigningKey()})
		testutil.RequireNoError(t, err)
		t.Cleanup(c.Close)
		// The record is of another epoch, so it drops no head of the cluster.
		record := &schema.RecoveryRecord{Link: new(schema.EpochLink)}
		record.Marks, record.Terms = []schema.Hash{{1}}, &schema.RecoveryTerms{Epoch: math.MaxUint32, LostSize: test.lostSize}
		record.Link.Boundary.Seal.StateVersion = test.stateVersion
		c.trust.mutex.Lock()
		c.trust.recoveries = append(c.trust.recoveries, record)
		c.trust.mutex.Unlock()

		_, err = c.Issue(t.Context(), IssueRequest{Name: schema.InstanceName{Service: "web", Instance: "a"}, PublicKey: GenerateSigningKey().Public()})
		if !test.isRevoked {
			testutil.RequireNoError(t, err)
			continue
		}
		testutil.ExpectErrorText(t, err, "an admin recovery has revoked its certificate")
		if _, isUnknown := errors.AsType[*OutcomeUnknownError](err); !isUnknown {
			t.Errorf("Issue returned %v, expected an *OutcomeUnknownError", err)
		}
	}
}
