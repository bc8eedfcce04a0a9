package operations

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

const rulesPath = "../../deploy/prometheus/alerts.yml"

func TestAlertRules(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "promtool")
	const testsPath = "../../deploy/prometheus/alerts_test.yml"
	harness.Run(t, "promtool", "check", "rules", rulesPath).Expect(0)
	harness.Run(t, "promtool", "test", "rules", testsPath).Expect(0)
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(harness.ReadFile(t, rulesPath), -1) {
		requireFragments(t, harness.ReadFile(t, testsPath), `alertname="`+match[1]+`"`)
	}
}

func TestNamedMetricsAreExported(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{RelayCount: 1})
	cluster.StartReadyAgent()
	waitForText(t, cluster.StatusURL(1)+"/metrics", "septet_replica_fleet_relay_up")
	replicaMetrics, agentMetrics := getBody(t, cluster.StatusURL(1)+"/metrics"), getBody(t, cluster.AgentStatusURL()+"/metrics")
	for _, path := range []string{rulesPath, "../../docs/operations.md", "../../docs/agent.md"} {
		for _, name := range regexp.MustCompile(`septet_(replica|agent)_\w+`).FindAllString(harness.ReadFile(t, path), -1) {
			if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).MatchString(replicaMetrics + agentMetrics) {
				t.Errorf("%s names the metric %s, which is not exported", path, name)
			}
		}
	}

	// The replica's own renewal is a request, so the histogram is never empty.
	getValue := func(name string) string {
		return regexp.MustCompile(`(?m)^septet_replica_` + name + ` (.*)`).FindStringSubmatch(replicaMetrics)[1]
	}
	if count, expected := getValue("request_duration_seconds_count"), getValue("requests_committed_total"); count != expected || count == "0" {
		t.Errorf("the request histogram has count %s, expected %s and more than 0", count, expected)
	}
	if getValue("commit_duration_seconds_count") == "0" {
		t.Error("the commit histogram is empty")
	}

	t.Run("promtool", func(t *testing.T) {
		harness.RequirePrograms(t, "promtool")
		for _, metrics := range []string{replicaMetrics, agentMetrics} {
			command := exec.CommandContext(harness.NewContext(t), "promtool", "check", "metrics")
			command.Stdin = strings.NewReader(metrics)
			harness.RunCommand(t, command).Expect(0)
		}
	})
}
