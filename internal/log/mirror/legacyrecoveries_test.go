package mirror

import (
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func TestLongerDroppedBranchIsNotChosen(t *testing.T) {
	t.Parallel()
	for _, dropsEpoch := range []bool{false, true} {
		f, dropped := newFixtureOfVersion(t, 3), newFixtureOfVersion(t, 3)
		if dropsEpoch {
			dropped.RotateKey(5)
		}
		dropped.grow(10 * time.Minute)
		f.Time = dropped.Time + 1000
		f.RecoverByRecord("admin")
		result, err := Sync(t.Context(), f.NewClient(dropped.NewHandler(), f.NewHandler()), Options{Directory: f.path})
		if err != nil || result.Tree != f.GetHead().Tree {
			t.Errorf("with dropsEpoch = %v, Sync returned %+v and %v, expected the recovered size %d", dropsEpoch, result, err, f.GetHead().Size)
		}
	}
}

func TestRecoveriesOutliveAFailedRequestAndARestore(t *testing.T) {
	t.Parallel()
	f := newFixtureOfVersion(t, 3)
	f.RecoverByRecord("admin")
	var failureCount atomic.Int64
	handler := f.NewHandler()
	source := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/recoveries" && failureCount.Add(-1) >= 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			handler.ServeHTTP(w, r)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		failureCount.Store(1 << 30)
		client := f.NewClient(source)
		client.DialMember = f.NewMemberDialer(0)
		if _, err := Sync(t.Context(), client, Options{Directory: f.path}); !errors.Is(err, logclient.ErrUnavailable) {
			t.Errorf("Sync returned %v, expected %v", err, logclient.ErrUnavailable)
		}
		failureCount.Store(1)
		_, err := Sync(t.Context(), f.NewClient(source), Options{Directory: f.path, SkipMembers: true})
		testutil.RequireNoError(t, err)
	})
	requireRestoredRecords(t, f, 1)
}

func requireRestoredRecords(t *testing.T, f *fixture, expectedCount int) {
	t.Helper()
	data := t.TempDir()
	_, err := Restore(t.Context(), f.open(f.path), data, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	encoded, err := os.ReadFile(filepath.Join(data, ledger.RecoveriesFileName))
	testutil.RequireNoError(t, err)
	var records ledger.RecoveryRecords
	if err := wire.Unmarshal(encoded, &records); err != nil || len(records.Complete) != expectedCount {
		t.Errorf("the data directory has %d records and error %v, expected %d", len(records.Complete), err, expectedCount)
	}
}

func TestRestoreIgnoresATruncatedFileOfEvictedRecoveries(t *testing.T) {
	t.Parallel()
	f := newFixtureOfVersion(t, 3)
	for range protocol.MaxRecoveryRecords + 1 {
		f.Execute(f.Sign("admin", &schema.RequireRotation{Member: "r7"})) // refills the quota of key rotations
		f.RecoverByRecord("admin")
	}
	testutil.Must(Sync(t.Context(), f.NewClient(f.NewHandler()), Options{Directory: f.path, SkipMembers: true}))
	testutil.RequireNoError(t, os.Truncate(filepath.Join(f.path, logclient.EvictedRecoveriesPath), 10))
	requireRestoredRecords(t, f, protocol.MaxRecoveryRecords)

	if _, err := Sync(t.Context(), f.open(f.path), Options{Directory: t.TempDir(), SkipMembers: true}); !errors.Is(err, logclient.ErrUnavailable) {
		t.Errorf("Sync from the damaged mirror returned %v, expected %v", err, logclient.ErrUnavailable)
	}
}
