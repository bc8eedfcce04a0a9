package agent

import (
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// These tests are expected failures: they pass only while the bug shows. See journal/bug-reload-ignores-retargeted-link.md.
const retargetedLinkFixed = "so the bug is fixed: invert this test, and remove the known issue"

func retargetLink(t *testing.T, service config.Service, target string) {
	testutil.RequireNoError(t, os.Remove(service.Files.Directory))
	testutil.RequireNoError(t, os.Symlink(target, service.Files.Directory))
}

// waitForDeliveries waits until each instance has written its certificate and the CRL, or was refused
// its directory as that of another instance. It returns the number of those refusals.
func waitForDeliveries(t *testing.T, a *agent) (refusalCount int) {
	waitUntil(t, "each write has succeeded or was refused", func() bool {
		refusalCount = 0
		return !slices.ContainsFunc(a.instanceSet.Load().instances, func(i *instance) bool {
			i.mutex.Lock()
			defer i.mutex.Unlock()
			if i.deliveryErr != nil && strings.Contains(i.deliveryErr.Error(), "another instance") {
				refusalCount++
				return false
			}
			return i.delivered == certificateSummary{} || !i.unwrittenSince.IsZero()
		})
	})
	return refusalCount
}

// startReloadableAgent returns once the files of services are written. reloadAndWait returns once the reload has ended.
func startReloadableAgent(t *testing.T, services ...config.Service) (a *agent, reloadAndWait func(...config.Service), getStatus func() Status) {
	var hasReloaded atomic.Bool
	c := newTestClient(t, mockcluster.Start(t, time.Hour), client.GenerateSigningKey())
	a = newAgent(&config.Host{Services: services}, c, slog.New(messageHandler(func(message string) {
		if message == "configuration reloaded" {
			hasReloaded.Store(true)
		}
	})))
	reloadServices := addConfigSource(a)
	getStatus = runWithStatusListener(t, a)
	waitUntil(t, "the agent is ready", func() bool { return getStatus().Ready })
	for _, service := range services {
		waitForFiles(t, c, service.Files.Directory, 0)
	}
	waitForDeliveries(t, a)
	return a, func(services ...config.Service) {
		reloadServices(services...)
		waitUntil(t, "the reload has ended", func() bool { return hasReloaded.Swap(false) })
	}, getStatus
}

// After the reload, each link should lead to the certificate of its own instance, and renewals should be written.
func TestKnownBugReloadIgnoresSwappedLinkTargets(t *testing.T) {
	t.Parallel()
	firstTarget, secondTarget := makeFileService("first", t.TempDir()), makeFileService("second", t.TempDir())
	first, second := makeLinkedService(t, "first", firstTarget), makeLinkedService(t, "second", secondTarget)
	a, reloadAndWait, getStatus := startReloadableAgent(t, first, second)
	retargetLink(t, first, secondTarget.Files.Directory)
	retargetLink(t, second, firstTarget.Files.Directory)
	reloadAndWait(first, second)
	waitForDeliveries(t, a)
	waitUntil(t, "the agent is ready", func() bool { return getStatus().Ready })
	leaf := testutil.Must(readDirectory(first.Files.Directory, credentials.ReadUnverifiedCertificate))
	if name := testutil.Must(client.ParseInstanceName(leaf)); name != second.InstanceName() {
		t.Fatalf("the directory of %s has the certificate of %s, %s", first.InstanceName(), name, retargetedLinkFixed)
	}

	renewed := a.instanceSet.Load().instances[0]
	previous := renewed.getSnapshot().certificate
	renewed.identity.Renew()
	waitUntil(t, "the write of the renewal has ended", func() bool {
		renewed.mutex.Lock()
		defer renewed.mutex.Unlock()
		return renewed.deliveryErr != nil || renewed.delivered != previous
	})
	if waitForDeliveries(t, a) == 0 {
		t.Error("the renewal was written,", retargetedLinkFixed)
	}
}

// No other configured directory resolves to the former target, so the added instance should get it.
func TestKnownBugFormerLinkTargetStaysReserved(t *testing.T) {
	t.Parallel()
	added := makeFileService("added", t.TempDir())
	linked := makeLinkedService(t, "linked", added)
	a, reloadAndWait, _ := startReloadableAgent(t, linked)
	retargetLink(t, linked, t.TempDir())
	reloadAndWait(linked, added)
	if waitForDeliveries(t, a) == 0 {
		t.Error("the added instance has written to the former target,", retargetedLinkFixed)
	}
}
