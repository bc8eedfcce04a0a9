// Package test runs the controller against the real Kubernetes programs and a Septet cluster of seven processes.
//
// Each test runs itself again in namespaces of its own, so its addresses are fixed, and it leaves no process, mount or cgroup.
package test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
	// The go command caches a test's result by its imports, and cannot see what the image has.
	_ "github.com/lomafreight/septet/kubernetes/internal/controller"
	_ "github.com/lomafreight/septet/kubernetes/internal/join"
	"github.com/lomafreight/septet/test/harness"
)

const (
	// directoryVariable is set in the namespaces, to the test's directory. buildVariable is set to buildDirectory.
	directoryVariable, buildVariable = "SEPTET_TEST_DIRECTORY", "SEPTET_TEST_BUILD"
	nodeAddress                      = "10.99.0.1"
	imageArchive                     = "septet-image.tar"
)

var (
	repository = testutil.Must(filepath.Abs("../.."))
	manualPath = filepath.Join(repository, "docs", "kubernetes.md")
	// buildDirectory has the image, its programs in bin, and cert-manager with its CRDs.
	buildDirectory = os.Getenv(buildVariable)
)

func TestMain(m *testing.M) {
	if buildDirectory != "" {
		os.Exit(m.Run())
	}
	buildDirectory = testutil.Must(os.MkdirTemp("", "septet-test-kubernetes"))
	exitCode := m.Run()
	os.RemoveAll(buildDirectory)
	os.Exit(exitCode)
}

var builds sync.Map // from a script to its func() error

// runBuildScript runs script once in buildDirectory. Call it outside the namespaces, which reach no module proxy.
func runBuildScript(t testing.TB, script string) {
	build, _ := builds.LoadOrStore(script, sync.OnceValue(func() error {
		command := exec.Command("bash", "-euc", script)
		command.Dir = buildDirectory
		command.Env = append(os.Environ(), "repository="+repository)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w\n%s", script, err, output)
		}
		return nil
	}))
	harness.Check(t, build.(func() error)())
}

// buildPrograms builds the image as the manual says. The tests use its programs, also outside pods.
func buildPrograms(t testing.TB, needsCertManager bool) {
	const certManagerModule = `"$repository/kubernetes/test/certmanager"`
	if needsCertManager {
		runBuildScript(t, "CGO_ENABLED=0 go build -C "+certManagerModule+` -trimpath -buildvcs=false -ldflags '-s -w' -o "$PWD/certmanager" .`)
	}
	runBuildScript(t, `ln -s "$(go mod download -C `+certManagerModule+` -json github.com/cert-manager/cert-manager | jq -r .Dir)/deploy/crds" "$repository/deploy" .`)
	runBuildScript(t, harness.ReadManualBlock(t, manualPath, "settings")+harness.ReadManualBlock(t, manualPath, "image")+"tar -xOf "+imageArchive+" layer.tar | tar -x")
	if harness.RaceEnabled() { // Only the controllers that run outside a pod can have it.
		runBuildScript(t, `go build -C "$repository/kubernetes" -race -buildvcs=false -o "$PWD/bin/" ./cmd/septet-kubernetes`)
	}
}

// enterNamespaces returns true in the namespaces. Elsewhere it runs the test there, reports its result and returns false.
// A test that calls startNode passes nodePrograms.
func enterNamespaces(t *testing.T, programs ...string) bool {
	t.Helper()
	if os.Getenv(directoryVariable) != "" {
		harness.AcquireSlots(t, 0)
		return true
	}
	testutil.SkipIfShort(t, "it starts a Kubernetes cluster")
	if os.Geteuid() != 0 {
		testutil.SkipForMissingRequirement(t, "the namespaces of a Kubernetes cluster need root")
	}
	harness.RequirePrograms(t, append(programs, "curl", "etcd", "findmnt", "ip", "jq", "kube-apiserver", "kubectl", "openssl", "sysctl", "unshare")...)
	t.Parallel()
	buildPrograms(t, len(programs) > 0)
	harness.AcquireSlots(t, 1)

	directory, err := os.MkdirTemp("", "septet-k8s") // The paths of the kubelet's sockets must be short.
	harness.Check(t, err)
	defer os.RemoveAll(directory)
	arguments := []string{"--net", "--mount", "--pid", "--ipc", "--uts", "--fork", "--kill-child", "--mount-proc",
		"testdata/isolate.sh", directory, os.Args[0], "-test.v", "-test.run=^" + t.Name() + "$"}
	flag.Visit(func(set *flag.Flag) {
		if !strings.HasPrefix(set.Name, "test.") {
			arguments = append(arguments, fmt.Sprintf("-%s=%s", set.Name, set.Value))
		}
	})
	command := exec.Command("unshare", arguments...)
	command.Env = append(os.Environ(), directoryVariable+"="+directory, "TMPDIR="+directory, buildVariable+"="+buildDirectory,
		"PATH="+filepath.Join(buildDirectory, "bin")+":"+os.Getenv("PATH"))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Stdout, command.Stderr = t.Output(), t.Output()
	runtime.LockOSThread() // The parent-death signal follows the thread.
	defer runtime.UnlockOSThread()
	if err := command.Run(); err != nil {
		t.Errorf("the test in its namespaces: %v", err)
	}
	return false
}
