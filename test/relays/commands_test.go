package relays

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	// The go command caches a test's result by its imports, and cannot see what `go build` compiles.
	_ "github.com/lomafreight/septet/internal/testing/largefleet"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

func TestDevStartsRelaysThatItsAgentDiscoversAndResumesThem(t *testing.T) {
	t.Parallel()
	septet, directory := harness.BuildProgram(t, "septet"), t.TempDir()
	layout := &devcluster.Cluster{Options: devcluster.Options{BasePort: harness.ReservePorts(t)}}
	harness.Run(t, septet, "dev", "--dir", directory, "--relays=-1").Expect(2, "relay count is -1")
	for range 2 {
		process := harness.StartProcess(t, filepath.Join(t.TempDir(), "dev.log"), septet, "dev", "--dir", directory, "--base-port", strconv.Itoa(layout.BasePort), "--relays=2")
		harness.WaitUntil(t, "septet dev is ready", func() error {
			if log := harness.ReadFile(t, process.LogPath); !strings.HasSuffix(log, "\nready\n") {
				return errors.New(log)
			}
			return nil
		})
		harness.Run(t, septet, "name", "lookup", "_relay.dc2", "--config", filepath.Join(directory, "host", "septet.toml")).Expect(0, layout.RelayAddress(2))
		initial, err := devcluster.FetchMetric(t.Context(), layout.RelayStatusURL(1), "septet_relay_syncs_total")
		harness.Check(t, err)
		harness.WaitUntil(t, "the agent syncs through the relay of its datacenter", func() error {
			count, err := devcluster.FetchMetric(t.Context(), layout.RelayStatusURL(1), "septet_relay_syncs_total")
			if err == nil && count < initial+2 {
				err = fmt.Errorf("it has answered %v syncs", count)
			}
			return err
		})
		harness.Check(t, process.Stop())
	}
}

// runFleetCommand returns the output of a command of septet-fleet that starts a cluster, and requires its success.
func runFleetCommand(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	t.Parallel()
	testutil.SkipIfShort(t, "it runs a fleet for up to a minute")
	if runtime.GOOS != "linux" {
		testutil.SkipForMissingRequirement(t, "emulated sites need Linux")
	}
	arguments = append([]string{name, "--base-port", strconv.Itoa(harness.ReservePorts(t)), "--dir", filepath.Join(t.TempDir(), "run")}, arguments...)
	return harness.RunCommand(t, exec.CommandContext(t.Context(), harness.BuildProgram(t, "septet-fleet"), arguments...)).Expect(0).Stdout
}

func requireLines(t *testing.T, output string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile("(?m)^" + pattern).MatchString(output) {
			t.Errorf("no line matches %q:\n%s", pattern, output)
		}
	}
}

var smallFleet = []string{"--hosts=60", "--instances=3000", "--resolvers=6", "--relays=3", "--round-trip=10ms"}

func TestLargeFleetChecksChurnFaultsRevocationsAndAColdRestart(t *testing.T) {
	output := runFleetCommand(t, "large", append([]string{"--duration=5s", "--window=1000", "faulty-churn", "revocation", "cold-restart", "churn"}, smallFleet...)...)
	requireLines(t, output, "start: 3000 in", `faulty-churn: 2\d p50 .* stop p99 .* refused \d+ of [1-9].* change p99`, `revocation: .* 19 revoked.* 0 unseen`, "cold-restart: 3000 in", `churn: 2\d p50`)
}

func TestLargeFleetSeesALostRegionLeaveDNS(t *testing.T) {
	output := runFleetCommand(t, "large", append([]string{"region-loss"}, smallFleet...)...)
	requireLines(t, output, `region-loss: .* last in DNS at [1-9]\d\.\d s`)
}
