package agent

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func retargetLink(t *testing.T, service config.Service, target string) {
	temporaryPath := service.Files.Directory + ".tmp"
	testutil.RequireNoError(t, os.Symlink(target, temporaryPath))
	testutil.RequireNoError(t, os.Rename(temporaryPath, service.Files.Directory))
}

// A linkFixture is an agent whose files have been written, and to which the cluster issues no further certificate.
type linkFixture struct {
	*testing.T
	agent          *agent
	cluster        *mockcluster.Cluster
	reloadServices func(...config.Service)
	hasReloaded    atomic.Bool
	// initialIndexes has the first certificate of each service.
	initialIndexes []int64
}

func newLinkFixture(t *testing.T, services ...config.Service) *linkFixture {
	f := &linkFixture{T: t, cluster: mockcluster.Start(t, time.Hour)}
	f.agent = newAgent(&config.Host{Services: services}, newTestClient(t, f.cluster, client.GenerateSigningKey()), slog.New(messageHandler(func(message string) {
		if message == "configuration reloaded" {
			f.hasReloaded.Store(true)
		}
	})))
	f.reloadServices = addConfigSource(f.agent)
	runWithStatusListener(t, f.agent)()
	for _, service := range services {
		f.initialIndexes = append(f.initialIndexes, waitForFiles(t, f.agent.client, service.Files.Directory, 0).Receipt.Index)
	}
	waitUntil(t, "the credentials are only in the files", func() bool {
		return !slices.ContainsFunc(f.listInstances(), func(i *instance) bool { return i.getSnapshot().credential != nil })
	})
	refuseCalls(f.cluster, hasType[*protocol.Submit])
	return f
}

func (f *linkFixture) listInstances() []*instance { return f.agent.instanceSet.Load().instances }

func (f *linkFixture) allowIssuance() {
	refuseCalls(f.cluster, func(protocol.Message) bool { return false })
}

// applyReload returns once the reload has ended.
func (f *linkFixture) applyReload(services ...config.Service) {
	f.reloadServices(services...)
	waitUntil(f.T, "the reload has ended", func() bool { return f.hasReloaded.Swap(false) })
}

// waitForLinkChecks returns the instances that run once no check is pending and its result is applied.
func (f *linkFixture) waitForLinkChecks() (instances []*instance) {
	waitUntil(f.T, "the link checks are applied", func() bool {
		instances = f.listInstances()
		return !slices.ContainsFunc(instances, func(i *instance) bool { return i.pendingLinkCheckCount.Load() > 0 || i.isRetargeted.Load() })
	})
	return instances
}

func (f *linkFixture) waitForCertificate(service config.Service, expectedIndex int64) {
	f.Helper()
	waitUntil(f.T, fmt.Sprintf("the directory of %s has certificate %d", service.InstanceName(), expectedIndex), func() bool {
		return waitForFiles(f.T, f.agent.client, service.Files.Directory, 0).Receipt.Index == expectedIndex
	})
}

// waitForRenewal renews the instance at index, and waits until its directory has the result.
func (f *linkFixture) waitForRenewal(index int) (certificateIndex int64) {
	i := f.waitForLinkChecks()[index]
	previous := i.getSnapshot().certificate
	f.allowIssuance()
	i.identity.Renew()
	waitUntil(f.T, "the renewal is only in the files", func() bool {
		current := i.getSnapshot()
		certificateIndex = current.certificate.index
		return current.certificate != previous && current.credential == nil
	})
	f.waitForCertificate(*i.service, certificateIndex)
	return certificateIndex
}

func TestReloadFollowsSwappedLinkTargetsWithoutAQuorum(t *testing.T) {
	t.Parallel()
	firstTarget, secondTarget := makeFileService("first", t.TempDir()), makeFileService("second", t.TempDir())
	first, second := makeLinkedService(t, "first", firstTarget), makeLinkedService(t, "second", secondTarget)
	f := newLinkFixture(t, first, second)
	retargetLink(t, first, secondTarget.Files.Directory)
	retargetLink(t, second, firstTarget.Files.Directory)
	f.applyReload(first, second)
	f.waitForCertificate(first, f.initialIndexes[0])
	f.waitForCertificate(second, f.initialIndexes[1])
	f.waitForRenewal(0)
}

