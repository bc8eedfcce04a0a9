package agent

import (
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// expectSkipped checks what a start would read now, as after SIGKILL.
func (f *workloadFixture) expectSkipped(service config.Service, expected bool) {
	f.t.Helper()
	if isListed := loadSkippedInstances(f.directory, f.agent.logger).initial[service.InstanceName()]; isListed != expected {
		f.t.Errorf("%s lists %s: %t, expected %t", skippedFileName, service.InstanceName(), isListed, expected)
	}
}

// waitForRejection observes neither the rejection nor the revocation on behalf of the agent.
func (f *workloadFixture) waitForRejection(index int) {
	f.t.Helper()
	i := f.agent.instanceSet.Load().instances[index]
	waitUntil(f.t, "the instance is revoked and rejected", func() bool {
		current := i.getSnapshot()
		return client.FindRejection(i.identity.Err()) != nil && current.revocationList.IsSerialRevoked(current.certificate.index)
	})
}

func TestChangeOfTheDefaultSVIDIsStoredBeforeTheResponse(t *testing.T) {
	f := newWorkloadFixture(t)
	first, second := f.storeRevokedDefault()
	first.Files = nil
	f.refuseSubmissions(schema.Unauthorized)
	f.startAgent(first, second)
	f.waitForHints("ledger/a")
	f.expectSkipped(first, true)
	f.waitForSkippedFile("web", true)

	f.setOutage(false)
	f.waitForHints("web/a", "ledger/a")
	f.expectSkipped(first, false)
}

func TestRejectionIsStoredAtShutdown(t *testing.T) {
	f := newWorkloadFixture(t)
	first, second := f.storeRevokedDefault()
	f.refuseSubmissions(schema.Unauthorized)
	f.startAgent(first, second)
	f.waitForRejection(0)
	f.stopAgent()
	f.expectSkipped(first, true)
}

func TestRejectionIsNotStoredUnlessTheCallerHasALaterSVID(t *testing.T) {
	f := newWorkloadFixture(t)
	services := []config.Service{f.makeServiceWithFiles("web"), f.makeServiceWithFiles("ledger"), f.makeServiceWithFiles("queue"), f.makeServiceWithFiles("cache")}
	for index, service := range services {
		service.Workload.User = strconv.Itoa(workloadID + index/2)
	}
	f.startAgent(services...)
	var serials []int64
	for _, service := range services {
		serials = append(serials, waitForFiles(t, f.agent.client, service.Files.Directory, 0).Receipt.Index)
	}
	f.refuseSubmissions(schema.Unauthorized)
	f.cluster.Revoke(serials[:3]...)
	for index := range 3 {
		f.waitForRejection(index)
	}
	f.waitForSkippedFile("queue", true)
	f.stopAgent()
	f.expectSkipped(services[0], false)
	f.expectSkipped(services[1], false)
}

func TestStoredRejectionSurvivesAStartWithoutTheLaterSVID(t *testing.T) {
	f := newWorkloadFixture(t)
	first, second := f.storeRevokedDefault()
	first.Files = nil
	f.refuseSubmissions(schema.Unauthorized)
	f.startAgent(first, second)
	f.waitForSkippedFile("web", true)
	f.stopAgent()
	f.setOutage(true)
	f.startAgent(first, makeWorkloadService(second.Name))
	f.stopAgent()
	f.expectSkipped(first, true)
}

func TestUnfinishedSaveDoesNotBlockTheWorkloadAPI(t *testing.T) {
	f := newWorkloadFixture(t)
	f.startAgent(f.storeRevokedDefault())
	f.agent.skipped.saveTask.Close()
	f.refuseSubmissions(schema.Unauthorized)
	f.waitForRejection(0)
	f.expectResponse(codes.OK, "ledger/a")
}

func TestFailedSaveRemovesOnlyAFileWithAStaleEntry(t *testing.T) {
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	names := []schema.InstanceName{{Service: "web", Instance: "a"}, {Service: "web", Instance: "b"}}
	skipped := loadSkippedInstances(directory, logger)
	skipped.names = names[:1]
	skipped.saveNames()
	skipped.writeFile = func(string, []byte, os.FileMode) error { return os.ErrInvalid }
	skipped.names = names
	skipped.saveNames()
	_, err := os.Stat(filepath.Join(directory, skippedFileName))
	testutil.RequireNoError(t, err)
	skipped.names = names[1:]
	skipped.close()
	if loadSkippedInstances(directory, logger).initial[names[0]] {
		t.Errorf("%s lists %s after its removal", skippedFileName, names[0])
	}
}

// An expected failure: the caller's default has been web, so it should not be ledger after the restart. The closed saveTask stands
// for a hung or read-only state directory. See journal/bugs/connectors/skipped-stale-entry-changes-default.md.
func TestKnownBugUnsavedListChangesTheDefaultSVIDAfterARestart(t *testing.T) {
	f := newWorkloadFixture(t)
	first, second := f.storeRevokedDefault()
	first.Files = nil
	f.refuseSubmissions(schema.Unauthorized)
	f.startAgent(first, second)
	f.waitForSkippedFile("web", true)
	f.agent.skipped.saveTask.Close()
	f.agent.skipped.path = "" // The shutdown cannot write either.
	f.setOutage(false)
	f.waitForHints("web/a", "ledger/a")
	f.stopAgent()

	f.refuseSubmissions(schema.Unavailable)
	f.startAgent(first, second)
	if !f.agent.skipped.initial[first.InstanceName()] {
		t.Fatal("the restarted agent awaits the first instance, so the bug is fixed: invert this test, and remove the known issue")
	}
	f.waitForHints("ledger/a")
}
