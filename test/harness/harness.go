// Package harness runs the real programs for end-to-end tests.
//
// Invariants: each program is built once per test process, with the race detector if the test has
// it. Concurrent tests and test processes never share a port, and share SlotCount slots for clusters.
// Every process that a test starts is stopped by its ID when the test ends, and its log is printed
// if the test failed.
package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	// The go command caches a test's result by its imports, and cannot see what `go build` compiles.
	_ "github.com/lomafreight/septet/internal/cli"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// Timeout bounds every wait. It is generous, since tests assert behaviour and not speed.
const Timeout = 2 * time.Minute

var (
	binaryDirectory string
	builds          sync.Map // from program name to func() error
)

// Main runs the tests of a package and removes the programs that they built. Call it from TestMain.
func Main(m *testing.M) {
	var err error
	binaryDirectory, err = os.MkdirTemp("", "septet-test-bin")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	processorCount := min(runtime.GOMAXPROCS(0), maxProcessorCount)
	runtime.GOMAXPROCS(processorCount)
	os.Setenv("GOMAXPROCS", strconv.Itoa(processorCount))
	exitCode := m.Run()
	os.RemoveAll(binaryDirectory)
	os.Exit(exitCode)
}

// RaceEnabled reports whether the tests, and so the programs, are built with the race detector.
func RaceEnabled() bool {
	info, available := debug.ReadBuildInfo()
	return available && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// BuildProgram returns the path of the program in cmd/name.
func BuildProgram(t testing.TB, name string) string {
	t.Helper()
	if binaryDirectory == "" {
		t.Fatal("TestMain must call harness.Main")
	}
	path := filepath.Join(binaryDirectory, name)
	build, _ := builds.LoadOrStore(name, sync.OnceValue(func() error {
		command := exec.Command("go", "build", "-buildvcs=false", "-race="+strconv.FormatBool(RaceEnabled()), "-o", path, "github.com/lomafreight/septet/cmd/"+name)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("build %s: %w\n%s", name, err, output)
		}
		return nil
	}))
	Check(t, build.(func() error)())
	return path
}

// RequirePrograms skips the test unless each of the named outside programs is installed.
func RequirePrograms(t testing.TB, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			testutil.SkipForMissingRequirement(t, name+" is not installed; .ci/run installs it")
		}
	}
}

// ReservePorts returns the first of devcluster.PortCount loopback ports, which belong to the test
// until it ends. They lie below the ephemeral range, and a file lock excludes other test processes.
func ReservePorts(t testing.TB) int {
	t.Helper()
	const firstPort, rangeCount = 10000, 100
	AcquireSlots(t, 1)
	for i := range rangeCount {
		basePort := firstPort + (os.Getpid()+i)%rangeCount*devcluster.PortCount
		lock, err := lockFile(fmt.Sprint("ports-", basePort), unix.LOCK_EX|unix.LOCK_NB)
		if err != nil {
			continue
		}
		if arePortsFree(basePort) {
			t.Cleanup(func() { lock.Close() })
			return basePort
		}
		lock.Close()
	}
	t.Fatalf("none of %d port ranges from %d is free", rangeCount, firstPort)
	return 0
}

func arePortsFree(basePort int) bool {
	for port := basePort; port < basePort+devcluster.PortCount; port++ {
		if devcluster.CheckPortFree(port) != nil {
			return false
		}
	}
	return true
}

// Check ends the test if err is not nil.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// WaitUntil repeats check until it returns nil, and ends the test with its last error at Timeout.
func WaitUntil(t testing.TB, description string, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); ; time.Sleep(100 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("waited %v until %s: %v", Timeout, description, err)
		}
	}
}

// ReadFile returns the content of a file.
func ReadFile(t testing.TB, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	Check(t, err)
	return string(content)
}

// WriteFile writes a file with mode 0600, creates its directory and returns path.
func WriteFile(t testing.TB, path, content string) string {
	t.Helper()
	Check(t, os.MkdirAll(filepath.Dir(path), 0o755))
	Check(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}
