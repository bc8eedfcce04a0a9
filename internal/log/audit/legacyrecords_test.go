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
	f, dropped := newLegacyFixture(t), newLegacyFixture(t)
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
	f, dropped := newLegacyFixture(t), newLegacyFixture(t)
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
		f, fork := newLegacyFixture(t), newLegacyFixture(t)
		directory := createMirrorAfterRecoveries(t, f, f, recoveryCount)
		createMirrorAfterRecoveries(t, fork, fork, recoveryCount)
		f.issue("web", 2)
		fork.issue("payments", 1)
		config := Config{Directory: t.TempDir(), HeadPaths: []string{fork.writeCheckpoint(fork.GetHead())}}
		f.expectProof(f.runAuditWithMembers(7, config, f.syncMirror(directory, f.url)), evidence.KindFork, "contradicts")
	}
}

func TestMirrorWithoutItsRecoveriesFileProvesNoFork(t *testing.T) {
	t.Parallel()
	f, dropped := newLegacyFixture(t), newLegacyFixture(t)
	dropped.issue("payments", 1)
	minority := *dropped.GetHead()
	minority.Cosignatures, minority.OriginSignature = minority.Cosignatures[:2], nil
	config := Config{Directory: t.TempDir(), HeadPaths: []string{dropped.writeCheckpoint(dropped.GetHead()), dropped.writeCheckpoint(&minority)}}
	directory := createMirrorAfterRecoveries(t, f, dropped, 1)
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, logclient.RecoveriesPath)))
	for _, o := range []outcome{f.runAudit(config, directory), f.runAuditWithMembers(0, config, directory)} {
		if f.expectIncomplete(o, "the answers of 3 members"); len(selectEvents[*Misbehaviour](o)) > 0 {
			t.Errorf("events are %v, expected no misbehaviour", o.events)
		}
	}
	if o := f.runAuditWithMembers(3, config, directory); len(selectEvents[*Loss](o)) != 1 || len(selectEvents[*Misbehaviour](o)) > 0 {
		t.Errorf("error is %v with the events %v, expected only a loss once members answer", o.err, o.events)
	}
}

func TestForkBeforeVersion4IsProvenOnceThreeMembersAnswer(t *testing.T) {
	t.Parallel()
	f, fork, config := newLegacyFixture(t), newLegacyFixture(t), Config{Directory: t.TempDir()}
	f.issue("web", 2)
	fork.issue("payments", 1)
	f.expectIncomplete(f.runAuditWithMembers(2, config, f.url, fork.url), "the answers of 3 members")
	f.expectProof(f.runAuditWithMembers(3, config), evidence.KindFork, "contradicts")
}

func TestForkAfterAnUpgradeToVersion4NeedsNoMember(t *testing.T) {
	t.Parallel()
	f, fork := newLegacyFixture(t), newLegacyFixture(t)
	f.ApplyRecovery(f.PlanRecovery(f.Log), "admin")
	fork.ApplyRecovery(fork.PlanRecovery(fork.Log), "admin")
	f.issue("web", 2)
	fork.issue("payments", 1)
	f.expectProof(f.runAudit(Config{Directory: t.TempDir()}, f.url, fork.url), evidence.KindFork, "contradicts")
}
