package audit

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func TestHeadDirectoryIsReadWithItsLinksAndSubdirectories(t *testing.T) {
	t.Parallel()
	f, fork, directory := newFixture(t), newFixture(t), t.TempDir()
	f.issue("web", 1)
	fork.issue("payments", 1)
	subdirectory := filepath.Join(directory, "host", "instance")
	testutil.RequireNoError(t, errors.Join(os.MkdirAll(subdirectory, 0o700), os.Symlink(directory, filepath.Join(subdirectory, "loop")),
		syscall.Mkfifo(filepath.Join(directory, "fifo"), 0o600), os.Symlink(filepath.Dir(f.writeCheckpoint(f.GetHead())), filepath.Join(directory, "current"))))
	config := Config{Directory: t.TempDir(), HeadPaths: []string{directory}}
	result := f.runAudit(config)
	f.expectSuccess(result, 0)
	if sources := strings.Join(result.summary.Consistent, " "); strings.Count(sources, "checkpoint") != 1 {
		t.Errorf("consistent heads are %s, expected the linked checkpoint once", sources)
	}
	if warnings := selectEvents[*Warning](result); len(warnings) != 1 || warnings[0].Source != filepath.Join(directory, "fifo") {
		t.Errorf("warnings are %v, expected one for the FIFO", warnings)
	}

	text := strings.ReplaceAll(string(testutil.Must(os.ReadFile(fork.writeCheckpoint(fork.GetHead())))), "\n", "\r\n")
	encoded := testutil.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes([]byte(text)))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(subdirectory, "receipt"), encoded, 0o600))
	f.expectProof(f.runAuditWithMembers(7, config), evidence.KindFork, "contradicts")
}

func TestNamedHeadFileWithoutCheckpointMakesThePassIncomplete(t *testing.T) {
	t.Parallel()
	f, path := newFixture(t), filepath.Join(t.TempDir(), "receipt")
	f.issue("web", 1)
	testutil.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	f.expectIncomplete(f.runAudit(Config{Directory: t.TempDir(), HeadPaths: []string{path}}), "neither a checkpoint nor a receipt")
	f.expectSuccess(f.runAudit(Config{Directory: t.TempDir(), HeadPaths: []string{filepath.Dir(path)}}), 0)
}

func TestAlertThatWasNotWrittenIsRaisedAgain(t *testing.T) {
	t.Parallel()
	f, config := newFixture(t), Config{Directory: t.TempDir(), WatchedServices: []string{"payments"}}
	f.expectSuccess(f.runAudit(config), 0)
	f.issue("payments", 1)
	failing := config
	failing.GetOutputError = func() error { return syscall.ENOSPC }
	failing.Client, failing.SkipMembers, failing.OnEvent = f.NewClient(f.NewHandler()), true, func(Event) {}
	auditor := testutil.Must(Open(failing))
	_, err := auditor.RunPass(t.Context())
	if err = errors.Join(err, auditor.Close()); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("error is %v, expected that of the output", err)
	}
	if alerts := selectEvents[*Alert](f.runAudit(config)); len(alerts) != 1 {
		t.Errorf("the next run raises %d alerts, expected 1", len(alerts))
	}
}

func TestMissingOrOldIndexFileIsRefused(t *testing.T) {
	const size = 3*segmentLength + 10
	for _, number := range []int64{0, 1, 2, 3} {
		for _, isOld := range []bool{false, true} {
			directory := disk.Directory(t.TempDir())
			path := filepath.Join(string(directory), indexName, formatSegmentName(number))
			writer := testutil.Must(openIndexWriter(directory, 0))
			testutil.RequireNoError(t, writer.flush(number*segmentLength+1))
			old := testutil.Must(os.ReadFile(path))
			testutil.RequireNoError(t, writer.flush(size))
			testutil.Must(openIndexWriter(directory, size))
			testutil.RequireNoError(t, os.Remove(path))
			if isOld {
				testutil.RequireNoError(t, os.WriteFile(path, old, 0o600))
			}
			if _, err := openIndexWriter(directory, size); err == nil {
				t.Errorf("the auditor opens without the latest segment %d (old copy: %v)", number, isOld)
			}
			if result, err := Search(t.Context(), string(directory), Query{Limit: 1}); err == nil && result.LogSize == size {
				t.Errorf("a search covers the log without the latest segment %d (old copy: %v)", number, isOld)
			}
		}
	}
}

func TestIndexOfAnEarlierReleaseMayLackTheSegmentsOfAGap(t *testing.T) {
	f, directory := newFixture(t), disk.Directory(t.TempDir())
	const size = 2*segmentLength + 6
	auditor := &Auditor{chain: f.GetChain(), head: f.GetHead(), firstIndex: size - 1}
	testutil.RequireNoError(t, disk.WriteFile(directory, stateName, testutil.Must(auditor.encodeState()), 0o600))
	writer := testutil.Must(openIndexWriter(directory, 0))
	testutil.RequireNoError(t, errors.Join(writer.flush(segmentLength), writer.flush(size)))
	segmentPath := filepath.Join(string(directory), indexName, formatSegmentName(1))
	testutil.RequireNoError(t, errors.Join(os.Remove(segmentPath), os.RemoveAll(filepath.Join(string(directory), indexName, "contiguous"))))
	testutil.Must(Search(t.Context(), string(directory), Query{Limit: 1}))
	testutil.Must(openIndexWriter(directory, size))

	// The writer has added the missing files, so one that is missing now has been deleted.
	testutil.RequireNoError(t, os.RemoveAll(segmentPath))
	if _, err := Search(t.Context(), string(directory), Query{Limit: 1}); err == nil {
		t.Error("a search accepts a deleted segment before the gap")
	}
}

