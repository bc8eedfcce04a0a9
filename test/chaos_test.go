package test

import (
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	// The go command caches a test's result by its imports, and cannot see what `go build` compiles.
	_ "github.com/lomafreight/septet/internal/testing/chaos"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

// prepareChaosRun returns the path of septet-fleet and that of a new directory.
func prepareChaosRun(t *testing.T) (fleet, directory string) {
	t.Helper()
	testutil.SkipIfShort(t, "a chaos run takes about a minute")
	if runtime.GOOS != "linux" {
		testutil.SkipForMissingRequirement(t, "a chaos run needs Linux")
	}
	fleet, directory = harness.BuildProgram(t, "septet-fleet"), filepath.Join(t.TempDir(), "run")
	harness.AcquireSlots(t, 2)
	return fleet, directory
}

func TestChaosRunKeepsEveryPromise(t *testing.T) {
	fleet, directory := prepareChaosRun(t)
	result := harness.Run(t, fleet, "chaos", "--seed=1", "--scenario=disk-loss,minority-partition,cold-restart", "--cert-lifetime=15s", "--dir", directory)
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
	result := harness.Run(t, fleet, "chaos", "--seed=1", "--scenario=relay-faults,recovery,recovery-with-loss,hostile-hosts", "--dir", directory)
	harness.Check(t, result.Match(0, "2 outages", "1 signed losses", "\nPASS\n"))
}

func TestChaosRunChecksTheOutcomesOfShortLivedClients(t *testing.T) {
	fleet, directory := prepareChaosRun(t)
	result := harness.Run(t, fleet, "chaos", "--seed=1", "--scenario=short-lived-clients", "--dir", directory)
	harness.Check(t, result.Match(0, "\nPASS\n"))
	if !regexp.MustCompile(`\noutcomes +[1-9]`).MatchString(result.Stdout) {
		t.Errorf("the run has checked no outcome:\n%s", result.Stdout)
	}
}

func TestChaosRunCoversMemberReplacementAndRootRotation(t *testing.T) {
	fleet, directory := prepareChaosRun(t)
	result := harness.Run(t, fleet, "chaos", "--seed=1", "--scenario=member-replacement,root-rotation", "--dir", directory)
	harness.Check(t, result.Match(0, "\nPASS\n"))
	if !regexp.MustCompile(`(?s)\nrevoke +[1-9].*\nrevocation +[1-9]`).MatchString(result.Stdout) {
		t.Errorf("the run has checked no revocation:\n%s", result.Stdout)
	}
}

func TestChaosRunCoversChurn(t *testing.T) {
	t.Parallel()
	fleet, directory := prepareChaosRun(t)
	result := harness.Run(t, fleet, "chaos", "--seed=1", "--scenario=churn", "--dir", directory)
	harness.Check(t, result.Match(0, "\nPASS\n"))
}

func TestChaosRunOfNineReplicasCoversALostQuorumAndLiars(t *testing.T) {
	t.Parallel()
	fleet, directory := prepareChaosRun(t)
	result := harness.Run(t, fleet, "chaos", "--seed=1", "--nine", "--scenario=quorum-loss,liars", "--dir", directory)
	harness.Check(t, result.Match(0, "1 outages", "\nPASS\n"))
}
