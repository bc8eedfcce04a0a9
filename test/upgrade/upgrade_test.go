package upgrade

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

const previousRelease = "717bba9d"

// Every endpoint and certificate is renewed at least once after the raise. The lifetime is too long for the end of a lease to remove a dead host
// before its down mark does.
func TestLoadedFleetUpgradesHostByHost(t *testing.T) {
	const lifetime = time.Minute
	previousProgram, currentProgram := harness.BuildRelease(t, previousRelease), harness.BuildProgram(t, "septet")
	f := &fleet{t: t, live: map[string]*host{}, Cluster: harness.StartCluster(t, devcluster.Options{Executable: previousProgram, CertificateLifetime: lifetime})}
	f.runCommand("group", "set", devcluster.HostGroup, "--service=*,_relay", "--network=0.0.0.0/0", "--max-instances=1000000", "--operations-per-minute=1000000").Expect(0)
	relayConfigPath := f.joinHost("relay")
	startRelay := func() *devcluster.Process {
		return harness.StartProcess(t, f.Path("relay", "relay.log"), f.Executable, "relay", "--config", relayConfigPath,
			"--listen", f.Address(relayPortOffset), "--status-listen", f.Address(relayPortOffset+1))
	}
	relay := startRelay()
	for _, name := range []string{"early", "late", "forgotten", "dies-old", "dies-new", "dies-at-raise", "dies-after-raise"} {
		f.addHost(name)
	}
	firstCertificate := f.IssueCertificate("billing", "first")
	f.waitForExactEndpoints()
	stopProbes := f.startProbes()
	defer stopProbes()

	t.Log("step 1: the replicas")
	mirrorPath := t.TempDir()
	f.runCommand("log", "mirror", mirrorPath, "--log", f.LogURL(1)).Expect(0)
	load := f.StartLoad()
	f.Executable = currentProgram
	for number := 1; number <= devcluster.ReplicaCount; number++ {
		harness.Check(t, f.Replica(number).Stop())
		f.StartReplicas(number)
		f.WaitForStatus("all members serve", func(status harness.Status) bool { return status.Serving == devcluster.ReplicaCount })
		load.WaitForProgress(20)
	}

	t.Log("step 2: the relay")
	harness.Check(t, relay.Stop())
	startRelay()

	t.Log("step 3: the hosts")
	for _, name := range []string{"early", "dies-new", "dies-at-raise", "dies-after-raise"} {
		f.upgradeAgent(name)
	}
	f.excludeHost("dies-old").agent.Kill()
	f.excludeHost("dies-new").agent.Kill()
	killedAt := time.Now()
	f.waitForExactEndpoints()
	t.Logf("dead hosts left DNS after %v under the previous state version", time.Since(killedAt))
	f.upgradeAgent("late")

	t.Log("step 4: the state version")
	forgotten := f.excludeHost("forgotten")
	f.excludeHost("dies-at-raise").agent.Kill()
	harness.WaitUntil(t, "the state version rises", func() error {
		return f.runCommand("parameters", "set", "--state-version", fmt.Sprint(schema.LatestStateVersion)).Match(0)
	})
	raisedAt := time.Now()
	f.waitForExactEndpoints()
	f.excludeHost("dies-after-raise").agent.Kill()
	f.waitForExactEndpoints()
	harness.WaitUntil(t, "the outdated agent names the upgrade", func() error {
		if log := harness.ReadFile(t, f.Path("forgotten", "agent.log")); !strings.Contains(log, "docs/upgrade.md") {
			return errors.New(log)
		}
		return nil
	})
	harness.Check(t, forgotten.agent.Stop())
	f.startAgent(forgotten)
	stopProbes()
	f.live[forgotten.name] = forgotten
	f.waitForExactEndpoints()
	defer f.startProbes()()
	time.Sleep(time.Until(raisedAt.Add(lifetime)))

	f.CheckReceipts(1, load.Stop())
	f.runCommand("log", "mirror", mirrorPath, "--log", f.LogURL(1)).Expect(0)
	f.runCommand("audit", "--once", "--skip-members", "--dir", t.TempDir(), "--log", mirrorPath, "--head", firstCertificate+"/receipt.tlog-proof").Expect(0, "entries 0 to")
}
