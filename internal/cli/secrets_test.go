package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func expectNoSecret(t *testing.T, commandLine string, expectedCode int) {
	t.Helper()
	var output strings.Builder
	if code := Run(t.Context(), strings.Fields(commandLine), &output, &output); code != expectedCode || strings.Contains(output.String(), "hunter2") {
		t.Errorf("septet %s exited with %d, expected %d and no secret:\n%s", commandLine, code, expectedCode, &output)
	}
}

func TestNoOutputHasTheSecretOfAURL(t *testing.T) {
	startClusterWithHost(t)
	original := string(testutil.Must(os.ReadFile("septet.toml"))) + "[[service]]\nname = 'web'\ninstance = 'a'\naddress = '127.0.0.1:1'\n"
	for setting, expectedCode := range map[string]int{
		`health.http = 'http://user:hunter2@localhost/ready?key=hunter2'`:                          0,
		`files = {directory = 'web', reload_command = ['echo', 'http://user:hunter2@localhost']}`:  0,
		`files = {directory = 'web', reload_command = ['sh', '-c', ': http://hunter2@localhost']}`: 0,
		`files = {directory = 'web', reload_command = ['echo', '-u', 'admin:hunter2']}`:            0,
		`files = {directory = 'web', reload_command = ['redis-cli -a hunter2 ping']}`:              exitInvalidInput,
		`files = {directory = 'web', reload_command = ['/bin/env PASSWORD=hunter2 true']}`:         exitInvalidInput,
		`files = {directory = 'web', reload_command = ['PASSWORD=hunter2', 'true']}`:               exitInvalidInput,
		`health.http = 'user:hunter2@localhost/ready'`:                                             exitInvalidInput,
		`health.http = 'hunter2@localhost/ready'`:                                                  exitInvalidInput,
		`health.http = 'localhost:80/ready?key=hunter2'`:                                           exitInvalidInput,
		`health.http = 'http://user:a hunter2@localhost/ready'`:                                    exitInvalidInput,
		`health.tcp = 'user:hunter2@localhost:80'`:                                                 exitInvalidInput,
		`health.tcp = 'redis://:hunter2@localhost:80'`:                                             exitInvalidInput,
		`health.tcp = 'user:hunter2@localhost'`:                                                    exitInvalidInput,
	} {
		testutil.RequireNoError(t, os.WriteFile("septet.toml", []byte(original+setting), 0o600))
		expectNoSecret(t, "config check", expectedCode)
		expectNoSecret(t, "config check --json", expectedCode)
		// The agent logs this error after a reload, and serves it at /readyz.
		if _, err := config.LoadHost("septet.toml"); err != nil && strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s gives %v, expected no secret", setting, err)
		}
	}
	testutil.RequireNoError(t, os.WriteFile("septet.toml", []byte(original), 0o600))
	expectNoSecret(t, "audit user:hunter2@localhost:7701", exitInvalidInput)
	expectNoSecret(t, "name register web --instance a --address user:hunter2@127.0.0.1:1", exitInvalidInput)
}

func TestURLIsNotTakenForAPath(t *testing.T) {
	startClusterWithHost(t)
	for _, commandLine := range []string{
		"log mirror s3://bucket/log --log .", "log restore file:///data --log .", "audit --once --log . --dir s3://bucket/audit",
		"cert issue web --instance a --out s3://bucket/a",
	} {
		runCommandLine(t, commandLine, exitInvalidInput, "is a URL")
	}
	original := testutil.Must(os.ReadFile("septet.toml"))
	testutil.RequireNoError(t, os.WriteFile("septet.toml", append(original, "[agent]\nworkload_socket = 'unix:///run/septet/workload.sock'"...), 0o600))
	runCommandLine(t, "config check", exitInvalidInput, "is a URL")
	if entries := testutil.Must(os.ReadDir(".")); len(entries) != 2 {
		t.Errorf("the directory has %v, expected only the configuration and the key", entries)
	}
}

func TestIssueRefusesAGenerationOfTheAgent(t *testing.T) {
	startClusterWithHost(t)
	testutil.RequireNoError(t, os.MkdirAll("web/.generation-1", 0o700))
	testutil.RequireNoError(t, os.Symlink(".generation-1", "web/current"))
	for _, directory := range []string{"web/current", "web/current/other", "web/.generation-1"} {
		runCommandLine(t, "cert issue web --instance a --out "+directory, exitInvalidInput, "is a generation of")
	}
	if entries := testutil.Must(os.ReadDir("web/current")); len(entries) > 0 {
		t.Errorf("the generation has %v, expected no entry", entries)
	}
}
