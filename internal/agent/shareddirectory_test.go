package agent

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func makeLinkedService(t *testing.T, instanceID string, target config.Service) config.Service {
	link := filepath.Join(t.TempDir(), "link")
	testutil.RequireNoError(t, os.Symlink(target.Files.Directory, link))
	return makeFileService(instanceID, link)
}

// waitForFirstWrite waits until the first instance has written its certificate, or was refused its directory as that of another.
func waitForFirstWrite(t *testing.T, a *agent) (hasConflict bool) {
	waitUntil(t, "the first instance has attempted a write", func() bool {
		first := a.instanceSet.Load().instances[0] // restoreCredentials may replace it before its first certificate.
		first.mutex.Lock()
		defer first.mutex.Unlock()
		hasConflict = first.deliveryErr != nil && strings.Contains(first.deliveryErr.Error(), "another instance")
		return hasConflict || first.delivered != certificateSummary{}
	})
	return hasConflict
}

func TestSharedDirectoryStaysWithTheInstanceOfItsCertificate(t *testing.T) {
	t.Parallel()
	cluster, hostKey, owner := mockcluster.Start(t, time.Hour), client.GenerateSigningKey(), makeFileService("owner", t.TempDir())
	linked := makeLinkedService(t, "linked", owner)
	runAgent := func(name string, expectsConflict bool, services ...config.Service) {
		t.Run(name, func(t *testing.T) {
			a := newTestAgent(&config.Host{Services: services}, newTestClient(t, cluster, hostKey))
			runWithStatusListener(t, a)()
			if hasConflict := waitForFirstWrite(t, a); hasConflict != expectsConflict {
				t.Errorf("the write was refused: %t, expected %t", hasConflict, expectsConflict)
			}
		})
	}
	runAgent("first start", false, owner)
	owner.Files.Owner = "absent-owner" // The linked instance is thus the first writer.
	runAgent("start with both", true, linked, owner)
	runAgent("start after the owner has moved", false, linked, makeFileService("owner", t.TempDir()))
}

func TestMoveToTheDirectoryOfAnUnchangedServiceIsRefused(t *testing.T) {
	unchanged := makeFileService("unchanged", t.TempDir())
	accepted, moved := []config.Service{unchanged, makeFileService("moved", t.TempDir())}, makeLinkedService(t, "moved", unchanged)
	alreadyShared := []config.Service{unchanged, moved}
	moved.Address = "192.0.2.2:80"
	host := config.Host{Services: []config.Service{unchanged, moved}}
	expectError(t, CheckChangedServices(host, accepted), "another instance")
	expectError(t, CheckChangedServices(host, accepted[:1]), "another instance")
	expectError(t, CheckChangedServices(host, alreadyShared), "")
	expectError(t, CheckChangedServices(config.Host{Services: host.Services[1:]}, accepted), "")
	if address := ReplaceEndpoints(config.Host{Services: accepted}, host.Services).Services[1].Address; address != accepted[1].Address {
		t.Errorf("the address is %q after a new join, expected %q", address, accepted[1].Address)
	}
}

// An expected failure: the directory should never have the certificate of linked. See journal/bugs/agent/start-reassigns-shared-directory.md.
func TestKnownBugSharedDirectoryWithoutACertificateGoesToTheFirstWriter(t *testing.T) {
	t.Parallel()
	cluster, owner := mockcluster.Start(t, time.Hour), makeFileService("owner", t.TempDir())
	linked := makeLinkedService(t, "linked", owner)
	owner.Files.Owner = "absent-owner" // The linked instance is thus the first writer.
	a := newTestAgent(&config.Host{Services: []config.Service{linked, owner}}, newTestClient(t, cluster, client.GenerateSigningKey()))
	runWithStatusListener(t, a)()
	if waitForFirstWrite(t, a) {
		t.Fatal("the write was refused, so the bug is fixed: invert this test, and remove the known issue")
	}
	leaf := testutil.Must(readDirectory(owner.Files.Directory, credentials.ReadUnverifiedCertificate))
	if name := testutil.Must(client.ParseInstanceName(leaf)); name != linked.InstanceName() {
		t.Errorf("the directory has the certificate of %s, expected that of %s", name, linked.InstanceName())
	}
}
