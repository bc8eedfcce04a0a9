package test

import (
	"context"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	// The go command caches a test's result by its imports, and cannot see what `go build` compiles.
	_ "github.com/lomafreight/septet/internal/testing/chaos"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

// prepareChaosRun makes the test parallel, and returns the path of septet-fleet and that of a new directory.
func prepareChaosRun(t *testing.T) (fleet, directory string) {
	t.Helper()
	t.Parallel()
	testutil.SkipIfShort(t, "a chaos run takes about a minute")
	if runtime.GOOS != "linux" {
		testutil.SkipForMissingRequirement(t, "a chaos run needs Linux")
	}
	fleet, directory = harness.BuildProgram(t, "septet-fleet"), filepath.Join(t.TempDir(), "run")
	// The checker bounds the time of each request, so a run needs about four cores.
	harness.AcquireSlots(t, min(harness.SlotCount, max(2, 4*harness.SlotCount/runtime.NumCPU())))
	return fleet, directory
}

// runChaos allows harness.Timeout for the cluster's start and for each scenario. The run's checker
// has the limits that the product promises.
func runChaos(t *testing.T, fleet, directory string, scenarios []string, flags ...string) harness.Result {
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(1+len(scenarios))*harness.Timeout)
	defer cancel()
	arguments := append([]string{"chaos", "--seed=1", "--scenario", strings.Join(scenarios, ","), "--dir", directory}, flags...)
	return harness.RunCommand(t, exec.CommandContext(ctx, fleet, arguments...))
}

func TestChaosRunKeepsEveryPromise(t *testing.T) {
	fleet, directory := prepareChaosRun(t)
	result := runChaos(t, fleet, directory, []string{"disk-loss", "minority-partition", "cold-restart"}, "--cert-lifetime=15s")
	harness.Check(t, result.Match(0, "1 outages", "\nPASS\n"))

	records, err := filepath.Glob(filepath.Join(directory, "*.jsonl.gz"))
	harness.Check(t, err)
	harness.Check(t, harness.Run(t, fleet, append([]string{"check"}, records...)...).Match(0, result.Stdout))

	// The same records violate the promises if the whole run is declared an outage.
	result = harness.Run(t, fleet, append([]string{"check", "--outage=1,9999999999"}, records...)...)
	harness.Check(t, result.Match(exitFailure))
	if !strings.HasSuffix(result.Stdout, "FAIL [no-quorum progress]\n") {
		t.Errorf("output does not end with the violated promises:\n%s", result.Stdout)
	}
}

func TestChaosRunCoversRecoveriesHostileHostsAndRelays(t *testing.T) {
	fleet, directory := prepareChaosRun(t)
	result := runChaos(t, fleet, directory, []string{"relay-faults", "recovery", "recovery-with-loss", "hostile-hosts"})
	harness.Check(t, result.Match(0, "2 outages", "1 signed losses", "\nPASS\n"))
}

func TestChaosRunChecksClientsBehindLyingRelays(t *testing.T) {
	fleet, directory := prepareChaosRun(t)
	harness.Check(t, runChaos(t, fleet, directory, []string{"lying-relays"}).Match(0, "relay3 has behaviour forge-refusals", "\nPASS\n"))
}

func TestChaosRunChecksTheOutcomesOfShortLivedClients(t *testing.T) {
	fleet, directory := prepareChaosRun(t)
	result := runChaos(t, fleet, directory, []string{"short-lived-clients"})
	harness.Check(t, result.Match(0, "\nPASS\n"))
	if !regexp.MustCompile(`\noutcomes +[1-9]`).MatchString(result.Stdout) {
		t.Errorf("the run has checked no outcome:\n%s", result.Stdout)
	}
}

func TestChaosRunCoversMemberReplacementAndRootRotation(t *testing.T) {
	fleet, directory := prepareChaosRun(t)
	result := runChaos(t, fleet, directory, []string{"member-replacement", "root-rotation"})
	harness.Check(t, result.Match(0, "\nPASS\n"))
	if !regexp.MustCompile(`(?s)\nrevoke +[1-9].*\nrevocation +[1-9]`).MatchString(result.Stdout) {
		t.Errorf("the run has checked no revocation:\n%s", result.Stdout)
	}
}

func TestChaosRunCoversChurn(t *testing.T) {
	fleet, directory := prepareChaosRun(t)
	result := runChaos(t, fleet, directory, []string{"churn"})
	harness.Check(t, result.Match(0, "\nPASS\n"))
}

func TestChaosRunOfNineReplicasCoversALostQuorumAndLiars(t *testing.T) {
	fleet, directory := prepareChaosRun(t)
	result := runChaos(t, fleet, directory, []string{"quorum-loss", "liars"}, "--nine")
	harness.Check(t, result.Match(0, "1 outages", "\nPASS\n"))
}
