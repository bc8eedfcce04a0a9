package agent

import (
	"errors"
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
		first := a.instances.listInstances()[0] // restoreCredentials may replace it before its first certificate.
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

// expectNoOwner starts an agent whose first instance is the only one that can write, and expects it to be refused.
func expectNoOwner(t *testing.T, first, second config.Service) {
	second.Files.Owner = "absent-owner"
	a := newTestAgent(&config.Host{Services: []config.Service{first, second}}, newTestClient(t, mockcluster.Start(t, time.Hour), client.GenerateSigningKey()))
	runWithStatusListener(t, a)()
	if !waitForFirstWrite(t, a) {
		t.Error("the first writer has got the directory")
	}
	if _, err := os.Stat(filepath.Join(second.Files.Directory, credentials.KeyFile)); err == nil {
		t.Error("the directory of the second instance has a key")
	}
	second.Files = &config.Files{Directory: second.Files.Directory}
	expectError(t, CheckServices(&config.Host{Services: []config.Service{first, second}}), "another instance")
}

func TestSharedDirectoryWithoutACertificateGoesToNeitherInstance(t *testing.T) {
	t.Parallel()
	for name, paths := range map[string]struct{ linkTarget, linkedSuffix, directSuffix string }{
		"link to the directory":       {".", "", ""},
		"link to an absent directory": {"absent/tls", "", "absent/tls"},
		"link to an ancestor":         {".", "absent/tls", "absent/tls"},
		"link to an absent ancestor":  {"absent", "tls", "absent/tls"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			parent, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
			testutil.RequireNoError(t, os.Symlink(filepath.Join(parent, paths.linkTarget), link))
			linked, direct := makeFileService("linked", filepath.Join(link, paths.linkedSuffix)), makeFileService("direct", filepath.Join(parent, paths.directSuffix))
			expectError(t, CheckServices(&config.Host{Services: []config.Service{linked, direct}}), "another instance")
			expectNoOwner(t, linked, direct)
		})
	}
	t.Run("other spelling", func(t *testing.T) {
		directory := t.TempDir()
		expectNoOwner(t, makeFileService("a", directory+"//tls/"), makeFileService("b", directory+"/tls"))
	})
}

func TestDeletedSharedDirectoryGoesToNeitherInstance(t *testing.T) {
	owner, claims := makeFileService("owner", filepath.Join(t.TempDir(), "tls")), new(directoryClaims)
	linked := makeLinkedService(t, "linked", owner)
	testutil.RequireNoError(t, claims.newFileStore(owner.InstanceName(), owner.Files).write(makeGeneration(1)))
	testutil.RequireNoError(t, os.RemoveAll(filepath.Dir(owner.Files.Directory)))
	expectError(t, claims.newFileStore(linked.InstanceName(), linked.Files).write(makeGeneration(2)), "another instance, web/owner")
}

func TestUntrustedLinkClaimsNoDirectory(t *testing.T) {
	owner, claims := makeFileService("owner", t.TempDir()), new(directoryClaims)
	linked := makeFileService("linked", createUntrustedLink(t, owner.Files.Directory))
	claims.newFileStore(linked.InstanceName(), linked.Files).claimDirectory()
	testutil.RequireNoError(t, claims.newFileStore(owner.InstanceName(), owner.Files).write(makeGeneration(1)))
}

func TestSuccessorWaitsForTheWriteOfItsPredecessor(t *testing.T) {
	service, claims := makeFileService("a", t.TempDir()), new(directoryClaims)
	predecessor, successor := claims.newFileStore(service.InstanceName(), service.Files), claims.newFileStore(service.InstanceName(), service.Files)
	predecessor.claimDirectory()
	expectError(t, successor.write(makeGeneration(1)), "still running")
	predecessor.releaseDirectory()
	predecessor.claimDirectory() // A claim on a hung volume can return after the release.
	expectError(t, successor.write(makeGeneration(1)), "")
}

func TestSwappedLinkTargetsGetTheCertificatesOfTheirNewInstances(t *testing.T) {
	t.Parallel()
	firstTarget, secondTarget := makeFileService("first", t.TempDir()), makeFileService("second", t.TempDir())
	first, second := makeLinkedService(t, "first", firstTarget), makeLinkedService(t, "second", secondTarget)
	a := newTestAgent(&config.Host{Services: []config.Service{first, second}}, newTestClient(t, mockcluster.Start(t, time.Hour), client.GenerateSigningKey()))
	applyReload, getStatus := addSynchronousConfigSource(a), runWithStatusListener(t, a)
	waitForProblem(t, getStatus, "")
	for link, target := range map[string]string{first.Files.Directory: secondTarget.Files.Directory, second.Files.Directory: firstTarget.Files.Directory} {
		testutil.RequireNoError(t, errors.Join(os.Symlink(target, link+".tmp"), os.Rename(link+".tmp", link)))
	}
	applyReload(first, second)
	for _, service := range []config.Service{first, second} {
		waitUntil(t, "the new target has the certificate of its instance", func() bool {
			return testutil.Must(client.ParseInstanceName(waitForFiles(t, a.client, service.Files.Directory, 0).Leaf)) == service.InstanceName()
		})
	}
	waitForProblem(t, getStatus, "")
}
