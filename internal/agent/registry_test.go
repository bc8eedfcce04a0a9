package agent

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

const otherSource = claimSource + 1

func upsertService(ctx context.Context, a *agent, source sourceID, service config.Service) error {
	update := a.instances.newUpdate(source)
	update.Upsert(service, 0)
	return update.Commit(ctx)
}

func removeService(ctx context.Context, a *agent, source sourceID, service config.Service) error {
	update := a.instances.newUpdate(source)
	update.Remove(service.InstanceName())
	return update.Commit(ctx)
}

// startReadyAgent returns once every instance of services is delivered.
func startReadyAgent(t *testing.T, services ...config.Service) (a *agent, applyReload func(...config.Service), getStatus func() Status) {
	a = newTestAgent(&config.Host{Services: services}, newTestClient(t, mockcluster.Start(t, time.Hour), client.GenerateSigningKey()))
	applyReload, getStatus = addSynchronousConfigSource(a), runWithStatusListener(t, a)
	waitForProblem(t, getStatus, "")
	return a, applyReload, getStatus
}

// Any use of the configured instance by an update would wait for its mutex.
func TestUpdateDoesNotTouchOtherInstances(t *testing.T) {
	t.Parallel()
	configured, added := makeFileService("configured", t.TempDir()), makeFileService("added", t.TempDir())
	configured.Workload, added.Workload = new(config.Workload), new(config.Workload)
	a, _, _ := startReadyAgent(t, configured)
	other := a.instances.getInstance(configured.InstanceName())
	// The periodic run would otherwise wait for that mutex too, while it holds that of the registry.
	a.instances.restoreCredentials(t.Context())
	other.mutex.Lock()
	defer other.mutex.Unlock()
	testutil.RequireNoError(t, upsertService(t.Context(), a, otherSource, added))
	waitForFiles(t, a.client, added.Files.Directory, 0)
	removed := a.instances.getInstance(added.InstanceName())
	testutil.RequireNoError(t, removeService(t.Context(), a, otherSource, added))
	if instances := a.instances.listInstances(); !slices.Equal(instances, []*instance{other}) || removed.getLifecycle() != stopped {
		t.Errorf("%d instances remain and the removed one has lifecycle %d, expected the configured one and %d", len(instances), removed.getLifecycle(), stopped)
	}
}

func TestReloadThatAddsAnInstanceReloadsNoOtherWorkload(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	unchanged, added := makeFileService("unchanged", filepath.Join(directory, "tls")), makeFileService("added", t.TempDir())
	unchanged.Files.ReloadCommand = []string{"sh", "-c", "echo >>../reloads; echo >>bundle.pem"} // The edit causes no further write.
	a, applyReload, getStatus := startReadyAgent(t, unchanged)
	original := a.instances.getInstance(unchanged.InstanceName())
	applyReload(added, unchanged)
	waitForProblem(t, getStatus, "")
	applyReload(unchanged)
	time.Sleep(reloadPause + 2*resourceCheckInterval)
	if reloadCount := len(testutil.Must(os.ReadFile(filepath.Join(directory, "reloads")))); reloadCount != 1 || a.instances.getInstance(unchanged.InstanceName()) != original {
		t.Errorf("the unchanged instance was restarted, or its command ran %d times, expected once", reloadCount)
	}
}

func TestInstanceBelongsToOneSource(t *testing.T) {
	t.Parallel()
	configured, other := makeFileService("configured", t.TempDir()), makeFileService("other", t.TempDir())
	a, applyReload, getStatus := startReadyAgent(t, configured)
	expectError(t, upsertService(t.Context(), a, otherSource, configured), "is in the agent's configuration")
	testutil.RequireNoError(t, removeService(t.Context(), a, otherSource, configured))
	testutil.RequireNoError(t, upsertService(t.Context(), a, otherSource, other))
	applyReload(configured)
	waitForProblem(t, getStatus, "")
	if instances := getStatus().Instances; len(instances) != 2 || instances[1].InstanceName != other.InstanceName() {
		t.Errorf("the instances are %v, expected that of the configuration and then that of the other source", instances)
	}
	applyReload(configured, other)
	waitUntil(t, "the configuration has taken the instance", func() bool { return len(a.listConfiguredServices()) == 2 })
	testutil.RequireNoError(t, removeService(t.Context(), a, otherSource, other))
	waitForProblem(t, getStatus, "")
	if count := len(getStatus().Instances); count != 2 {
		t.Errorf("there are %d instances, expected both of the configuration", count)
	}
}

func TestInvalidInstanceAffectsNoOther(t *testing.T) {
	t.Parallel()
	a, _, getStatus := startReadyAgent(t, makeFileService("valid", t.TempDir()))
	service := makeFileService("other", t.TempDir())
	service.Address, service.Workload = "not an address", new(config.Workload)
	testutil.RequireNoError(t, upsertService(t.Context(), a, otherSource, service))
	waitForProblem(t, getStatus, "not an address")
	if state, _ := a.instances.getInstance(service.InstanceName()).getWorkloadState(); state.Err == nil || len(getStatus().Instances[0].Problems) > 0 {
		t.Errorf("the invalid instance has error %v and the status is %v, expected an error of that instance alone", state.Err, getStatus())
	}
	service.Address = "192.0.2.1:80"
	testutil.RequireNoError(t, upsertService(t.Context(), a, otherSource, service))
	waitForProblem(t, getStatus, "")
}

func TestConcurrentUpdatesOfAnInstanceLeaveOneWriter(t *testing.T) {
	t.Parallel()
	a, _, getStatus := startReadyAgent(t)
	directory := t.TempDir()
	var updates sync.WaitGroup
	for number := range 30 {
		service := makeFileService("a", directory)
		service.Address = fmt.Sprintf("192.0.2.%d:80", number+1)
		updates.Go(func() { expectError(t, upsertService(t.Context(), a, otherSource, service), "") })
		updates.Go(func() { expectError(t, removeService(t.Context(), a, otherSource, service), "") })
	}
	updates.Wait()
	testutil.RequireNoError(t, upsertService(t.Context(), a, otherSource, makeFileService("a", directory)))
	waitForProblem(t, getStatus, "")
	testutil.RequireNoError(t, removeService(t.Context(), a, otherSource, makeFileService("a", directory)))
	if len(a.instances.pendingUpdates) > 0 || len(a.directories.stores) > 0 {
		t.Errorf("%d updates and %d claims remain, expected none", len(a.instances.pendingUpdates), len(a.directories.stores))
	}
}
