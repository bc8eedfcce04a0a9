package audit

import (
	"path/filepath"
	"testing"

	"github.com/lomafreight/septet/test/harness"
	"github.com/lomafreight/septet/test/scenario"
)

func TestCompromisedHostRunbook(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	runbook, run := cluster.OpenRunbook("compromised-host"), cluster.RunSeptet
	getPath := func(elements ...string) string { return filepath.Join(runbook.Directory, filepath.Join(elements...)) }
	run("group", "set", "web", "--service", "web-*", "--network", "10.1.0.0/16").Expect(0)
	run("token", "create", "web", "--uses", "10", "--out", getPath("token")).Expect(0)
	for _, host := range []string{"web-17", "web-18"} {
		run("host", "join", "--config", getPath(host, "septet.toml"), "--token", getPath("token"), "--name", host, "--datacenter", "ams").Expect(0)
	}
	configPath := getPath("web-17", "septet.toml")
	run("cert", "issue", "web-shop", "--instance", "s1", "--out", getPath("s1"), "--config", configPath).Expect(0)
	run("name", "register", "web-shop", "--instance", "s1", "--address", "10.1.0.7:8443", "--config", configPath).Expect(0)
	run("cert", "issue", "billing", "--instance", "b1", "--out", getPath("b1"), "--config", configPath).Expect(3)

	revocation := runbook.Run("revoke")
	harness.Check(t, runbook.MatchOutput("revoke", revocation.Stdout+revocation.Stderr))
	harness.Check(t, runbook.MatchOutput("report", runbook.Run("report", "LOG_URL="+cluster.LogURL(1)).Stdout))
	run("host", "join", "--config", getPath("web-19", "septet.toml"), "--token", getPath("token"), "--name", "web-19", "--datacenter", "ams").Expect(3, "revoked")
	run("log", "search", "--operation", "RevokeHost", "--dir", getPath("septet-audit")).Expect(0, `revoke host "web-17" and its join tokens`)
	run("log", "search", "--operation", "SetGroup", "--dir", getPath("septet-audit")).Expect(0, `set group "web"`, "admin:"+cluster.Genesis.Admins.Keys[0].String())
	run("log", "search", "--operation", "Enroll", "--json", "--dir", getPath("septet-audit")).Expect(0, `"token:`)
	run("log", "search", "--all", "--limit", "1000000", "--dir", getPath("septet-audit")).Expect(0, "for 10 hosts of group", `revoke host "web-17"`, "RenewTransport")
	run("audit", "--once", "--log", cluster.LogURL(1), "--dir", getPath("watch"), "--watch", "web-*").Expect(exitAlert, "host web-17 registered 10.1.0.7:8443")
	lineCount := 0
	for _, number := range scenario.ListOthers() {
		lineCount += cluster.CountLogLines(number, `"refused an unauthorized request" signer=web-17`)
	}
	if lineCount < 3 {
		t.Errorf("replicas logged the refusal %d times, expected at least 3", lineCount)
	}
}
