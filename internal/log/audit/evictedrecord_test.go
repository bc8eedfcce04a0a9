package audit

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/log/evidence"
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

// createMirrorAfterRecoveries returns a mirror of f after recoveryCount recoveries, the first of which drops the branch of dropped.
func createMirrorAfterRecoveries(t *testing.T, f, dropped *fixture, recoveryCount int) (directory string) {
	f.Time, directory = dropped.Time, t.TempDir()
	for index := range recoveryCount {
		f.Execute(f.Sign("admin", &schema.RequireRotation{Member: "r7"})) // refills the quota of key rotations
		f.recoverAfter(f, "admin")
		if index == 0 { // The fixture serves only the latest records.
			f.syncMirror(directory, f.url)
		}
	}
	return f.syncMirror(directory, f.url)
}

// syncMirror updates the mirror in directory from source, and returns directory.
func (f *fixture) syncMirror(directory, source string) string {
	client := testutil.Must(logclient.New(f.GenesisHash(), []string{source}, time.Minute))
	defer client.Close()
	testutil.Must(mirror.Sync(f.t.Context(), client, mirror.Options{Directory: directory, SkipMembers: true}))
	return directory
}

func TestDamagedEvictedRecordsProveNoFork(t *testing.T) {
	t.Parallel()
	f, dropped := newFixture(t), newFixture(t)
	dropped.issue("payments", 1)
	headPaths := []string{dropped.writeCheckpoint(dropped.GetHead())}
	directory := createMirrorAfterRecoveries(t, f, dropped, protocol.MaxRecoveryRecords+1)
	intactDirectory := f.syncMirror(t.TempDir(), directory)
	path := filepath.Join(directory, logclient.EvictedRecoveriesPath)
	var evicted protocol.EvictedRecoveries
	testutil.RequireNoError(t, wire.Unmarshal(testutil.Must(os.ReadFile(path)), &evicted))
	evicted.Records[0].Tree.Root[0] ^= 1
	requireIncompletePass := func(damage string) {
		config := Config{Directory: t.TempDir(), HeadPaths: headPaths}
		if o := f.runAudit(config, directory); !errors.Is(o.err, ErrIncomplete) || !errors.Is(o.err, logclient.ErrEvictedRecoveries) || len(selectEvents[*Misbehaviour](o)) > 0 {
			t.Errorf("with %s, error is %v with the events %v, expected an incomplete pass", damage, o.err, o.events)
		}
		if o := f.runAudit(config, directory, intactDirectory); len(selectEvents[*Loss](o)) != 1 || len(selectEvents[*Misbehaviour](o)) > 0 {
			t.Errorf("with %s and an intact source, error is %v with the events %v, expected only a loss", damage, o.err, o.events)
		}
		f.expectSuccess(f.runAudit(Config{Directory: t.TempDir()}, directory), 0)
	}
	testutil.RequireNoError(t, os.WriteFile(path, wire.Marshal(&evicted), 0o644))
	requireIncompletePass("a changed byte")
	testutil.RequireNoError(t, os.Remove(path))
	requireIncompletePass("a missing file")
	f.syncMirror(t.TempDir(), directory) // Sources of earlier releases lack the file too.
}

func TestEvictedRecordsExcuseNoLaterFork(t *testing.T) {
	t.Parallel()
	for _, recoveryCount := range []int{protocol.MaxRecoveryRecords, protocol.MaxRecoveryRecords + 1} {
		f, fork := newFixture(t), newFixture(t)
		directory := createMirrorAfterRecoveries(t, f, f, recoveryCount)
		createMirrorAfterRecoveries(t, fork, fork, recoveryCount)
		f.issue("web", 2)
		fork.issue("payments", 1)
		config := Config{Directory: t.TempDir(), HeadPaths: []string{fork.writeCheckpoint(fork.GetHead())}}
		f.expectProof(f.runAudit(config, f.syncMirror(directory, f.url)), evidence.KindFork, "contradicts")
	}
}

// This is an expected failure: it passes only while the bug shows. The pass should be incomplete.
// See journal/bugs/audit/missing-recovery-record-accuses-members.md.
func TestKnownBugMirrorWithoutItsRecoveriesFileProvesAFork(t *testing.T) {
	t.Parallel()
	f, dropped := newFixture(t), newFixture(t)
	dropped.issue("payments", 1)
	config := Config{Directory: t.TempDir(), HeadPaths: []string{dropped.writeCheckpoint(dropped.GetHead())}}
	directory := createMirrorAfterRecoveries(t, f, dropped, 1)
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, logclient.RecoveriesPath)))
	if o := f.runAudit(config, directory); len(selectEvents[*Misbehaviour](o)) == 0 {
		t.Errorf("error is %v without misbehaviour, so the bug is fixed: invert this test, and remove the known issue", o.err)
	}
}
