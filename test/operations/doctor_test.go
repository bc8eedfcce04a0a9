package operations

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/cli/doctor"
	"github.com/lomafreight/septet/test/harness"
)

// waitForFinding runs the doctor on the file at path until check has a finding with severity and fragment.
func waitForFinding(t *testing.T, cluster *harness.Cluster, path, check string, severity doctor.Severity, fragment string) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("check %s gives %s with %q", check, severity, fragment), func() error {
		result := cluster.RunSeptet("doctor", "--json", "--config", path, "--timeout", "3s")
		var report doctor.Report
		harness.Check(t, json.Unmarshal([]byte(result.Stdout), &report))
		result.Expect(min(1, report.Count(doctor.Failure)))
		if !slices.ContainsFunc(report.Findings, func(finding doctor.Finding) bool {
			return finding.Check == check && finding.Severity == severity && strings.Contains(finding.Summary+finding.Remedy, fragment)
		}) {
			return fmt.Errorf("findings are %+v", report.Findings)
		}
		return nil
	})
}

// writeVariant copies the file at path into the same directory, with replacements.
func writeVariant(t *testing.T, path string, oldAndNew ...string) string {
	return harness.WriteFile(t, path+".variant", strings.NewReplacer(oldAndNew...).Replace(harness.ReadFile(t, path)))
}

func TestDoctor(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	host, replica := cluster.HostConfigPath(), cluster.Path("r1", "replica.toml")
	expect := func(path, check string, severity doctor.Severity, fragment string) {
		t.Helper()
		waitForFinding(t, cluster, path, check, severity, fragment)
	}
	expect(host, "agent", doctor.Warning, "Start `septet agent`")
	cluster.RunSeptet("doctor", "--strict").Expect(1, "WARN")
	cluster.StartReadyAgent()
	for path, ownChecks := range map[string][]string{host: {"agent", "enrolment", "keys", "disks"}, replica: {"identity"}} {
		for _, check := range append(ownChecks, "genesis", "file modes", "listeners", "reachability", "quorum", "clocks", "placement") {
			expect(path, check, doctor.OK, "")
		}
	}

	for path, keyPath := range map[string]string{host: cluster.Path("host", "host.key"), replica: cluster.Path("r1", "keys", "secrets")} {
		harness.Check(t, os.Chmod(keyPath, 0o644))
		expect(path, "file modes", doctor.Failure, "chmod go= "+keyPath)
		harness.Check(t, os.Chmod(keyPath, 0o600))
	}
	expect(writeVariant(t, replica, "../genesis.pem", "absent.pem"), "genesis", doctor.Failure, "Copy the genesis")
	expect(writeVariant(t, replica, "'keys'", "'../r2/keys'"), "identity", doctor.Failure, "that of member r2")
	expect(writeVariant(t, replica, "'data'", "'pid/data'"), "disks", doctor.Failure, "not writable")
	expect(writeVariant(t, replica, "log_listen = '127.0.0.1", "log_listen = '"), "listeners", doctor.Warning, "log_listen")
	expect(writeVariant(t, host, cluster.Genesis.Hash().String(), strings.Repeat("ab", 32)), "reachability", doctor.Failure, "genesis hash")
	expect(writeVariant(t, host, "host.key", "../admins/absent.key"), "keys", doctor.Failure, "absent.key")
	cluster.RunSeptet("doctor", "--config", writeVariant(t, replica, "pid_file", "pidfile")).Expect(2, `unknown key "pidfile"`)

	harness.Check(t, cluster.Replica(7).Stop())
	expect(host, "reachability", doctor.Warning, "Start r7")
	offsetPath := harness.WriteFile(t, cluster.Path("r7", "clock-offset"), "-10m")
	_, err := cluster.StartReplicaProgram(7, harness.BuildProgram(t, "septet-fleet"), "liar", "--config", cluster.Path("r7", "replica.toml"),
		"--behaviour-file", harness.WriteFile(t, cluster.Path("r7", "behaviours"), ""), "--clock-offset-file", offsetPath)
	harness.Check(t, err)
	expect(replica, "clocks", doctor.Failure, "Fix time synchronization on r7")

	cluster.RunSeptet("host", "revoke", devcluster.HostName, "--timeout", "100s").Expect(0)
	expect(host, "enrolment", doctor.Failure, "revoked")
	cluster.KillReplicas(5, 6, 7)
	expect(replica, "quorum", doctor.Failure, "4 of 7 members answer")
	cluster.KillReplicas(1, 2, 3, 4)
	expect(replica, "quorum", doctor.Failure, "0 of 7 members answer")
	expect(host, "quorum", doctor.Failure, "0 of 7 members answer")
}
