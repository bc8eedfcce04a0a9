//go:build linux

package workloads

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/agent"
	"github.com/lomafreight/septet/test/harness"
)

var tomlBlock = regexp.MustCompile("(?s)```toml\n(.*?)```")

// listExamples returns every TOML block of a page, whether or not another test uses it: the policy files and the host settings.
func listExamples(t *testing.T, page string) (policies, settings []string) {
	for _, match := range tomlBlock.FindAllStringSubmatch(harness.ReadFile(t, "../../docs/"+page+".md"), -1) {
		if strings.HasPrefix(match[1], "[[group]]") {
			policies = append(policies, match[1])
		} else {
			settings = append(settings, match[1])
		}
	}
	return policies, settings
}

// appendExample pastes text at the end of the host's configuration. It changes only where the absolute paths begin.
func (h *host) appendExample(text string) {
	text = regexp.MustCompile(`"/(srv|run|etc)/`).ReplaceAllString(text, `"`+h.directory+`/$1/`)
	harness.WriteFile(h.t, h.getPath("septet.toml"), harness.ReadFile(h.t, h.getPath("septet.toml"))+text)
}

// The servers are not installed, so their reload commands may fail. Other tests run them.
func TestConfigurationExamplesWorkAfterHostJoin(t *testing.T) {
	harness.RequirePrograms(t, "nginx", "psql", "mariadb", "python3", "openssl")
	cluster, _ := startCluster(t, time.Hour)
	var accounts string
	for _, name := range []string{"root", "billing", "ledger", "postgres", "mysql", "etcd", "mongodb", "traefik"} {
		accounts += name + ":x:0:0::/:/bin/sh\n"
	}
	harness.Check(t, errors.Join(mountContent("/etc/passwd", accounts), mountContent("/etc/group", "root:x:0:\nbilling:x:0:\n")))
	groupsByPage := map[string]string{"deployment": "billing", "agent": "billing", "names": "billing", "workloads": "web", "servers": "servers"}
	for page := range groupsByPage {
		policies, _ := listExamples(t, page)
		for _, policy := range policies {
			cluster.RunSeptet("apply", harness.WriteFile(t, cluster.Path("groups.toml"), policy), "--timeout", harness.Timeout.String()).Expect(0)
		}
	}
	joinWithKey := func(t *testing.T, group, name string) *host {
		h := joinGroup(t, cluster, group, name, "dc1")
		h.statusAddress = "127.0.0.1:7754"
		h.runScript(getManualBlock(t, "acme-key")).Expect(0)
		return h
	}
	combined := joinWithKey(t, "web", "combined")
	for page, group := range groupsByPage {
		t.Run(page, func(t *testing.T) {
			h := joinWithKey(t, group, page)
			joined := harness.ReadFile(t, h.getPath("septet.toml"))
			_, examples := listExamples(t, page)
			for _, example := range examples {
				h.appendExample(example)
				h.runScript("septet config check").Expect(0)
				harness.WriteFile(t, h.getPath("septet.toml"), joined)
			}
			all := strings.Join(examples, "")
			combined.appendExample(all)
			h.appendExample(all)
			h.startAgent()
			h.waitForCertificates(strings.Count(all, "[[service]]"))
			if strings.Contains(all, "workload_socket") {
				_, err := os.Stat(h.getPath("run/septet/workload.sock"))
				harness.Check(t, err)
			}
		})
	}
	combined.runScript(strings.ReplaceAll(harness.ReadManualBlock(t, "../../docs/relays.md", "relays-config"), "/etc/septet/", "")+"septet config check").Expect(0, "10.1.0.21:7750")
}

// waitForCertificates waits until expectedCount instances have certificates, and only reload commands fail.
func (h *host) waitForCertificates(expectedCount int) {
	harness.WaitUntil(h.t, "every instance has a certificate", func() error {
		var status agent.Status
		if err := json.Unmarshal([]byte(h.runScript("curl -s http://"+h.statusAddress+"/readyz").Stdout), &status); err != nil {
			return err
		}
		problems := slices.DeleteFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, "delivery failed: reload command") })
		if len(problems) > 0 || len(status.Instances) != expectedCount {
			return fmt.Errorf("the agent has %d instances and the problems %q, expected %d and none", len(status.Instances), problems, expectedCount)
		}
		return nil
	})
}
