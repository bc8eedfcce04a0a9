//go:build linux

package workloads

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// revokeAndJoin ends the enrolment of the host with name, and enrols it again with a new token.
func (h *host) revokeAndJoin(name string) {
	h.t.Helper()
	tokenPath := filepath.Join(h.t.TempDir(), "join.token")
	h.runAsAdmin("host", "revoke", name).Expect(0)
	h.runAsAdmin("token", "create", devcluster.HostGroup, "--out", tokenPath).Expect(0)
	harness.WaitUntil(h.t, "the host joins again", func() error { // A replica may have yet to apply the revocation.
		return h.runSeptet("host", "join", "--token", tokenPath, "--name", name, "--datacenter", "dc1").Match(0)
	})
}

// TestJoinReplacesARetiredKeyAfterAnUnknownOutcome restores the files that a join leaves if it commits without a reply.
func TestJoinReplacesARetiredKeyAfterAnUnknownOutcome(t *testing.T) {
	cluster, _ := startCluster(t, time.Hour)
	h := joinHost(t, cluster, "unconfirmed", "dc1")
	firstKey := harness.ReadFile(t, h.getPath("host.key"))
	harness.Check(t, os.Rename(h.getPath("host.key.enrolled"), h.getPath("first-marker")))
	h.revokeAndJoin("unconfirmed")

	harness.Check(t, os.Rename(h.getPath("host.key"), h.getPath("host.key.next")))
	harness.Check(t, os.WriteFile(h.getPath("host.key"), []byte(firstKey), 0o600))
	harness.Check(t, os.Rename(h.getPath("first-marker"), h.getPath("host.key.enrolled")))
	h.revokeAndJoin("unconfirmed")
	h.runSeptet("name", "lookup", "r1.replica").Expect(0)
}

func TestAgentAdoptsANewKeyDespiteAnInvalidConfiguration(t *testing.T) {
	cluster, _ := startCluster(t, time.Hour)
	h := joinHost(t, cluster, "rejoined", "dc1")
	h.configureAgent("service_directory = 'services.d'\n")
	harness.Check(t, os.Mkdir(h.getPath("services.d"), 0o700))
	h.startReadyAgent()
	servicePath, service := h.getPath("services.d", "rejoined.toml"), formatService("rejoined", "r1", "10.1.0.7:80")
	waitForEndpoint := func() {
		harness.WaitUntil(t, "the agent registers its endpoint", func() error { return h.runSeptet("name", "lookup", "rejoined").Match(0, "10.1.0.7:80") })
	}
	harness.WriteFile(t, servicePath, service)
	harness.Check(t, syscall.Kill(h.agent.PID(), syscall.SIGHUP))
	waitForEndpoint()
	harness.WriteFile(t, servicePath, service+"unknown_key = 1\n")
	h.revokeAndJoin("rejoined")
	h.waitForAgent("unknown_key")
	waitForEndpoint()

	// This file loads, but its service fails the check.
	harness.WriteFile(t, servicePath, "[[service]]\nname = 'refused'\ninstance = 'r1'\nfiles = {directory = 'tls-refused', owner = 'unknown-user'}\n")
	h.revokeAndJoin("rejoined")
	h.waitForAgent("unknown-user")
	waitForEndpoint()

	// The refused service does not keep the other one at its former address.
	harness.WriteFile(t, h.getPath("services.d", "moved.toml"), formatService("rejoined", "r1", "10.1.0.8:80"))
	h.revokeAndJoin("rejoined")
	harness.WaitUntil(t, "the agent registers the new address", func() error { return h.runSeptet("name", "lookup", "rejoined").Match(0, "10.1.0.8:80") })
	h.waitForAgent("unknown-user")

	// An instance whose own change fails the check keeps its accepted endpoint.
	harness.WriteFile(t, h.getPath("services.d", "moved.toml"),
		"[[service]]\nname = 'rejoined'\ninstance = 'r1'\naddress = '10.1.0.9:80'\nfiles = {directory = 'tls-moved', reload_command = ['not-installed']}\n")
	h.revokeAndJoin("rejoined")
	h.waitForAgent("not-installed")
	harness.WaitUntil(t, "the agent registers the accepted address", func() error { return h.runSeptet("name", "lookup", "rejoined").Match(0, "10.1.0.8:80") })
}

func TestInstancesThatMoveToOneDirectoryKeepTheirEndpointsAfterANewJoin(t *testing.T) {
	cluster, _ := startCluster(t, time.Hour)
	h := joinHost(t, cluster, "linked", "dc1")
	h.configureAgent("service_directory = 'services.d'\n")
	harness.Check(t, os.Mkdir(h.getPath("services.d"), 0o700))
	harness.Check(t, os.Mkdir(h.getPath("shared"), 0o700))
	names := []string{"first", "second"}
	writeServices := func(address, directoryPrefix string) {
		for _, name := range names {
			harness.WriteFile(t, h.getPath("services.d", name+".toml"),
				fmt.Sprintf("[[service]]\nname = %q\ninstance = 'a'\naddress = %q\nfiles.directory = %q\n", name, address, h.getPath(directoryPrefix+name)))
		}
	}
	writeServices("10.1.0.7:80", "tls-")
	h.startReadyAgent()
	for _, name := range names {
		harness.Check(t, os.Symlink(h.getPath("shared"), h.getPath("link-"+name)))
	}
	writeServices("10.1.0.8:80", "link-")
	h.revokeAndJoin("linked")
	h.waitForAgent("the directory of another instance")
	for _, name := range names {
		harness.WaitUntil(t, "the agent registers an address", func() error { return h.runSeptet("name", "lookup", name).Match(0, "10.1.0.") })
		harness.Check(t, h.runSeptet("name", "lookup", name).Match(0, "10.1.0.7:80"))
	}
}
