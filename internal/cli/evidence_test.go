package cli

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// The author of the file omits the recovery's link, and gives the later head the epoch of the dropped one instead of its seal.
func TestEvidenceThatHidesARecoveryIsNotConfirmed(t *testing.T) {
	t.Parallel()
	newLog := func() *audittest.Log {
		log := audittest.NewLog(disk.Directory(t.TempDir()), schema.DefaultParameters(time.Hour))
		t.Cleanup(func() { log.Store.Close() })
		return log
	}
	recovered, dropped := newLog(), newLog()
	dropped.Execute()
	dropped.Publish()
	recovered.ApplyRecovery(recovered.PlanRecovery(dropped), "admin")
	conflict := &evidence.Conflict{Committed: *dropped.GetHead(), Other: *recovered.GetHead()}
	conflict.Other.Seal.Epoch, conflict.Other.SealProof = conflict.Committed.Seal.Epoch, nil
	conflict.PrefixRoot = testutil.Must(recovered.Store.TreeAt(conflict.Committed.Size)).Hash
	conflict.PrefixProof = testutil.Must(recovered.Store.ProveConsistency(conflict.Committed.Size, conflict.Other.Size))
	file, check := evidence.Marshal(dropped.GetChain(), conflict), lossCheck{skipMembers: true, timeout: time.Minute}

	if finding, err := check.verifyEvidence(t.Context(), file, dropped.GenesisHash()); err != nil || !finding.MayBeLoss {
		t.Errorf("without a source the finding is %+v with error %v, expected MayBeLoss", finding, err)
	}
	server := httptest.NewServer(recovered.NewHandler())
	defer server.Close()
	check.sources = []string{server.URL}
	if _, err := check.verifyEvidence(t.Context(), file, dropped.GenesisHash()); err == nil || !strings.Contains(err.Error(), "an admin recovery dropped") {
		t.Errorf("error is %v, expected a loss", err)
	}
}
