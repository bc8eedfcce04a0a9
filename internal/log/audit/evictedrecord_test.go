package audit

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/log/mirror"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func TestMirrorKeepsTheEvictedRecordOfALoss(t *testing.T) {
	t.Parallel()
	f, dropped := newFixture(t), newFixture(t)
	dropped.issue("payments", 1)
	headPaths := []string{dropped.writeCheckpoint(dropped.GetHead())}
	options := mirror.Options{Directory: t.TempDir(), SkipMembers: true}
	f.Time = dropped.Time
	auditAfterRecoveries := func(recoveryCount int) outcome {
		for range recoveryCount {
			f.Execute(f.Sign("admin", &schema.RequireRotation{Member: "r7"})) // refills the quota of key rotations
			f.recoverAfter(f, "admin")
		}
		source := testutil.Must(logclient.New(f.GenesisHash(), []string{f.url}, time.Minute))
		defer source.Close()
		testutil.Must(mirror.Sync(t.Context(), source, options))
		return f.runAudit(Config{Directory: t.TempDir(), HeadPaths: headPaths}, options.Directory)
	}
	if o := auditAfterRecoveries(protocol.MaxRecoveryRecords); len(selectEvents[*Loss](o)) != 1 {
		t.Fatalf("error is %v with the events %v, expected a loss before the eviction", o.err, o.events)
	}
	if o := auditAfterRecoveries(1); len(selectEvents[*Misbehaviour](o)) != 0 || len(selectEvents[*Loss](o)) != 1 {
		t.Errorf("error is %v with the events %v, expected a loss and no misbehaviour after the eviction", o.err, o.events)
	}
}
