package operations

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/test/harness"
)

func TestOperatorListsAndRemovesWhatHostsHold(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	run := cluster.RunSeptet
	getConfigPath := func(host string) string { return filepath.Join(directory, host, "septet.toml") }
	runOnHost := func(host string, arguments ...string) harness.Result {
		return run(append(arguments, "--config", getConfigPath(host))...)
	}
	joinHost := func(host, token string) harness.Result {
		return runOnHost(host, "host", "join", "--token", filepath.Join(directory, token), "--name", host, "--datacenter", "ams")
	}
	writePolicy := func(text string) string { return harness.WriteFile(t, filepath.Join(directory, "groups.toml"), text) }

	const policy = "[[group]]\nname = 'batch'\nservices = ['job-*']\nnetworks = ['10.0.0.0/8']\n"
	run("apply", writePolicy(policy), "--dry-run").Expect(0, `create: set group "batch"`)
	runOnHost("absent", "apply", writePolicy(policy), "--dry-run").Expect(0, "dry run: set group", "not compared")
	run("apply", writePolicy(policy)).Expect(0)
	run("apply", writePolicy(policy), "--dry-run").Expect(0, "unchanged: ")
	run("apply", writePolicy(policy+"max_instances = 7"), "--dry-run").Expect(0, "update: ", " 7 instances", "now: ", "1000 instances")
	run("apply", writePolicy("[[group]]\nname = 'batch'\nabsent = true"), "--dry-run").Expect(0, "delete: ")
	run("key", "generate", filepath.Join(directory, "deploy.key")).Expect(0)
	run("operator", "set", "deploy", "--key", filepath.Join(directory, "deploy.pub"), "--service", "job-*").Expect(0)
	run("token", "create", "batch", "--uses", "9", "--out", filepath.Join(directory, "old")).Expect(0)
	joinHost("b1", "old").Expect(0)
	joinHost("b2", "old").Expect(0)
	for index := range 3 {
		runOnHost("b1", "name", "register", "job-a", "--instance", fmt.Sprint("i", index), "--address", "10.0.0.1:80").Expect(0)
	}

	run("operator", "list", "--operator-key", filepath.Join(directory, "deploy.key")).Expect(0, "deploy", "job-*")
	run("group", "list", "--service", "Job-A").Expect(0, "batch", "10.0.0.0/8")
	run("group", "list", "--service", "@wiki", "--json").Expect(0, `"groups":[]`)
	run("name", "list", "--service", "job*", "--json").Expect(0, `"names":[{"service":"job-a","endpoints":3}]`)
	runOnHost("b1", "host", "list", "--operator-key", filepath.Join(directory, "b1", "host.key")).Expect(3, "operator or admin")
	var page struct {
		Instances []state.InstanceListing
		Next      string
	}
	for _, expected := range []string{"2 i0 job-a/i1", "1 i2 "} {
		run("instance", "list", "--host", "b1", "--limit", "2", "--after", page.Next, "--json").Expect(0).DecodeJSON(&page)
		if actual := fmt.Sprintf("%d %s %s", len(page.Instances), page.Instances[0].Instance, page.Next); actual != expected {
			t.Fatalf("the page's row count, first instance and cursor are %q, expected %q", actual, expected)
		}
	}

	runOnHost("b2", "name", "register", "job-a", "--instance", "i0", "--address", "10.0.0.2:80").Expect(3, "belongs to host b1")
	runOnHost("b1", "name", "release", "job-a", "--instance", "i0").Expect(0)
	run("instance", "release", "job-a", "--instance", "i1", "--operator-key", filepath.Join(directory, "deploy.key")).Expect(0)
	run("instance", "deregister", "job-a", "--instance", "i2").Expect(0)
	run("name", "lookup", "job-a").Expect(5)
	for _, instance := range []string{"i0", "i1"} {
		runOnHost("b2", "name", "register", "job-a", "--instance", instance, "--address", "10.0.0.2:80").Expect(0)
	}
	run("host", "list", "--name", "b1", "--json").Expect(0, `"instances":1`)

	keyPath := filepath.Join(directory, "b1", "host.key")
	oldKey := harness.ReadFile(t, keyPath)
	joinHost("b1", "old").Expect(0)
	run("host", "revoke", "b1", "--keep-token").Expect(0, "can admit 7 more hosts", "septet token revoke")
	joinHost("b1", "old").Expect(3, "was revoked after it joined with this token")
	run("doctor").Expect(0, "can admit 7 more hosts")
	if listed := run("host", "list", "--group", "batch").Expect(0, "b2").Stdout; strings.Contains(listed, "b1") || harness.ReadFile(t, keyPath) != oldKey {
		t.Fatalf("the key file has changed, or the revoked host is listed:\n%s", listed)
	}
	run("token", "create", "batch", "--out", filepath.Join(directory, "new")).Expect(0)
	joinHost("b1", "new").Expect(0)
	runOnHost("b1", "name", "register", "job-a", "--instance", "i2", "--address", "10.0.0.1:80").Expect(0)
	if harness.ReadFile(t, keyPath) == oldKey {
		t.Fatal("the host has joined again with its revoked key")
	}
	// A pipe can be read only once, and both the revocation and the check of the tokens need the first key.
	harness.Run(t, "bash", "-c", `"$0" host revoke b2 --keep-token --config "$1" --admin-key <(cat "$2") --admin-key "$3"`,
		cluster.Executable, cluster.HostConfigPath(), cluster.AdminKeyPath(1), cluster.AdminKeyPath(2)).Expect(0, "septet token revoke")

	cluster.KillReplicas(1, 2, 3)
	run("host", "list", "--timeout", "2s").Expect(4)
}
