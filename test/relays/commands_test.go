package relays

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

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

func requireFleet(t *testing.T) {
	t.Helper()
	t.Parallel()
	testutil.SkipIfShort(t, "it runs a fleet for up to a minute")
	if runtime.GOOS != "linux" {
		testutil.SkipForMissingRequirement(t, "emulated sites need Linux")
	}
}

// runFleetCommand returns the output of a command of septet-fleet that starts a cluster, and requires its success.
func runFleetCommand(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	requireFleet(t)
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

func TestLargeFleetWithAgentsResumesOnSeparateMachinesAfterAPowerLoss(t *testing.T) {
	requireFleet(t)
	program, directory, basePort := harness.BuildProgram(t, "septet-fleet"), t.TempDir(), strconv.Itoa(harness.ReservePorts(t))
	layoutPath, machines := filepath.Join(directory, "layout"), []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}
	harness.Check(t, os.WriteFile(layoutPath, []byte("127.0.0.1 coordinator\n127.0.0.2 r1 r2 r3 r4 relay1 relay2 shard0\n127.0.0.3 r5 r6 r7 relay3 shard1 shard2\n"), 0o644))
	startMachines := func(arguments ...string) (processes []*devcluster.Process) {
		for _, machine := range machines {
			processes = append(processes, harness.StartProcess(t, filepath.Join(t.TempDir(), "large.log"), program, append([]string{
				"large", "--layout", layoutPath, "--machine", machine, "--dir", filepath.Join(directory, machine), "--base-port", basePort,
				"--hosts=60", "--instances=3000", "--resolvers=6", "--agents=3", "--round-trip=10ms", "--duration=3s",
			}, arguments...)...))
		}
		return processes
	}
	awaitOutput := func(coordinator *devcluster.Process) string {
		err, output := coordinator.Wait(), harness.ReadFile(t, coordinator.LogPath)
		if err != nil {
			t.Fatalf("the coordinator has ended with %v:\n%s", err, output)
		}
		return output
	}
	processes := startMachines("churn", "power-loss")
	for processes[0].Running() && !strings.Contains(harness.ReadFile(t, processes[0].LogPath), "cut the power") {
		time.Sleep(100 * time.Millisecond)
	}
	for _, process := range processes[1:] {
		process.Kill()
	}
	requireLines(t, awaitOutput(processes[0]), `churn: 1\d p50 .* agent .* refused \d+ of [1-9]`, "power-loss: every machine has disconnected")
	requireLines(t, awaitOutput(startMachines("--resume", "cold-restart")[0]), "cold-restart: 3000 in .* agents ready after")
}
