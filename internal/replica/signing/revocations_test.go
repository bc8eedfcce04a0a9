package signing

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/schema"
)

type emptyHeadCommitter struct{ headlessCommitter }

func (emptyHeadCommitter) GetHead() *schema.Head { return new(schema.Head) }

// Each signature fails at once, as at a replica that has yet to backfill the entry of the CRL.
func TestFailedSignatureIsNotRepeatedAtEveryCommit(t *testing.T) {
	const duration = 10 * env.MaintenanceInterval
	signer, replica := newSigner(t)
	var output strings.Builder
	config := RevocationConfig{
		Env: replica.Env, Executor: replica, Committer: emptyHeadCommitter{headlessCommitter{replica}}, Signer: signer,
		IsResumed: func() bool { return true }, HasQuorum: func() bool { return true },
		BoundCommittedSize: func() (int64, bool) { return 0, true },
	}
	config.Logger = slog.New(slog.NewTextHandler(&output, nil))
	cache := new(RevocationCache)
	cache.Init(config, nil)
	for range duration / (10 * time.Millisecond) {
		cache.ConfirmCurrency()
		cache.Refresh()
		replica.Clock.RunFor(10 * time.Millisecond)
	}
	if count := strings.Count(output.String(), "cannot sign the revocation list"); count < 5 || count > 11 {
		t.Errorf("%d signatures have failed in %v, expected about one in each %v", count, duration, env.MaintenanceInterval)
	}
}
