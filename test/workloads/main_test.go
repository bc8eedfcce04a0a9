//go:build linux

// Package workloads runs unmodified clients against a cluster, as docs/workloads.md describes them.
//
// Invariant: the tests run in their own network and mount namespace. No client can reach anything
// but loopback, fixed ports are free, and /etc/resolv.conf names an agent for these processes only.
package workloads

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

const (
	// parentNamespaceVariable holds the mount namespace of the process that started this one.
	parentNamespaceVariable = "SEPTET_TEST_PARENT_NAMESPACE"
	// resolverAddress is where glibc, and so every client, sends its queries.
	resolverAddress = "127.0.0.1:53"
	// manualAddress is the address of the manual's host.
	manualAddress = "10.1.0.7"

	exitRejected, exitNotFound = 3, 5
)

// namespaceErr is why the tests are not in their own namespaces.
var namespaceErr error

func TestMain(m *testing.M) {
	namespace, err := os.Readlink("/proc/self/ns/mnt")
	if parent := os.Getenv(parentNamespaceVariable); err == nil && parent != "" && parent != namespace {
		err = configureNamespaces()
	} else if err == nil {
		err = restartInNamespaces(namespace)
	}
	namespaceErr = err
	harness.Main(m)
}

// restartInNamespaces runs the tests in a child and exits with its code. It returns if it cannot.
func restartInNamespaces(currentNamespace string) error {
	attributes := &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if os.Geteuid() != 0 {
		attributes.Cloneflags |= syscall.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	command := exec.Command("/proc/self/exe", os.Args[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = os.Stdout, os.Stderr, attributes
	command.Env = []string{parentNamespaceVariable + "=" + currentNamespace}
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); name != parentNamespaceVariable && !strings.HasSuffix(strings.ToLower(name), "_proxy") {
			command.Env = append(command.Env, variable)
		}
	}
	runtime.LockOSThread() // Pdeathsig follows the thread.
	if err := command.Run(); command.ProcessState == nil {
		return err
	}
	os.Exit(command.ProcessState.ExitCode())
	return nil
}

func configureNamespaces() error {
	// Without this, the mounts below could propagate to the parent namespace.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make the mounts private: %w", err)
	}
	return errors.Join(
		enableLoopback(),
		mountContent("/etc/resolv.conf", "nameserver 127.0.0.1\n"),
		mountContent("/etc/nsswitch.conf", "passwd: files\ngroup: files\nhosts: files dns\n"),
	)
}

// enableLoopback also gives the interface manualAddress.
func enableLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	alias, err := unix.NewIfreq("lo:1")
	if err != nil {
		return err
	}
	return errors.Join(
		unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request),
		alias.SetInet4Addr(netip.MustParseAddr(manualAddress).AsSlice()),
		unix.IoctlIfreq(socket, unix.SIOCSIFADDR, alias),
	)
}

// mountContent hides the file at path behind one with content.
func mountContent(path, content string) error {
	directory, err := os.MkdirTemp("", "septet-test-mount")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	source := filepath.Join(directory, filepath.Base(path))
	if err := os.WriteFile(source, []byte(content), 0o644); err != nil {
		return err
	}
	if err := unix.Mount(source, path, "", unix.MS_BIND, ""); err != nil {
		return fmt.Errorf("mount over %s: %w", path, err)
	}
	return nil
}

// startCluster returns a cluster, and a host in datacenter dc1 whose agent is the system's resolver.
func startCluster(t *testing.T, certificateLifetime time.Duration) (*harness.Cluster, *host) {
	return startClusterWithOptions(t, devcluster.Options{CertificateLifetime: certificateLifetime})
}

func startClusterWithOptions(t *testing.T, options devcluster.Options) (*harness.Cluster, *host) {
	if namespaceErr != nil {
		testutil.SkipForMissingRequirement(t, "cannot create a network and mount namespace: "+namespaceErr.Error())
	}
	cluster := harness.StartCluster(t, options)
	resolver := joinHost(t, cluster, "resolver", "dc1")
	resolver.configureAgent(fmt.Sprintf("[agent]\ndns_listen = %q\nstale_zone = true\n", resolverAddress))
	resolver.startReadyAgent()
	return cluster, resolver
}

// getManualBlock returns a code block of docs/workloads.md, after replacing pairs of strings in it.
func getManualBlock(t *testing.T, name string, replacements ...string) string {
	return strings.NewReplacer(replacements...).Replace(harness.ReadManualBlock(t, "../../docs/workloads.md", name))
}

func TestWorkloads(t *testing.T) {
	// A certificate is renewed 6 to 12 s after its issuance, and the CRL is fetched every 3 s.
	cluster, _ := startCluster(t, 30*time.Second)
	grant := getManualBlock(t, "grant", `"wiki"`, `"wiki", "@pages", "`+longService+`"`)
	cluster.RunSeptet("apply", harness.WriteFile(t, cluster.Path("groups.toml"), grant), "--timeout", harness.Timeout.String()).Expect(0)
	// The subtests mostly wait for renewals, so they all run at once, whatever -parallel says.
	var group sync.WaitGroup
	for name, test := range map[string]func(*testing.T, *harness.Cluster){
		"NginxServesMutualTLSAcrossRenewals": testNginxServesMutualTLSAcrossRenewals,
		"WorkloadAPIStreamsRenewals":         testWorkloadAPIStreamsRenewals,
		"WorkloadAPIDeniesUnmappedCaller":    testWorkloadAPIDeniesUnmappedCaller,
		"RustlsAcceptsTheCertificates":       testRustlsAcceptsTheCertificates,
		"ACME":                               testACME,
		"GoClientRenewsAndAuthorizes":        testGoClientRenewsAndAuthorizes,
		"GoExamplesRun":                      testGoExamplesRun,
		"HealthChecksWithdrawAndRestore":     testHealthChecksWithdrawAndRestore,
		"IdleConnectionsWithdrawNoEndpoint":  testIdleConnectionsWithdrawNoEndpoint,
		"AgentRecoversAfterLongAbsence":      testAgentRecoversAfterLongAbsence,
		"AgentReloadsServices":               testAgentReloadsServices,
		"JavaUsesKeyAndTrustStores":          testJavaUsesKeyAndTrustStores,
		"EtcdClusterStartsWithHealthChecks":  testEtcdClusterStartsWithHealthChecks,
		"LocalServicesResolveLocally":        testLocalServicesResolveLocally,
		"Servers":                            testServers,
		"Revocation":                         testRevocation,
	} {
		group.Go(func() { t.Run(name, func(t *testing.T) { test(t, cluster.ForTest(t)) }) })
	}
	group.Wait()
}
