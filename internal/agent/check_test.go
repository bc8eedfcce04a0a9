package agent

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestUnusableServiceIsReportedAndStopsNoOther(t *testing.T) {
	t.Parallel()
	directory := makeShortDirectory(t)
	getPath := func(name string) string { return filepath.Join(directory, name) }
	testutil.RequireNoError(t, os.WriteFile(getPath("file"), nil, 0o644))
	tests := []struct {
		service         config.Service
		expectedProblem string
	}{
		{config.Service{Files: &config.Files{Directory: getPath("file/tls")}}, "not a directory"},
		{config.Service{Files: &config.Files{Directory: getPath("new/tls")}}, ""},
		{config.Service{Files: &config.Files{Directory: getPath("a"), Owner: "absent-owner"}}, "absent-owner"},
		{config.Service{Files: &config.Files{Directory: getPath("b"), Group: "absent-group"}}, "absent-group"},
		{config.Service{Files: &config.Files{Directory: getPath("c"), ReloadCommand: []string{"absent-program"}}}, "absent-program"},
		{config.Service{Files: &config.Files{Directory: getPath("d"), RemovedReloadSignal: "HUP", RemovedPIDFile: "pid"}}, "replace them with a reload_command"},
		{config.Service{Files: &config.Files{Directory: getPath("e"), RemovedPIDFile: "pid"}}, "pid_file have been removed"},
		{config.Service{Workload: &config.Workload{User: "absent-user"}}, "absent-user"},
		{config.Service{ACME: &config.ACME{KeyFile: getPath("absent.key")}}, "absent.key"},
	}
	host := &config.Host{StateDirectory: directory, Agent: config.Agent{WorkloadSocket: getPath("socket"), ACMEListen: "127.0.0.1:0"}}
	for i, test := range tests {
		test.service.Name, test.service.Instance, test.service.KeyType = "web", "w"+strconv.Itoa(i), "p256"
		host.Services = append(host.Services, test.service)
		expectError(t, CheckServices(&config.Host{Services: host.Services[i:]}), test.expectedProblem)
	}
	if entries, _ := os.ReadDir(directory); len(entries) != 1 {
		t.Errorf("CheckServices left %v, expected no new file", entries)
	}

	getStatus := runWithStatusListener(t, newTestAgent(host, newTestClient(t, mockcluster.Start(t, time.Hour), client.GenerateSigningKey())))
	waitForInstanceProblem := func(index int, expected string) {
		waitUntil(t, "instance "+strconv.Itoa(index)+" reports "+strconv.Quote(expected), func() bool {
			status := getStatus()
			problems := strings.Join(status.Instances[index].Problems, "; ")
			return status.NamesFresh && strings.Contains(problems, expected) && (problems == "") == (expected == "")
		})
	}
	for i, test := range tests {
		waitForInstanceProblem(i, test.expectedProblem)
	}
	testutil.RequireNoError(t, os.Remove(getPath("file")))
	waitForInstanceProblem(0, "")
}
