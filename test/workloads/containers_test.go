//go:build linux

package workloads

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spiffe/go-spiffe/v2/workloadapi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

// newPIDNamespace runs the rest of the line as process 1 of a new PID namespace, which ends with unshare.
const newPIDNamespace = "exec unshare --pid --mount-proc --kill-child "

func TestContainers(t *testing.T) {
	harness.RequirePrograms(t, "nginx", "curl", "unshare", "nsenter", "mount")
	cluster, resolver := startCluster(t, 20*time.Second)
	if err := resolver.runScript(newPIDNamespace + "unshare --map-root-user true").Match(0); err != nil {
		testutil.SkipForMissingRequirement(t, "cannot create a PID and user namespace: "+err.Error())
	}
	for name, test := range map[string]func(*testing.T, *harness.Cluster){
		"ServerInAPIDNamespaceIsReloaded":       testServerInAPIDNamespaceIsReloaded,
		"FirstProcessLeavesNoZombies":           testFirstProcessLeavesNoZombies,
		"OverflowIDSelectsNoCaller":             testOverflowIDSelectsNoCaller,
		"BindMountGivesNoDirectoryToTwo":        testBindMountGivesNoDirectoryToTwo,
		"VolumesBelowOneImageAreTwoDirectories": testVolumesBelowOneImageAreTwoDirectories,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, cluster.ForTest(t))
		})
	}
}

// nginx writes 1 to its pid file. The agent has a PID namespace too, so that no signal to that ID could leave the test.
func testServerInAPIDNamespaceIsReloaded(t *testing.T, cluster *harness.Cluster) {
	h := joinHost(t, cluster, "container", "dc1")
	service := formatService("shop", "s1", "")
	h.configureAgent(service + "files.reload_signal = 'HUP'\nfiles.pid_file = 'nginx.pid'\n")
	h.runScript("septet config check").Expect(2, "reload_signal and pid_file have been removed")
	h.agent = h.startScript("agent", newPIDNamespace+"septet agent")
	h.waitForScript("ls shop-tls/crl.pem shop-tls/receipt.tlog-proof", 0)
	harness.WriteFile(t, h.getPath("nginx.conf"), fmt.Sprintf(nginxConfig, getManualBlock(t, "nginx")))
	container := h.startScript("nginx", newPIDNamespace+`nginx -e stderr -p "$PWD" -c nginx.conf`)
	h.waitForScript("grep -x 1 nginx.pid", 0)
	h.waitForAgent("replace them with a reload_command")
	h.agent.Kill()
	h.waitForScript("flock -n state true", 0)

	// This stands for `docker exec`.
	h.configureAgent(service + fmt.Sprintf("files.reload_command = ['nsenter', '--pid=/proc/%d/ns/pid_for_children', 'nginx', '-e', 'stderr', '-p', '..', '-c', 'nginx.conf', '-s', 'reload']\n", container.PID()))
	h.startReadyAgent()
	serials := serialSet{}
	harness.WaitUntil(t, "nginx presents renewed certificates", func() error {
		served, err := getServerCertificate(manualAddress+":8443", "")
		harness.Check(t, err)
		return serials.addCertificate(served, 3)
	})
}

func testFirstProcessLeavesNoZombies(t *testing.T, cluster *harness.Cluster) {
	h := joinHost(t, cluster, "init", "dc1")
	// Each run lists the orphans of the earlier runs that still have a process ID.
	h.configureAgent(formatService("init", "a", "") + `files.reload_command = ['sh', '-c', '''
		for pid in $(cat ../orphans); do if [ -e /proc/$pid ]; then echo zombie; else echo reaped; fi; done >../result
		sleep 0.2 & echo $! >>../orphans''']` + "\n")
	h.agent = h.startScript("agent", newPIDNamespace+"septet agent")
	h.waitForScript("grep reaped result", 0)
	h.waitForAgent("")
}

// The agent's namespace maps one ID, so the kernel reports every other user as 65534 too.
func testOverflowIDSelectsNoCaller(t *testing.T, cluster *harness.Cluster) {
	const newUserNamespace = "exec unshare --map-user=65534 --map-group=65534 "
	h := joinHost(t, cluster, "rootless", "dc1")
	settings := "workload_socket = 'workload.sock'\n[[service]]\nname = 'rootless'\ninstance = 'a'\n"
	h.configureAgent(settings + "workload.user = '1000'\n")
	h.runScript(newUserNamespace+"septet config check").Expect(2, "user ID 1000 does not exist in the agent's user namespace")
	h.configureAgent(settings + "workload.user = '65534'\n")
	h.agent = h.startScript("agent", newUserNamespace+"septet agent")
	h.waitForAgent("reports user ID 65534 for every process")
	h.waitForScript("test -S workload.sock", 0)
	if _, err := workloadapi.FetchX509SVID(harness.NewContext(t), workloadapi.WithAddr("unix://"+h.getPath("workload.sock"))); status.Code(err) != codes.PermissionDenied {
		t.Errorf("error is %v, expected PermissionDenied", err)
	}
}

// startAgentAfterMounts runs an agent with the directories first/tls and second/tls, in a mount namespace that script has prepared.
func (h *host) startAgentAfterMounts(script string) {
	h.configureAgent(strings.ReplaceAll(formatService("first", filepath.Base(h.directory), "")+formatService("second", filepath.Base(h.directory), ""), "-tls", "/tls"))
	h.agent = h.startScript("agent", "mkdir first second; exec unshare --mount sh -ec '"+script+"; exec septet agent'")
}

func testBindMountGivesNoDirectoryToTwo(t *testing.T, cluster *harness.Cluster) {
	h := joinHost(t, cluster, "bind", "dc1")
	h.startAgentAfterMounts("mount --bind first second")
	h.waitForAgent("another instance, first/bind")
	h.waitForAgent("another instance, second/bind")
	h.runScript("test ! -e first/tls/key.pem").Expect(0)
}

func testVolumesBelowOneImageAreTwoDirectories(t *testing.T, cluster *harness.Cluster) {
	h := joinHost(t, cluster, "volumes", "dc1")
	h.startAgentAfterMounts("mkdir first/tls one two; mount --bind first second; mount --bind one first/tls; mount --bind two second/tls")
	h.waitForAgent("")
	h.runScript("ls one/key.pem two/key.pem").Expect(0)
}