func TestReloadReleasesTheFormerLinkTarget(t *testing.T) {
	t.Parallel()
	for name, isWrittenEarlier := range map[string]bool{"absent target": false, "renewal before the reload": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			added := makeFileService("added", t.TempDir())
			linked, target := makeLinkedService(t, "linked", added), filepath.Join(t.TempDir(), "absent")
			f := newLinkFixture(t, linked)
			retargetLink(t, linked, target)
			expectedIndex := f.initialIndexes[0]
			if isWrittenEarlier {
				expectedIndex = f.waitForRenewal(0)
			}
			f.applyReload(linked, added)
			f.waitForLinkChecks()
			f.waitForCertificate(linked, expectedIndex)
			f.allowIssuance()
			waitUntil(t, "the former target has the certificate of the added instance", func() bool {
				leaf := waitForFiles(t, f.agent.client, added.Files.Directory, 0).Leaf
				return testutil.Must(client.ParseInstanceName(leaf)) == added.InstanceName()
			})
		})
	}
}

func TestPendingLinkCheckBlocksNoReload(t *testing.T) {
	t.Parallel()
	linked, unchanged := makeLinkedService(t, "linked", makeFileService("linked", t.TempDir())), makeFileService("unchanged", t.TempDir())
	f := newLinkFixture(t, linked, unchanged)
	initial := f.listInstances()
	func() {
		// The check waits for the mutex as it would for a hung volume.
		initial[0].delivery.store.mutex.Lock()
		defer initial[0].delivery.store.mutex.Unlock()
		f.applyReload(linked, unchanged)
		retargetLink(t, linked, t.TempDir())
		f.applyReload(linked, unchanged)
	}()
	if instances := f.waitForLinkChecks(); instances[0] == initial[0] || instances[1] != initial[1] {
		t.Fatal("the restarted instances are not exactly those with a new target")
	}
	f.waitForCertificate(linked, f.initialIndexes[0])
}

func TestHasNewTarget(t *testing.T) {
	t.Parallel()
	parent := testutil.Must(filepath.EvalSymlinks(t.TempDir()))
	linked := makeLinkedService(t, "linked", makeFileService("linked", parent))
	store := new(directoryRegistry).newFileStore(linked.Files)
	for _, test := range []struct {
		usedPath, target string
		expected         bool
	}{
		{parent, parent, false},
		{"", parent, false},
		{parent, t.TempDir(), true},
		{parent, parent + "/absent", true},
		{parent + "/removed", parent + "/removed", false},
		{parent + "/unmounted/tls", parent + "/unmounted/tls", false},
		{parent + "/absent-2", parent + "/absent", true},
		{parent, linked.Files.Directory, false}, // The link is a loop.
	} {
		retargetLink(t, linked, cmp.Or(test.usedPath, parent))
		var resolver pathResolver
		if root, err := resolver.openDirectory(linked.Files.Directory); err == nil {
			testutil.RequireNoError(t, root.Close())
		}
		store.setCredentialPath(test.usedPath, resolver.links...)
		retargetLink(t, linked, test.target)
		if actual := store.hasNewTarget(); actual != test.expected {
			t.Errorf("the result is %t for used path %q and target %q, expected %t", actual, test.usedPath, test.target, test.expected)
		}
	}
}

func TestAbsentDirectoryHasANewTargetOnlyIfALinkHas(t *testing.T) {
	t.Parallel()
	for script, expected := range map[string]bool{
		"rm link":                           false,
		"rm volume/live":                    false,
		"mv volume unmounted":               false,
		"rm -r volume/release-1":            false,
		"ln -sfn release-2 volume/live":     true,
		"ln -sfn absent volume/live":        true,
		"rm -r volume; ln -sfn absent link": true,
	} {
		parent := t.TempDir()
		runScript := func(script string) {
			command := exec.CommandContext(t.Context(), "sh", "-ec", script)
			command.Dir = parent
			testutil.RequireNoError(t, command.Run())
		}
		runScript("umask 077; mkdir -p volume/release-1 volume/release-2; ln -s release-1 volume/live; ln -s volume/live link")
		store := new(directoryRegistry).newFileStore(&config.Files{Directory: filepath.Join(parent, "link", "tls")})
		testutil.RequireNoError(t, store.write(makeGeneration(1)))
		runScript(script)
		if actual := store.hasNewTarget(); actual != expected {
			t.Errorf("the result is %t after %q, expected %t", actual, script, expected)
		}
	}
}