func TestLargeRequestIsIndexedWhole(t *testing.T) {
	t.Parallel()
	f, config := newFixture(t), Config{Directory: t.TempDir()}
	grant := schema.Grant{MaxInstances: 1, OperationsPerMinute: 1}
	for i := range schema.MaxGrantRules {
		grant.Services = append(grant.Services, fmt.Sprintf("s%062d", i))
	}
	f.Execute(f.Sign("admin", &schema.SetGroup{Group: "large", Grant: grant}))
	f.Publish()
	f.expectSuccess(f.runAudit(config), 0)
	result := testutil.Must(Search(t.Context(), config.Directory, Query{Operation: "setgroup", Limit: 1}))
	if request := result.Records[0].ParseRequest(); request == nil || request.Operation.(*schema.SetGroup).Group != "large" || result.PartialBefore != 0 {
		t.Errorf("result is %+v, expected the whole request in a complete index", result)
	}
}

func TestHostReportEndsALeaseInLogAge(t *testing.T) {
	t.Parallel()
	f, config := newFixture(t), Config{Directory: t.TempDir()}
	f.issue("payments", 1)
	f.Time += 3 * 3600_000 // an outage of three lifetimes
	f.Execute()
	leaseEnd := f.Time.Time().Add(testRetention - f.Machine.View().Parameters().MaxAgeStep())
	f.advanceAge(2 * testRetention)
	f.expectSuccess(f.runAudit(config), 0)
	for since, expected := range map[time.Time]bool{leaseEnd.Add(-time.Second): true, leaseEnd.Add(time.Second): false} {
		report := testutil.Must(ReportHost(t.Context(), config.Directory, "h1", since, time.Time{}))
		if count := len(report.Registrations); count > 0 != expected {
			t.Errorf("%v after the lease's end, the report has %d registrations", since.Sub(leaseEnd), count)
		}
	}
}

func TestForkNamesItsSignersAfterEveryKeyHasRotated(t *testing.T) {
	t.Parallel()
	f, fork := newFixture(t), newFixture(t)
	f.issue("web", 1)
	fork.issue("payments", 1)
	for position := range f.GetChain().Latest().Members {
		f.RotateKey(position)
	}
	f.issue("web", 1)
	result := f.runAuditWithMembers(7, Config{Directory: t.TempDir(), HeadPaths: []string{fork.writeCheckpoint(fork.GetHead())}})
	f.expectProof(result, evidence.KindFork, "contradicts")
	if culprits := selectEvents[*Misbehaviour](result)[0].Culprits; len(culprits) < 3 {
		t.Errorf("culprits are %v, expected the at least 3 members that signed both branches", culprits)
	}
}

func TestAuditorWhoseFirstPassWasNotAttestedAcceptsNoGap(t *testing.T) {
	t.Parallel()
	f, config := newFixture(t), Config{Directory: t.TempDir()}
	unattested := config
	unattested.Client = f.NewClient(f.NewHandler())
	unattested.Client.DialMember = f.NewMemberDialer(4)
	synctest.Test(t, func(t *testing.T) { f.expectIncomplete(runPass(t, unattested), "") })
	f.issue("payments", 300)
	f.SaveSnapshot()
	testutil.RequireNoError(t, f.Store.Prune(f.GetHead().Size))
	f.advanceAge(testRetention)
	f.expectIncomplete(f.runAudit(config), "--accept-gap")
}

func TestHostReportKeepsALeaseThatOutlastsALowerLifetime(t *testing.T) {
	t.Parallel()
	f, config := newFixture(t), Config{Directory: t.TempDir()}
	parameters := *f.Machine.View().Parameters()
	parameters.CertificateLifetime, parameters.MaxClockSkew = time.Minute, time.Second
	f.Execute(f.Sign("h1", audittest.NewIssue("payments", "p1", "10.0.0.1:443")))
	f.Execute(f.Sign("admin", &schema.SetParameters{Parameters: parameters}))
	f.Execute(f.Sign("h1", audittest.NewIssue("payments", "p1", "")))
	f.Publish()
	f.expectSuccess(f.runAudit(config), 0)
	report := testutil.Must(ReportHost(t.Context(), config.Directory, "h1", f.Time.Time().Add(10*time.Minute), time.Time{}))
	if !slices.ContainsFunc(report.Registrations, func(r Record) bool { return r.Service == "payments" }) {
		t.Error("the report lacks the endpoint of payments")
	}
}
