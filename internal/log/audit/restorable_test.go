package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// runCeremony commits an admin's operation and completes the key ceremony that it starts.
func (f *fixture) runCeremony(operation schema.Operation) {
	f.Time += 10
	f.Execute(f.Sign("admin", operation))
	f.CompleteCeremony()
	f.Publish()
}

// expectBackupWarning audits f and backup twice, so that the second pass starts from the saved state. An empty
// fragment expects no warning.
func (f *fixture) expectBackupWarning(config Config, backup *fixture, fragment string) {
	f.t.Helper()
	for pass := range 2 {
		o := f.runAudit(config, f.url, backup.url)
		testutil.RequireNoError(f.t, o.err)
		isReported := slices.ContainsFunc(selectEvents[*Warning](o), func(w *Warning) bool { return strings.Contains(w.String(), fragment) })
		if isReported != (fragment != "") || len(selectEvents[*Warning](o)) > 1 {
			f.t.Errorf("pass %d has the events %v, expected the warning %q", pass, o.events, fragment)
		}
	}
}

func TestSourceBeforeAChangeOfTheRootsIsReported(t *testing.T) {
	t.Parallel()
	f, backup, config := newFixture(t), newFixture(t), Config{Directory: t.TempDir()}
	for _, operation := range []schema.Operation{&schema.RotateRoot{}, &schema.RetireRoot{Root: 1}} {
		f.runCeremony(operation)
		f.expectBackupWarning(config, backup, "can no longer restore")
		backup.runCeremony(operation)
		f.expectBackupWarning(config, backup, "")
	}
	f.runCeremony(&schema.RefreshShares{})
	f.expectBackupWarning(config, backup, "")
}

func TestSourceOfStateVersion2IsReportedAfterAShareRefresh(t *testing.T) {
	t.Parallel()
	for _, version := range []uint16{2, 3} {
		f, backup, config := newFixtureOfVersion(t, 2), newFixtureOfVersion(t, 2), Config{Directory: t.TempDir()}
		parameters := f.GetChain().Genesis().Parameters
		parameters.StateVersion = version
		f.Execute(f.Sign("admin", &schema.SetParameters{Parameters: parameters}))
		f.Publish()
		f.expectBackupWarning(config, backup, "")
		f.runCeremony(&schema.RefreshShares{})
		f.expectBackupWarning(config, backup, "can no longer restore")
	}
}

func TestSourceBeforeAPrunedResharingIsReported(t *testing.T) {
	t.Parallel()
	f, backup := newFixture(t), newFixture(t)
	f.runCeremony(&schema.RotateRoot{})
	f.issue("web", 300)
	f.SaveSnapshot()
	snapshotSize := f.GetHead().Size
	f.advanceAge(testRetention + time.Minute)
	testutil.RequireNoError(t, f.Store.Prune(snapshotSize))
	config := Config{Directory: t.TempDir()}
	f.expectSuccess(f.runAudit(config), snapshotSize)
	f.expectBackupWarning(config, backup, "may no longer restore")
}

func TestSourceThatNeedsFormerAdminsIsReported(t *testing.T) {
	t.Parallel()
	f, backup, config := newFixture(t), newFixture(t), Config{Directory: t.TempDir()}
	f.replaceAdmin("admin", "next")
	f.expectBackupWarning(config, backup, "former admins")
	backup.replaceAdmin("admin", "next")
	f.expectBackupWarning(config, backup, "")
}

func TestSourceOfStateVersion3IsReportedAfterAChangeOfTheMembers(t *testing.T) {
	t.Parallel()
	f, backup := newFixtureOfVersion(t, 3), newFixtureOfVersion(t, 3)
	f.Execute(f.Sign("admin", &schema.ChangeMembership{Remove: []string{"r7"}}))
	f.CompleteCeremony()
	f.expectBackupWarning(Config{Directory: t.TempDir()}, backup, "whose keys or members have changed")
}

func TestSourceWithoutTheLatestRecoveryIsReported(t *testing.T) {
	t.Parallel()
	f, backup, config := newFixture(t), newFixture(t), Config{Directory: t.TempDir()}
	for range 2 {
		f.Recover("admin")
		f.expectBackupWarning(config, backup, "lacks the record")
		backup.Recover("admin")
		f.expectBackupWarning(config, backup, "")
	}
}

func TestSourceIsReportedOnlyIfItPrecedesARetirement(t *testing.T) {
	t.Parallel()
	f, before, after, config := newFixture(t), newFixture(t), newFixture(t), Config{Directory: t.TempDir()}
	for _, source := range []*fixture{f, before, after} {
		source.runCeremony(&schema.RotateRoot{})
		source.advanceAge(time.Second)
		if source != before {
			source.Execute(source.Sign("admin", &schema.RetireRoot{Root: 1}))
			source.Publish()
		}
	}
	f.expectBackupWarning(config, before, "precedes the retirement")
	f.CompleteCeremony()
	f.Publish()
	f.expectBackupWarning(config, before, "can no longer restore")
	f.expectBackupWarning(config, after, "")
}
